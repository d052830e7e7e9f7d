//! The table of every command. Dispatching, rights, `MULTI`, `COMMAND` and the metrics all read a command's one row.

use std::ops::BitOr;

use edkv_core::replica::DataCommand;
use edkv_script::{Form, Invocation};
use edkv_store::{Spec, fits_arity};
use edkv_wire::ErrorReply;
use hashbrown::HashTable;

use super::spelling::{Spelling, Word};
use crate::acl::Demands;
use crate::{Args, Call, Node, Result, commands, quoted, unknown_subcommand, wrong_arity_of_subcommand};

/// A command's function. The number of arguments has been checked, and so have the client's rights.
pub type Function<N> = fn(&mut Call<N>, Args) -> Result;

/// One row of the table.
pub struct Command<N: Node> {
    /// In lower case. A subcommand's name has both words, such as `client kill`.
    pub name: &'static str,
    /// As in Redis: the number of arguments, the name included, or minus the least number.
    pub(crate) arity: i32,
    /// What the command needs, and what it may do.
    pub flags: Flags,
    /// Redis's ACL category for the command's family, without its `@`.
    pub(crate) family: Option<&'static str>,
    pub(crate) keys: Keys,
    pub(crate) handler: Handler<N>,
    subcommands: Vec<Self>,
    pub(crate) demands: Box<Demands>,
    spelling: Spelling,
    pub(super) outlook: Outlook,
}

/// What the [lookahead](super::Lookahead) asks of each request's row. The table works this out once.
#[derive(Clone, Copy, Default)]
pub(super) struct Outlook {
    /// Where most requests have their first key, or 0. Exact if the command always has exactly one.
    pub(super) key_position: u16,
    /// Whether this is a data command that never waits for a key.
    pub(super) joins_streaks: bool,
    /// Whether the command may name an element of a collection.
    pub(super) has_element: bool,
}

/// What a command needs, and what it may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flags(u8);

impl Flags {
    /// No flag.
    pub const NONE: Self = Self(0);
    /// Changes keys.
    pub const WRITE: Self = Self(1);
    /// Needs the data password.
    pub const DATA: Self = Self(1 << 1);
    /// Needs the admin password. Each use is written to the audit log.
    pub const ADMIN: Self = Self(1 << 2);
    /// Refused inside `MULTI`.
    pub const NO_MULTI: Self = Self(1 << 3);
    /// Runs at once inside `MULTI`, and is not queued.
    pub const IMMEDIATE: Self = Self(1 << 4);
    /// Takes a time that grows with the size of a value, or the number of keys, shards or clients.
    pub const SLOW: Self = Self(1 << 5);
    /// With arguments, changes how later commands are run or answered. A `MULTI` runs its commands on keys first, so only
    /// commands with this flag may be queued after one.
    pub const LAST_IN_MULTI: Self = Self(1 << 6);

    /// Whether `flag` is among these.
    #[inline]
    pub fn has(self, flag: Self) -> bool {
        self.0 & flag.0 != 0
    }
}

impl BitOr for Flags {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// Where a command's keys are.
#[derive(Clone, Copy)]
pub(crate) enum Keys {
    None,
    /// The first argument.
    First,
    /// Every argument.
    All,
    /// Where the store's row says.
    Of(&'static Spec),
    /// After a script and their number, as in `EVAL`.
    Declared,
}

/// How a command runs. Inside `MULTI`, `Data`, `Script` and `Mark` run together under the shard's lock, and the others
/// afterwards.
pub(crate) enum Handler<N: Node> {
    /// A command of `edkv-store`.
    Data(DataCommand),
    /// `EVAL` or a variant.
    Script(Form),
    /// `ED.MARK`, whose reply is only a receipt.
    Mark,
    Function(Function<N>),
    /// The second word chooses a row among the command's own.
    Subcommands,
}

/// Every command of a node: the store's, the session's and the host's.
pub struct Table<N: Node> {
    /// In the order of `COMMAND`'s reply.
    rows: Vec<Command<N>>,
    /// The position of each row, by the hash of its name.
    positions: HashTable<usize>,
}

impl<N: Node> Table<N> {
    /// Adds the host's `rows` to those that every node has.
    ///
    /// # Panics
    ///
    /// If two rows have the same name.
    pub fn new(rows: impl IntoIterator<Item = Command<N>>) -> Self {
        let mut table = Self { rows: Vec::new(), positions: HashTable::new() };
        for mut row in edkv_store::COMMANDS.iter().map(Command::of_store).chain(commands::rows()).chain(rows) {
            assert!(table.named(row.name.as_bytes()).is_none(), "{} has two rows", row.name);
            let Self { rows, positions } = &mut table;
            row.work_out_demands(rows.len());
            (row.spelling, row.outlook) = (Spelling::of(row.name), row.work_out_outlook());
            let hash = |row: &Command<N>| Word::new(row.name.as_bytes()).hash();
            positions.insert_unique(hash(&row), rows.len(), |&at| hash(&rows[at]));
            rows.push(row);
        }
        table
    }

    /// The command of this name, in any case.
    #[inline(never)]
    pub fn named(&self, name: &[u8]) -> Option<&Command<N>> {
        let word = Word::new(name);
        let position = self.positions.find(word.hash(), |&at| self.rows[at].spelling.matches(word));
        position.map(|&at| &self.rows[at])
    }

    /// Like [`Self::named`]. A pipeline often repeats its `last` command, which is quicker to compare than to find.
    #[inline(always)]
    pub(super) fn named_after(last: Option<&'static Command<N>>, name: &[u8]) -> Option<&'static Command<N>> {
        last.filter(|last| last.spelling.matches(Word::new(name))).or_else(|| N::table().named(name))
    }

    /// The error for a request that has `named` no command, or does not fit its arity.
    #[cold]
    pub(crate) fn refuse(named: Option<&Command<N>>, args: Args) -> ErrorReply {
        let words = match named {
            Some(command) => format!("wrong number of arguments for '{}' command", command.name),
            None => format!("unknown command '{}'; docs/guide/commands.md lists edkv's commands", quoted(args[0])),
        };
        ErrorReply::Err(words.into())
    }

    /// The full names of the commands and subcommands that have `flag`.
    pub fn flagged(&self, flag: Flags) -> impl Iterator<Item = String> {
        let rows = self.rows.iter().chain(self.rows.iter().flat_map(Command::subcommands));
        rows.filter(move |row| row.has(flag)).map(|row| row.name.replace(' ', "|"))
    }

    pub(crate) fn rows(&self) -> &[Command<N>] {
        &self.rows
    }
}

impl<N: Node> Command<N> {
    /// A row for a command without keys. `arity` counts the name, and `-n` means at least `n`.
    pub fn new(name: &'static str, arity: i32, flags: Flags, function: Function<N>) -> Self {
        Self::handled_by(name, arity, flags, Handler::Function(function))
    }

    /// A row for a command such as `CLIENT`, whose second word chooses one of `subcommands`.
    pub fn with_subcommands(name: &'static str, flags: Flags, subcommands: impl IntoIterator<Item = Self>) -> Self {
        let subcommands = subcommands.into_iter().collect();
        Self { subcommands, ..Self::handled_by(name, -2, flags | Flags::SLOW, Handler::Subcommands) }
    }

    pub(crate) fn handled_by(name: &'static str, arity: i32, flags: Flags, handler: Handler<N>) -> Self {
        // Or else the rule `+@fast` would let a user change the cluster.
        let flags = if flags.has(Flags::ADMIN) { flags | Flags::SLOW } else { flags };
        Self {
            name,
            arity,
            flags,
            family: None,
            keys: Keys::None,
            handler,
            subcommands: Vec::new(),
            demands: Box::default(),
            spelling: Spelling::of(name),
            outlook: Outlook::default(),
        }
    }

    pub(crate) fn of_store(spec: &'static Spec) -> Self {
        let flags = if spec.writes { Flags::DATA | Flags::WRITE } else { Flags::DATA };
        let flags = if spec.is_fast { flags } else { flags | Flags::SLOW };
        let handler = Handler::Data(DataCommand { spec, has_receipt: spec.has_receipt() });
        Self::handled_by(spec.name, spec.arity, flags, handler).keys(Keys::Of(spec)).family(spec.category.0)
    }

    /// The store's command `plain`, on one key and with a receipt.
    pub(crate) fn with_receipt(name: &'static str, arity: i32, plain: &str) -> Self {
        let spec = edkv_store::lookup(plain.as_bytes()).expect("the store has that command");
        let handler = Handler::Data(DataCommand { spec, has_receipt: true });
        Self { name, arity, keys: Keys::First, handler, ..Self::of_store(spec) }
    }

    pub(crate) fn keys(self, keys: Keys) -> Self {
        Self { keys, ..self }
    }

    /// Puts the command in one of Redis's ACL categories, such as `connection`.
    pub fn family(self, family: &'static str) -> Self {
        Self { family: Some(family), ..self }
    }

    /// Whether the command has `flag`.
    #[inline]
    pub fn has(&self, flag: Flags) -> bool {
        self.flags.has(flag)
    }

    /// The keys of a request that fits the command's arity. `SPUBLISH` is routed by its channel, which is no key.
    pub fn keys_among<'a>(&self, args: Args<'a>) -> Vec<&'a [u8]> {
        if self.family == Some("pubsub") { Vec::new() } else { self.keys.among(args) }
    }

    /// The command's ACL categories, without their `@`.
    pub(crate) fn categories(&self) -> impl Iterator<Item = &'static str> {
        self.demands.categories.iter().copied()
    }

    fn work_out_demands(&mut self, row: usize) {
        *self.demands = Demands::of(self, None, row);
        for place in 0..self.subcommands.len() {
            *self.subcommands[place].demands = Demands::of(&self.subcommands[place], Some(self), row);
        }
    }

    fn work_out_outlook(&self) -> Outlook {
        let spec = if let Handler::Data(data) = self.handler { Some(data.spec) } else { None };
        let key_position = match self.keys {
            Keys::Declared => 3,
            keys => keys.positions()[0] as u16,
        };
        Outlook {
            key_position,
            joins_streaks: spec.is_some_and(|spec| !spec.blocks),
            has_element: spec.is_some_and(Spec::names_an_element),
        }
    }

    /// Whether the command may wait for a key.
    pub(crate) fn blocks(&self) -> bool {
        matches!(self.keys, Keys::Of(spec) if spec.blocks)
    }

    pub(crate) fn subcommands(&self) -> &[Self] {
        &self.subcommands
    }

    pub(crate) fn subcommand_named(&self, word: &[u8]) -> Option<&Self> {
        self.subcommands.iter().find(|row| row.name.as_bytes()[self.name.len() + 1..].eq_ignore_ascii_case(word))
    }

    /// Fails if the command has subcommands, and the request names none of them, or does not fit that one's arity.
    pub(crate) fn check_subcommand(&self, args: Args) -> Result {
        match self.handler {
            Handler::Subcommands => self.subcommand(args).map(drop),
            Handler::Data(data) => data.spec.check_subcommand(args).map_err(|it| ErrorReply::Other(it.into()).into()),
            _ if self.name == "command" => commands::describe::check_subcommand(args),
            _ => Ok(()),
        }
    }

    /// The row for the request's second word. Checks its arity.
    pub(super) fn subcommand(&self, args: Args) -> Result<&Self> {
        let row = self.subcommand_named(args[1]).ok_or_else(|| unknown_subcommand(args))?;
        if fits_arity(row.arity, args.len()) { Ok(row) } else { Err(wrong_arity_of_subcommand(args)) }
    }
}

impl Keys {
    /// The keys among a request's arguments.
    pub(crate) fn among<'a>(self, args: Args<'a>) -> Vec<&'a [u8]> {
        match self {
            Self::None => Vec::new(),
            Self::First => vec![args[1]],
            Self::All => args[1..].to_vec(),
            Self::Of(spec) => spec.keys(args).collect(),
            Self::Declared => Invocation::keys_of(args).to_vec(),
        }
    }

    /// As in Redis: the position of the first key, that of the last key or -1, and the step between keys.
    pub(crate) fn positions(self) -> [i32; 3] {
        match self {
            Self::None | Self::Declared => [0, 0, 0],
            Self::First => [1, 1, 1],
            Self::All => [1, -1, 1],
            Self::Of(spec) => [spec.first_key, spec.last_key, spec.key_step],
        }
    }

    /// Whether [`Self::positions`] misses some keys.
    pub(crate) fn are_movable(self) -> bool {
        matches!(self, Self::Declared) || matches!(self, Self::Of(spec) if spec.has_movable_keys())
    }
}
