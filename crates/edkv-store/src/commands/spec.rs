//! The table of data commands, used for routing, for `COMMAND`, and for running them.
//!
//! To add a command, write its function, and add a row to the `COMMANDS` of its type's folder.

use std::ops::Range;

use edkv_wire::resp::Writer;

use super::{Call, Error, Result, Subcommand, expiry, find_subcommand, keys};
use crate::transaction::Transaction;
use crate::types::{Wanted, hash, list, set, sort, stream, string, zset};

/// One data command. Positions and counts include the command's name, as they do in the reply to `COMMAND`.
#[derive(Clone, Copy, Debug)]
pub struct Spec {
    /// The name, in lower case.
    pub name: &'static str,
    /// The number of arguments. A negative arity -n means at least n.
    pub arity: i32,
    /// Whether this is a write command. A read command may also log the deletion of an expired key.
    pub writes: bool,
    /// Whether the command may wait for a key: see [`Blocked`](crate::Blocked).
    pub blocks: bool,
    /// Whether Valkey flags the command `fast`: its time hardly grows with the size of the value.
    pub is_fast: bool,
    /// The family of commands that this one belongs to. Unless its row names one, it is its folder's.
    pub category: Category,
    /// The position of the first key, or 0 if no key has a fixed position.
    pub first_key: i32,
    /// The position of the last key, or a negative position, which counts from the last argument.
    pub last_key: i32,
    /// The distance from one key to the next.
    pub key_step: i32,
    more_keys: Option<FromArgs<Range<usize>>>,
    /// The distance from one of `more_keys` to the next.
    more_keys_step: usize,
    asks_durable: Option<FromArgs<bool>>,
    pub(crate) wants: Option<Wants>,
    subcommands: &'static [Subcommand],
    function: fn(Call) -> Result,
}

/// A family of commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Category(
    /// The name of Redis's ACL category, without its `@`.
    pub &'static str,
);

/// A function of a command's arguments, the name included.
type FromArgs<T> = fn(&[&[u8]]) -> T;

/// What to prefetch for a command, given its arguments, if its first key holds a large collection.
type Wants = for<'a> fn(&[&'a [u8]]) -> Option<Wanted<'a>>;

type Family = (Category, &'static [Spec]);

const FAMILIES: &[Family] = &[
    (Category("string"), string::COMMANDS),
    (Category("keyspace"), keys::COMMANDS),
    (Category("hash"), hash::COMMANDS),
    (Category("keyspace"), expiry::COMMANDS),
    (Category("sortedset"), zset::COMMANDS),
    (Category("list"), list::COMMANDS),
    (Category("set"), set::COMMANDS),
    (Category("stream"), stream::COMMANDS),
    (Category("list"), sort::COMMANDS),
];

/// Every data command.
pub static COMMANDS: &[Spec] = &flatten::<{ count(FAMILIES) }>(FAMILIES);

const fn count(families: &[Family]) -> usize {
    match families {
        [] => 0,
        [first, rest @ ..] => first.1.len() + count(rest),
    }
}

/// Joins the families' rows at compile time, and gives each row its category.
const fn flatten<const LEN: usize>(mut families: &[Family]) -> [Spec; LEN] {
    let (mut all, mut len) = ([families[0].1[0]; LEN], 0);
    while let &[(category, mut rows), ref others @ ..] = families {
        while let [row, rest @ ..] = rows {
            all[len] = if row.category.0.is_empty() { Spec { category, ..*row } } else { *row };
            (len, rows) = (len + 1, rest);
        }
        families = others;
    }
    all
}

/// Finds a data command by its name, in any case. This searches the whole list: the server has a table of its own.
pub fn lookup(name: &[u8]) -> Option<&'static Spec> {
    COMMANDS.iter().find(|spec| spec.name.as_bytes().eq_ignore_ascii_case(name))
}

/// Whether `count` arguments, the name included, suit a command of this [arity](Spec::arity).
#[inline]
pub fn fits_arity(arity: i32, count: usize) -> bool {
    // A negative number becomes larger than any count.
    count == arity as usize || count >= -arity as usize
}

/// A row for a read command whose only key is its first argument.
pub(crate) const fn read(name: &'static str, arity: i32, function: fn(Call) -> Result) -> Spec {
    Spec {
        name,
        arity,
        writes: false,
        blocks: false,
        is_fast: false,
        category: Category(""),
        first_key: 1,
        last_key: 1,
        key_step: 1,
        more_keys: None,
        more_keys_step: 1,
        asks_durable: None,
        wants: None,
        subcommands: &[],
        function,
    }
}

/// A row for a write command whose only key is its first argument.
pub(crate) const fn write(name: &'static str, arity: i32, function: fn(Call) -> Result) -> Spec {
    Spec { writes: true, ..read(name, arity, function) }
}

impl Spec {
    pub(crate) const fn fast(self) -> Self {
        Self { is_fast: true, ..self }
    }

    pub(crate) const fn category(self, name: &'static str) -> Self {
        Self { category: Category(name), ..self }
    }

    /// Sets the key positions, in the order that `COMMAND` gives them.
    pub(crate) const fn keys_at(self, first_key: i32, last_key: i32, key_step: i32) -> Self {
        Self { first_key, last_key, key_step, ..self }
    }

    /// Adds keys whose positions depend on the other arguments.
    pub(crate) const fn more_keys(self, positions: FromArgs<Range<usize>>) -> Self {
        Self { more_keys: Some(positions), ..self }
    }

    /// Like [`Self::more_keys`], for keys that each have a value after them.
    pub(crate) const fn more_pairs(self, positions: FromArgs<Range<usize>>) -> Self {
        Self { more_keys_step: 2, ..self.more_keys(positions) }
    }

    pub(crate) const fn wants(self, wants: Wants) -> Self {
        Self { wants: Some(wants), ..self }
    }

    pub(crate) const fn subcommands(self, subcommands: &'static [Subcommand]) -> Self {
        Self { subcommands, ..self }
    }

    /// If the command has subcommands: the error for `args` that name none, or do not fit that one's arity. `args` must fit
    /// the command's own arity.
    pub fn check_subcommand(&self, args: &[&[u8]]) -> std::result::Result<(), String> {
        match self.subcommands {
            [] => Ok(()),
            rows => find_subcommand(self.name, rows, &args[1..]).map(drop).map_err(|error| error.to_string()),
        }
    }

    pub(crate) const fn blocking(self) -> Self {
        Self { blocks: true, ..self }
    }

    /// Makes this an `ED.` command, whose reply the server pairs with a receipt.
    pub(crate) const fn with_receipt(self, asks_durable: FromArgs<bool>) -> Self {
        Self { asks_durable: Some(asks_durable), ..self }
    }

    /// Whether only [`Self::keys`] can find all the keys. `COMMAND` calls this `movablekeys`.
    pub fn has_movable_keys(&self) -> bool {
        self.more_keys.is_some()
    }

    /// Whether [`Store::element_to_prefetch`](crate::Store::element_to_prefetch) may find anything for this command.
    pub fn names_an_element(&self) -> bool {
        self.wants.is_some()
    }

    /// Whether the first argument is the only key.
    #[inline]
    pub fn has_one_key(&self) -> bool {
        self.last_key == 1 && self.more_keys.is_none()
    }

    /// Whether this is an `ED.` command. The store writes only the plain reply, and the caller adds the receipt.
    pub fn has_receipt(&self) -> bool {
        self.asks_durable.is_some()
    }

    /// Whether `args` have the option `DURABLE`, for a command that [has a receipt](Self::has_receipt).
    pub fn asks_durable(&self, args: &[&[u8]]) -> bool {
        self.asks_durable.is_some_and(|asks_durable| asks_durable(args))
    }

    /// The keys among `args`, which begin with the command's name.
    pub fn keys<'a, 'k>(&self, args: &'a [&'k [u8]]) -> impl Iterator<Item = &'k [u8]> + use<'a, 'k> {
        let end = if self.last_key < 0 { args.len() } else { 0 }.saturating_add_signed(self.last_key as isize + 1);
        let fixed = args.iter().take(end).skip(self.first_key.max(1) as usize).step_by(self.key_step.max(1) as usize);
        let more = &args[self.more_keys.map_or(0..0, |positions| positions(args))];
        fixed.chain(more.iter().step_by(self.more_keys_step)).copied()
    }

    /// How many [keys](Self::keys) there are. `args` need not suit the arity.
    #[inline(always)]
    pub(crate) fn count_keys(&self, args: &[&[u8]]) -> usize {
        if self.has_one_key() { 1 } else { self.count_several_keys(args) }
    }

    #[inline(never)]
    fn count_several_keys(&self, args: &[&[u8]]) -> usize {
        if fits_arity(self.arity, args.len()) { self.keys(args).count() } else { 0 }
    }

    #[inline(always)]
    pub(crate) fn run(&self, transaction: &mut Transaction, args: &[&[u8]], out: &mut Writer) -> Result {
        if !fits_arity(self.arity, args.len()) {
            return Err(Error::arity(self.name));
        }
        (self.function)(Call { name: self.name, args: &args[1..], transaction, out })
    }
}
