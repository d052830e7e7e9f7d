//! A scan's cursor that is kept while its shard gets a new history, or that is used on followers.

use std::collections::BTreeSet;

use edkv_core::replica::Unserved;
use edkv_store::{Scan, Work};

use crate::group::Group;

const KEYS: u32 = 1000;
const SEED: Option<u64> = Some(77);

/// How many keys a scan finds that takes its first step in history 0, and the others in `history`. A recovery always
/// has the cluster's hash seed, and history 0 has `first_seed`.
fn keys_found(first_seed: Option<u64>, history: u64) -> usize {
    let (mut found, mut cursor) = (BTreeSet::new(), 0);
    let mut groups = [Group::hashing_by(first_seed, 0), Group::hashing_by(SEED, history)];
    for group in &mut groups {
        group.wait();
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
    assert_eq!(keys_found(None, 12_345), KEYS as usize);
}

/// A history's id is random, so one in a million is like these. Some of them reach the same epoch, too.
#[test]
fn a_scan_misses_no_key_in_a_history_whose_id_ends_in_the_same_bits() {
    for first_seed in [None, SEED] {
        let fewest = (1..=8).map(|high| keys_found(first_seed, high << 20)).min();
        assert_eq!(fewest, Some(KEYS as usize), "with {first_seed:?}");
    }
}

/// A group without the cluster's hash seed, with a large hash, and whose followers are being read.
fn with_a_hash() -> Group {
    let mut group = Group::new();
    (0..KEYS).for_each(|field| _ = group.call(0, &format!("HSET hash {field} value")));
    group.wait();
    [1, 2].into_iter().for_each(|node| group.begin_reading(node));
    group
}

/// One step of a scan of that hash: the next cursor, and the fields.
fn step(group: &mut Group, node: u32, cursor: &str) -> Result<(String, BTreeSet<u32>), Unserved> {
    let reply = group.read_replica(node, &format!("HSCAN hash {cursor} COUNT 600 NOVALUES"))?;
    let mut numbers = reply.lines().skip(1).filter(|line| !line.starts_with(['*', '$']));
    Ok((numbers.next().unwrap().to_owned(), numbers.map(|it| it.parse().unwrap()).collect()))
}

#[test]
fn a_scan_of_a_follower_misses_no_field_although_the_follower_takes_a_snapshot() {
    let mut group = with_a_hash();
    let (cursor, first) = step(&mut group, 2, "0").unwrap();
    group.cut_off.insert(2);
    for _ in 0..40 {
        group.set(0, b"photo", &vec![0; 1 << 20]).unwrap();
        group.wait();
    }
    group.cut_off.clear();
    group.wait();
    _ = step(&mut group, 2, "0");
    group.wait();
    let (end, rest) = step(&mut group, 2, &cursor).unwrap();
    assert_eq!((end.as_str(), first.union(&rest).count()), ("0", KEYS as usize));
}

#[test]
fn only_the_leader_begins_again_a_scan_that_comes_from_a_replica_with_another_order() {
    let mut group = with_a_hash();
    let (of_follower, _) = step(&mut group, 1, "0").unwrap();
    assert_eq!(step(&mut group, 2, &of_follower), Err(Unserved::ForLeader));
    let (of_leader, first) = step(&mut group, 0, &of_follower).unwrap();
    assert_eq!(step(&mut group, 1, &of_leader), Err(Unserved::ForLeader));
    let (end, rest) = step(&mut group, 0, &of_leader).unwrap();
    assert_eq!((end.as_str(), first.union(&rest).count()), ("0", KEYS as usize));
}
