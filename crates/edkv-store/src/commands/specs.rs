//! The list of commands: what routing, `COMMAND` and the store itself need to know about each.

use edkv_wire::resp::Writer;

use super::{Call, Error, Result, counters, expiry, hashes, keys, ranges, strings};
use crate::transaction::Transaction;

/// One data command. Positions and counts include the command's name, as they do in the reply to `COMMAND`.
#[derive(Debug)]
pub struct Spec {
    /// In lower case.
    pub name: &'static str,
    /// The number of arguments, or minus the least number.
    pub arity: i32,
    /// Whether it is meant to write. Any command may log the delete of an expired key.
    pub writes: bool,
    /// The position of the first key.
    pub first_key: i32,
    /// The position of the last key, or -1 if they run to the end.
    pub last_key: i32,
    /// The distance from one key to the next.
    pub key_step: i32,
    function: fn(Call) -> Result,
}

/// Every data command. The most used come first, because [`lookup`] searches in order.
pub static COMMANDS: &[Spec] = &[
    write("set", -3, strings::set),
    read("get", 2, strings::get),
    write("del", -2, keys::del).keys_to(-1, 1),
    write("hset", -4, hashes::hset),
    read("hget", 3, hashes::hget),
    read("hgetall", 2, hashes::hgetall),
    write("append", 3, ranges::append),
    write("copy", -3, keys::copy).keys_to(2, 1),
    write("decr", 2, counters::decr),
    write("decrby", 3, counters::decrby),
    read("exists", -2, keys::exists).keys_to(-1, 1),
    write("expire", -3, expiry::expire),
    write("expireat", -3, expiry::expireat),
    read("expiretime", 2, expiry::expiretime),
    read("getbit", 3, ranges::getbit),
    write("getdel", 2, strings::getdel),
    write("getex", -2, strings::getex),
    read("getrange", 4, ranges::getrange),
    write("getset", 3, strings::getset),
    write("hdel", -3, hashes::hdel),
    read("hexists", 3, hashes::hexists),
    write("hincrby", 4, hashes::hincrby),
    write("hincrbyfloat", 4, hashes::hincrbyfloat),
    read("hkeys", 2, hashes::hkeys),
    read("hlen", 2, hashes::hlen),
    read("hmget", -3, hashes::hmget),
    write("hmset", -4, hashes::hmset),
    read("hrandfield", -2, hashes::hrandfield),
    read("hscan", -3, hashes::hscan),
    write("hsetnx", 4, hashes::hsetnx),
    read("hstrlen", 3, hashes::hstrlen),
    read("hvals", 2, hashes::hvals),
    write("incr", 2, counters::incr),
    write("incrby", 3, counters::incrby),
    write("incrbyfloat", 3, counters::incrbyfloat),
    Spec { first_key: 2, last_key: 2, ..read("memory", -3, keys::memory_usage) },
    read("mget", -2, strings::mget).keys_to(-1, 1),
    write("mset", -3, strings::mset).keys_to(-1, 2),
    write("msetnx", -3, strings::msetnx).keys_to(-1, 2),
    write("persist", 2, expiry::persist),
    write("pexpire", -3, expiry::pexpire),
    write("pexpireat", -3, expiry::pexpireat),
    read("pexpiretime", 2, expiry::pexpiretime),
    write("psetex", 4, strings::psetex),
    read("pttl", 2, expiry::pttl),
    write("rename", 3, keys::rename).keys_to(2, 1),
    write("renamenx", 3, keys::renamenx).keys_to(2, 1),
    write("setbit", 4, ranges::setbit),
    write("setex", 4, strings::setex),
    write("setnx", 3, strings::msetnx),
    write("setrange", 4, ranges::setrange),
    read("strlen", 2, ranges::strlen),
    read("substr", 4, ranges::getrange),
    read("touch", -2, keys::exists).keys_to(-1, 1),
    read("ttl", 2, expiry::ttl),
    read("type", 2, keys::type_name),
    write("unlink", -2, keys::del).keys_to(-1, 1),
];

/// Finds a data command by its name, in any case.
pub fn lookup(name: &[u8]) -> Option<&'static Spec> {
    COMMANDS.iter().find(|spec| spec.name.as_bytes().eq_ignore_ascii_case(name))
}

/// Whether `count` arguments, the name included, suit a command of this [arity](Spec::arity).
#[inline]
pub fn fits_arity(arity: i32, count: usize) -> bool {
    let least = arity.unsigned_abs() as usize;
    count == least || (arity < 0 && count > least)
}

const fn read(name: &'static str, arity: i32, function: fn(Call) -> Result) -> Spec {
    Spec { name, arity, writes: false, first_key: 1, last_key: 1, key_step: 1, function }
}

const fn write(name: &'static str, arity: i32, function: fn(Call) -> Result) -> Spec {
    Spec { writes: true, ..read(name, arity, function) }
}

impl Spec {
    const fn keys_to(self, last_key: i32, key_step: i32) -> Self {
        Self { last_key, key_step, ..self }
    }

    /// The keys among `args`, which begin with the command's name.
    pub fn keys<'a, 'k>(&self, args: &'a [&'k [u8]]) -> impl Iterator<Item = &'k [u8]> + use<'a, 'k> {
        let end = usize::try_from(self.last_key).map_or(args.len(), |last| last + 1);
        args.iter().copied().take(end).skip(self.first_key as usize).step_by(self.key_step as usize)
    }

    pub(crate) fn run(&self, transaction: &mut Transaction, args: &[&[u8]], out: &mut Writer) -> Result {
        if !fits_arity(self.arity, args.len()) {
            return Err(Error::arity(self.name));
        }
        (self.function)(Call { name: self.name, args: &args[1..], transaction, out })
    }
}
