//! Lists: an [ordered map](super::ordered) from [positions](position) to elements.
//!
//! An element keeps its position while others come and go. So every write logs only the elements that it adds or
//! removes, also in the middle of a long list.

mod ends;
mod middle;
mod position;

pub(super) use self::ends::store;
use super::Opened;
use super::ordered::SEARCH_COST;
use super::ordered::effect::{self, Edit};
use crate::commands::arguments::counted_keys;
use crate::commands::{Result, Spec, read, write};
use crate::effect::{Kind, decode};
use crate::feed::{EMPTY, FeedChange};
use crate::transaction::Transaction;
use crate::types::Wanted;

pub(crate) const COMMANDS: &[Spec] = &[
    write("blmove", 6, ends::blmove).keys_at(1, 2, 1).blocking(),
    write("blmpop", -5, ends::blmpop).keys_at(0, 0, 0).more_keys(counted_keys::<2>).blocking(),
    write("blpop", -3, ends::blpop).keys_at(1, -2, 1).blocking().wants(|_| Some(Wanted::First)),
    write("brpop", -3, ends::brpop).keys_at(1, -2, 1).blocking().wants(|_| Some(Wanted::Last)),
    write("brpoplpush", 4, ends::brpoplpush).keys_at(1, 2, 1).blocking(),
    read("ed.lscan", -3, middle::lscan),
    read("lindex", 3, middle::lindex),
    write("linsert", 5, middle::linsert),
    read("llen", 2, middle::llen).fast(),
    write("lmove", 5, ends::lmove).keys_at(1, 2, 1).wants(Wanted::ends),
    write("lmpop", -4, ends::lmpop).keys_at(0, 0, 0).more_keys(counted_keys::<1>),
    write("lpop", -2, ends::lpop).fast().wants(|_| Some(Wanted::First)),
    read("lpos", -3, middle::lpos),
    write("lpush", -3, ends::lpush).fast().wants(|_| Some(Wanted::First)),
    write("lpushx", -3, ends::lpushx).fast(),
    read("lrange", 4, middle::lrange),
    write("lrem", 4, middle::lrem),
    write("lset", 4, middle::lset),
    write("ltrim", 4, middle::ltrim)
        .wants(|args| Some(if args.get(2)? == b"0" { Wanted::Last } else { Wanted::First })),
    write("rpop", -2, ends::rpop).fast().wants(|_| Some(Wanted::Last)),
    write("rpoplpush", 3, ends::rpoplpush).keys_at(1, 2, 1).wants(Wanted::ends),
    write("rpush", -3, ends::rpush).fast().wants(|_| Some(Wanted::Last)),
    write("rpushx", -3, ends::rpushx).fast(),
];

/// Opens a list, and pays for finding one place in it.
fn open<'k>(transaction: &mut Transaction, key: &'k [u8]) -> Result<Opened<'k>> {
    transaction.pay(SEARCH_COST)?;
    Opened::new(transaction, key, Kind::List)
}

pub(crate) fn is_valid(body: &[u8]) -> bool {
    effect::is_valid(body, |name, _| position::is_valid(name))
}

pub(crate) fn feed_changes<'a>(key: &'a [u8], body: &'a [u8]) -> impl Iterator<Item = FeedChange<'a>> {
    let change = FeedChange { key: Some(key), ..EMPTY };
    decode(body).map(move |(edit, _)| match edit {
        Edit::Set { name, value } => FeedChange { op: "lset", position: Some(name), value: Some(value), ..change },
        Edit::Remove(name) => FeedChange { op: "ldel", position: Some(name), through: Some(name), ..change },
        Edit::RemoveRange { first, last } => {
            FeedChange { op: "ldel", position: Some(first), through: Some(last), ..change }
        }
    })
}
