//! A minority of full disks should do no more harm than a minority of dead nodes.

use edkv_core::replica::{DiskLimits, Shortage};

use crate::group::Group;

/// Whether some leader commits a new key, once the disk of `node` has been full for fifty leases.
fn grows_beside_a_full_disk(node: usize) -> bool {
    let mut group = Group::new();
    group.shards[node].set_disk_limits(DiskLimits { is_short: true, ..DiskLimits::default() });
    group.shards[node].set_shortage(Shortage::default());
    (0..5).for_each(|_| group.wait());
    assert!((0..3).any(|node| group.set(node, b"k", b"v").is_ok()), "no replica serves");
    group.wait();
    group.shards[1].store().len() == 1
}

#[test]
#[should_panic(expected = "known issue: a full follower stops the shard")]
fn a_shard_takes_puts_while_one_followers_disk_is_full() {
    assert!(grows_beside_a_full_disk(2), "known issue: a full follower stops the shard");
}

#[test]
#[should_panic(expected = "known issue: a full leader keeps the lead")]
fn a_shard_takes_puts_while_the_disk_of_its_home_is_full() {
    assert!(grows_beside_a_full_disk(0), "known issue: a full leader keeps the lead");
}
