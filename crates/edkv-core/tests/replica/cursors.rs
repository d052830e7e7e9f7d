//! A scan's cursor that is kept while its shard gets a new history.

use std::collections::BTreeSet;

use edkv_store::{Scan, Work};

use crate::group::Group;

const KEYS: u32 = 1000;

/// How many keys a scan finds that takes its first step in history 0, and the others in `history`.
fn keys_found(history: u64) -> usize {
    let (mut found, mut cursor) = (BTreeSet::new(), 0);
    let mut groups = [0, history].map(Group::with_seed);
    for group in &mut groups {
        (0..KEYS).for_each(|key| group.set(0, &key.to_le_bytes(), b"v").unwrap());
    }
    for step in 0.. {
        let (group, scan) = (&mut groups[step.min(1)], Scan { pattern: None, type_name: None, count: 500 });
        let note = |key: &[u8]| _ = found.insert(key.to_vec());
        cursor = group.shards[0].scan(group.now, cursor, &scan, &mut Work::default(), note).unwrap().0.unwrap();
        if cursor == 0 {
            break;
        }
    }
    found.len()
}

#[test]
fn a_scan_begins_again_in_a_new_history() {
    assert_eq!(keys_found(12_345), KEYS as usize);
}

/// A history's id is random, so one in a million is like these. Some of them reach the same epoch, too.
#[test]
#[should_panic(expected = "known issue: the scan skips keys")]
fn a_scan_misses_no_key_in_a_history_whose_id_ends_in_the_same_bits() {
    let fewest = (1..=8).map(|high| keys_found(high << 20)).min();
    assert_eq!(fewest, Some(KEYS as usize), "known issue: the scan skips keys");
}
