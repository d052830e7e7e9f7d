//! Strings. The value is a byte string in a packed record. [`Change::string`] replaces it whole, and a [`patch`] in part.

mod bitfield;
mod bitmaps;
mod commands;
mod counters;
mod hyperloglog;
pub(super) mod patch;
mod ranges;

use crate::commands::{Error, Result, Spec, read, write};
use crate::effect::{Change, Kind};
use crate::transaction::Transaction;
use crate::types::Value;

pub(crate) const COMMANDS: &[Spec] = &[
    write("set", -3, commands::set),
    read("get", 2, commands::get).fast(),
    write("append", 3, ranges::append).fast(),
    read("bitcount", -2, bitmaps::bitcount).category("bitmap"),
    write("bitfield", -2, |call| bitfield::bitfield(call, true)).category("bitmap"),
    read("bitfield_ro", -2, |call| bitfield::bitfield(call, false)).fast().category("bitmap"),
    write("bitop", -4, bitmaps::bitop).category("bitmap").keys_at(2, -1, 1),
    read("bitpos", -3, bitmaps::bitpos).category("bitmap"),
    write("decr", 2, counters::decr).fast(),
    write("decrby", 3, counters::decrby).fast(),
    write("delifeq", 3, commands::delifeq).fast(),
    read("getbit", 3, bitmaps::getbit).fast().category("bitmap"),
    write("getdel", 2, commands::getdel).fast(),
    write("getex", -2, commands::getex).fast(),
    read("getrange", 4, ranges::getrange),
    write("getset", 3, commands::getset).fast(),
    write("incr", 2, counters::incr).fast(),
    write("incrby", 3, counters::incrby).fast(),
    write("incrbyfloat", 3, counters::incrbyfloat).fast(),
    read("mget", -2, commands::mget).fast().keys_at(1, -1, 1),
    write("mset", -3, commands::mset).keys_at(1, -1, 2),
    write("msetex", -4, commands::msetex).keys_at(0, 0, 0).more_pairs(commands::counted_pairs),
    write("msetnx", -3, commands::msetnx).keys_at(1, -1, 2),
    write("pfadd", -2, hyperloglog::pfadd).fast().category("hyperloglog"),
    read("pfcount", -2, hyperloglog::pfcount).category("hyperloglog").keys_at(1, -1, 1),
    write("pfmerge", -2, hyperloglog::pfmerge).category("hyperloglog").keys_at(1, -1, 1),
    write("psetex", 4, commands::psetex),
    write("setbit", 4, bitmaps::setbit).category("bitmap"),
    write("setex", 4, commands::setex),
    write("setnx", 3, commands::msetnx).fast(),
    write("setrange", 4, ranges::setrange),
    read("strlen", 2, ranges::strlen).fast(),
    read("substr", 4, ranges::getrange),
];

impl<'a> Change<'a> {
    pub(crate) fn string(key: &'a [u8], value: &'a [u8], expires_at: Option<u64>) -> Self {
        Self { kind: Kind::String, key, expires_at, body: value }
    }
}

/// The string at `key`, and the key's expiry.
#[inline(never)]
fn string<'t>(transaction: &'t mut Transaction, key: &[u8]) -> Result<(Option<&'t [u8]>, Option<u64>)> {
    let Some(record) = transaction.get_to_copy(key)? else { return Ok((None, None)) };
    let Value::String(value) = record.value() else { return Err(Error::WRONG_TYPE) };
    Ok((Some(value), record.expires_at()))
}
