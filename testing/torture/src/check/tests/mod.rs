//! Tests that the checker rejects incorrect stores, and accepts correct ones.

mod handwritten;
mod model;

use super::{Claim, check};
use crate::record::{Nanos, Record};

const WINDOW_AGE: Nanos = 1_000;

/// An empty record of one shard, to which a test adds operations.
fn blank() -> Record {
    Record { window_age: WINDOW_AGE, window_entries: 1_000, shards: vec![Vec::new()], ..Record::default() }
}

/// The claims that a record breaks, except the read-back claim: tests read back only the keys that matter.
fn broken(record: &Record) -> Vec<Claim> {
    check(record).verdicts.broken().into_iter().filter(|&claim| claim != Claim::EverythingReadBack).collect()
}
