//! What all data commands share, and the commands that work on any key. Replies and error texts are Redis's.
//!
//! A command is a function from arguments to a reply, and reads and writes through a [`Transaction`]. A command must
//! find all of its own errors *before* its first write and before the first byte of its reply, because only an
//! [`Abort`] rolls those back.

pub(crate) mod arguments;
pub(crate) mod arithmetic;
pub(crate) mod expiry;
mod keys;
mod object;
mod spec;

use std::borrow::Cow;

use edkv_wire::resp::Writer;

pub use self::spec::{COMMANDS, Category, Spec, fits_arity, lookup};
pub(crate) use self::spec::{read, write};
use crate::transaction::{Abort, Transaction};
use crate::work::{self, TooMuchWork};

/// One invocation of a command.
pub(crate) struct Call<'a, 'store> {
    /// The command's name in lower case, for error texts.
    pub name: &'static str,
    /// The arguments after the name. Their number fits the command's arity.
    pub args: &'a [&'a [u8]],
    pub transaction: &'a mut Transaction<'store>,
    pub out: &'a mut Writer,
}

/// A subcommand's name, its arity, its arguments as `HELP` shows them, and its function.
pub(crate) type Subcommand = (&'static str, i32, &'static str, fn(Call) -> Result);

/// The one of `subcommands`, or else `HELP`, that the first of `args` names. Checks its arity.
fn find_subcommand(command: &str, subcommands: &[Subcommand], args: &[&[u8]]) -> Result<Subcommand> {
    let (word, help): (_, Subcommand) = (arguments::keyword(args[0]), ("help", 2, "", |_| Ok(())));
    let Some(&found @ (name, arity, ..)) = subcommands.iter().chain([&help]).find(|it| it.0 == word.as_str()) else {
        let (word, upper) = (shown(args[0]), command.to_uppercase());
        return Err(Error::Reply(format!("ERR unknown subcommand '{word}'. Try {upper} HELP.").into()));
    };
    if fits_arity(arity, 1 + args.len()) { Ok(found) } else { Err(Error::arity(&format!("{command}|{name}"))) }
}

impl Call<'_, '_> {
    /// Runs the subcommand that the first argument names, with the arguments after it.
    pub(crate) fn run_subcommand(self, subcommands: &[Subcommand]) -> Result {
        let (name, .., function) = find_subcommand(self.name, subcommands, self.args)?;
        if name == "help" {
            let upper = self.name.to_uppercase();
            self.out.array(subcommands.len());
            subcommands.iter().for_each(|it| self.out.simple(&format!("{upper} {} {}", it.0.to_uppercase(), it.2)));
        }
        function(Call { args: &self.args[1..], ..self })
    }
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum Error {
    /// The command fails with this reply. The rest of a `MULTI` still runs.
    #[error("{0}")]
    Reply(Cow<'static, str>),
    /// The whole transaction fails.
    #[error(transparent)]
    Aborted(#[from] Abort),
}

impl From<TooMuchWork> for Error {
    fn from(error: TooMuchWork) -> Self {
        Self::Aborted(error.into())
    }
}

pub(crate) type Result<T = ()> = std::result::Result<T, Error>;

impl Error {
    pub(crate) const SYNTAX: Self = Self::reply("ERR syntax error");
    pub(crate) const LONG_PATTERN: Self = Self::reply("ERR the pattern is too long");
    pub(crate) const WRONG_TYPE: Self =
        Self::reply("WRONGTYPE Operation against a key holding the wrong kind of value");

    pub(crate) const fn reply(text: &'static str) -> Self {
        Self::Reply(Cow::Borrowed(text))
    }

    pub(crate) fn subcommand_syntax(name: &str, subcommand: &str) -> Self {
        let name = name.to_uppercase();
        Self::Reply(
            format!("ERR unknown subcommand or wrong number of arguments for '{subcommand}'. Try {name} HELP.").into(),
        )
    }

    pub(crate) fn arity(name: &str) -> Self {
        Self::Reply(format!("ERR wrong number of arguments for '{name}' command").into())
    }
}

#[inline(always)]
pub(crate) fn bulk_or_nil(out: &mut Writer, value: Option<&[u8]>) {
    match value {
        Some(value) => out.bulk(value),
        None => out.nil(),
    }
}

/// Writes each string as a reply, within the limits on work and on the size of a reply.
pub(crate) fn write_strings<'a>(call: &mut Call, strings: impl IntoIterator<Item = &'a [u8]>) -> Result {
    for string in strings {
        call.transaction.pay(work::ELEMENT / 4)?;
        call.transaction.check_work_for_reply(string)?;
        call.out.bulk(string);
        call.transaction.check_reply(call.out)?;
    }
    Ok(())
}

/// A client's bytes, as an error shows them.
pub(crate) fn shown(bytes: &[u8]) -> impl std::fmt::Display {
    const LONGEST: usize = 128;
    bytes[..bytes.len().min(LONGEST)].escape_ascii()
}
