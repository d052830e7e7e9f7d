//! Hashes: [fields](super::fields) with values, and with expiries. A write logs only the fields that it changes.

mod access;
mod commands;
mod expiry;

pub(super) use self::access::copy_of_field;
pub(crate) use self::access::postpone_fields;
pub(crate) use self::commands::COMMANDS;
use super::fields::effect::Field;
use crate::effect::decode;
use crate::feed::{EMPTY, FeedChange};

pub(crate) fn feed_changes<'a>(key: &'a [u8], body: &'a [u8]) -> impl Iterator<Item = FeedChange<'a>> {
    decode(body).flat_map(move |(Field { name, value, expires_at }, _)| {
        let op = if value.is_some() { "hset" } else { "hdel" };
        let change = FeedChange { op, key: Some(key), field: Some(name), value, ..EMPTY };
        let expiry = expires_at.map(|_| FeedChange { op: "hexpire", value: None, expires_at, ..change });
        std::iter::once(change).chain(expiry)
    })
}
