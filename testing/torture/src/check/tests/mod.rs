//! The checker must be able to fail, and must not fail a correct store.

mod handwritten;
mod model;

use super::{Claim, check};
use crate::record::{Nanos, Record};

const WINDOW_AGE: Nanos = 1_000;

/// A record of one shard, to which a test adds the operations.
fn blank() -> Record {
    Record { window_age: WINDOW_AGE, window_entries: 1_000, shards: vec![Vec::new()], ..Record::default() }
}

/// The claims that a record breaks. Tests read back only the keys that matter to them.
fn broken(record: &Record) -> Vec<Claim> {
    check(record).verdicts.broken().into_iter().filter(|&claim| claim != Claim::EverythingReadBack).collect()
}
