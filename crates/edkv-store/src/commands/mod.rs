//! The data commands, with the replies and the error texts of Redis 7.0.
//!
//! A command is a function from its arguments to a reply, and reads and writes through a [`Transaction`]. One rule
//! binds them all: find every error of your own *before* the first write or the first byte of the reply. Only an
//! [`Abort`] takes those back.

mod arguments;
mod counters;
mod expiry;
mod hashes;
mod keys;
mod ranges;
mod specs;
mod strings;

use std::borrow::Cow;

use edkv_wire::resp::Writer;

pub(crate) use self::arguments::{integer, keyword};
pub use self::specs::{COMMANDS, Spec, fits_arity, lookup};
use crate::transaction::{Abort, Transaction};
use crate::work::TooMuchWork;

/// One run of one command.
struct Call<'a, 'store> {
    /// In lower case, for error texts.
    name: &'static str,
    /// Those after the name. Their number agrees with the command's arity.
    args: &'a [&'a [u8]],
    transaction: &'a mut Transaction<'store>,
    out: &'a mut Writer,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum Error {
    /// This command fails with this reply.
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

type Result<T = ()> = std::result::Result<T, Error>;

impl Error {
    pub(crate) const SYNTAX: Self = Self::reply("ERR syntax error");
    pub(crate) const LONG_PATTERN: Self = Self::reply("ERR the pattern is too long");
    const WRONG_TYPE: Self = Self::reply("WRONGTYPE Operation against a key holding the wrong kind of value");

    const fn reply(text: &'static str) -> Self {
        Self::Reply(Cow::Borrowed(text))
    }

    fn arity(name: &str) -> Self {
        Self::Reply(format!("ERR wrong number of arguments for '{name}' command").into())
    }
}

fn bulk_or_nil(out: &mut Writer, value: Option<&[u8]>) {
    match value {
        Some(value) => out.bulk(value),
        None => out.nil(),
    }
}
