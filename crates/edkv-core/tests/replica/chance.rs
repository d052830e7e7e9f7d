//! The random members that replicas choose, although all of a cluster's stores have one hash seed.

use std::collections::BTreeSet;

use crate::group::Group;

/// A group with the cluster's hash seed, whose set `free` has a hundred members. `seed` stands for the nodes' entropy.
fn with_a_set(seed: u64) -> Group {
    let mut group = Group::hashing_by(Some(77), seed);
    group.wait();
    (0..100).for_each(|member| _ = group.call(0, &format!("SADD free {member}")));
    group.wait();
    group
}

#[test]
fn a_leaders_replica_address_gives_different_members_of_a_busy_key() {
    let (mut group, mut drawn) = (with_a_set(1), BTreeSet::new());
    for turn in 0..30 {
        _ = group.call(0, &format!("PEXPIRE free {}", 3_600_000 + turn));
        drawn.insert(group.read_replica(0, "SRANDMEMBER free").unwrap());
        group.wait();
    }
    assert!(drawn.len() > 15, "{drawn:?}");
}

#[test]
fn a_replica_does_not_repeat_the_choices_of_another_start() {
    let [first, second] = [1, 2].map(|seed| with_a_set(seed).read_replica(0, "SRANDMEMBER free -10").unwrap());
    assert_ne!(first, second);
}
