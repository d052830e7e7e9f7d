//! A node whose replica has split, and whose placement does not show that yet.

use std::sync::Arc;
use std::time::Duration;

use ed_raft::{Boot, HistoryId, NodeId};
use edkv_cluster::Placement;
use edkv_core::backup::has_placed_slots;
use edkv_core::bootstrap::{Watchwords, load_hint, load_hint_despite_bad_sector, open_migrated, save_hint};
use edkv_core::flow::Load;
use edkv_core::replica::{FirstReplica, Kinship, Order, Shard, Start, create_replicas};
use edkv_log::{Batch, FreshnessMarker, MemDisk, Options, Owner};
use edkv_wire::{META_GROUP, SLOTS, Split, Version, Versions};

use crate::group::Group;

fn one_shard() -> Placement {
    let node = "[[node]]\nid = 'a0'\nzone = 'a'\nclient = 'a0:1'\npeer = 'a0:2'";
    Placement::initial(&format!("name = 'test'\nshards = 1\nreplicas = 1\n{node}").parse().unwrap())
}

impl Group {
    pub(crate) fn order_a_split(&mut self) {
        let split =
            Split { parent: 0, child: 1, first: 0, at: SLOTS / 2, last: SLOTS - 1, order: 1, epoch: 0, index: 0 };
        for shard in &mut self.shards {
            shard.share_nursery(&Arc::default());
            shard.configure_feed(edkv_store::FeedSetting { keep: 0, version: 1 });
            shard.set_shortage(Default::default());
            shard.set_split_order(Some(Order { split, is_firm: false, is_barred: false }), Kinship::Known, 1);
        }
    }

    /// Sends node 0 a put in each millisecond, for so many `leases` or until it has split. Returns how many it refused.
    fn put_until_split(&mut self, leases: u128) -> usize {
        let millis = leases * self.shards[0].replica().config().lease.as_millis();
        let put = |_| {
            self.tick();
            self.shards[0].owns(SLOTS - 1).then(|| self.set(0, b"key", b"value"))
        };
        (0..millis).map_while(put).filter(Result::is_err).count()
    }

    /// Tells `node` that a split has committed. Returns whether it has applied the split.
    fn commit_a_split(&mut self, node: usize) -> bool {
        let shard = &mut self.shards[node];
        let (epoch, index) = (shard.replica().last().term.0, shard.replica().last().index.0 + 1);
        let split = Split { parent: 0, child: 1, first: 0, at: SLOTS / 2, last: SLOTS - 1, order: 1, epoch, index };
        shard.learn_split(self.now, Some(HistoryId(0)), split)
    }
}

/// A replica starts at the newest version, and a child starts with its parent's configuration.
#[test]
fn a_shard_that_is_born_while_an_upgrade_is_finalized_has_short_releases() {
    let mut group = Group::new();
    group.shards[0].set_cluster_version(Version::THIRD);
    let (config, boot) =
        (group.shards[0].replica().config().clone(), Boot { disk_incarnation: 1, loss: None, seed: 0 });
    assert!(!config.has_short_releases);

    let start = Start { shard: 1, node: NodeId(0), config, boot, hash_seed: None };
    let mut child = Shard::recover(start, None, || group.now).unwrap();
    child.set_cluster_version(Versions::of_build().newest);
    assert!(child.replica().config().has_short_releases);
}

#[test]
fn no_backup_is_taken_from_a_replica_that_is_about_to_apply_a_split() {
    let mut group = Group::new();
    assert!(has_placed_slots(&mut group.shards[1], &one_shard()));
    assert!(!group.commit_a_split(1));
    let follower = &mut group.shards[1];
    follower.share_nursery(&Arc::default());

    let may_export = has_placed_slots(follower, &one_shard());
    assert!(follower.export().is_some() && !follower.owns(SLOTS - 1));
    assert!(!may_export, "the backup would lack half of the shard");
}

#[test]
fn a_child_that_has_lost_its_parent_is_not_taken_for_an_old_meta_group() {
    let mut group = Group::new();
    group.stored = Some(Batch::new());
    group.shards[0].share_nursery(&Arc::default());
    assert!(group.commit_a_split(0));
    group.turn(0);
    let mut stored = group.stored.take().unwrap();
    stored.record(META_GROUP, |bytes| bytes.extend(b"votes"));
    stored.forget(0);

    let (disk, owner) = (Arc::new(MemDisk::new()), Owner { cluster: "test".into(), node: 0 });
    let open = || edkv_log::open(disk.clone(), FreshnessMarker::on(&MemDisk::new()), &owner, Options::default(), 1);
    open().unwrap().0.write([&stored]).unwrap();
    let (_, recovered) = open_migrated(&one_shard(), open).unwrap();
    assert_eq!(Vec::from_iter(recovered.records(META_GROUP).map(|it| it.unwrap().to_vec())), [b"votes"]);
}

#[test]
fn no_failed_read_leaves_an_old_meta_group_under_the_number_of_a_shard() {
    let owner = Owner { cluster: "test".into(), node: 0 };
    let open = |disk: &MemDisk| {
        edkv_log::open(Arc::new(disk.clone()), FreshnessMarker::on(&MemDisk::new()), &owner, Options::default(), 1)
    };
    let opens_despite_failure_after = |reads| {
        let disk = MemDisk::new();
        let old: FirstReplica =
            FirstReplica { shard: 1, voters: vec![NodeId(0)], chunks: Vec::new(), is_restored: false };
        create_replicas(&mut open(&disk).unwrap().0, HistoryId(0), [old]).unwrap();
        disk.fail_one_read_after(reads);
        let opened = open_migrated(&one_shard(), || open(&disk));
        opened.map(|(_, found)| assert_eq!(Vec::from_iter(found.groups()), [META_GROUP], "after {reads} reads")).is_ok()
    };
    let outcomes = Vec::from_iter((0..60).map(opens_despite_failure_after));
    assert_eq!((outcomes[0], outcomes[59]), (false, true), "each read must have its turn");
}

#[test]
fn a_small_file_that_cannot_be_read_is_not_taken_for_missing() {
    let disk = MemDisk::new();
    save_hint(&disk, "successor", &one_shard(), &7).unwrap();
    disk.fail_one_read_after(0);
    assert!(load_hint::<u32>(&disk, "successor").is_err());
    assert_eq!(load_hint(&disk, "successor").unwrap(), Some(7));
}

#[test]
fn a_small_file_counts_as_damaged_only_if_every_read_fails() {
    let disk = MemDisk::new();
    save_hint(&disk, "watchwords", &one_shard(), &7).unwrap();
    disk.fail_one_read_after(0);
    assert_eq!(load_hint_despite_bad_sector(&disk, "watchwords").unwrap(), Some(7));
    disk.fail_every_read();
    assert!(Watchwords::load(&disk, 0, |_| None).is_ok());
}

#[test]
fn a_parent_is_not_ready_until_its_child_is_listed_even_if_a_restart_has_forgotten_the_order() {
    let mut group = Group::new();
    group.shards[1].share_nursery(&Arc::default());
    assert!(group.commit_a_split(1));
    let is_ready_among = |shards| {
        group.shards[1].set_split_order(None, Kinship::Known, shards);
        group.shards[1].is_ready(group.now)
    };
    assert_eq!([1, 2].map(is_ready_among), [false, true]);
}

#[test]
fn a_split_pauses_no_put_while_one_disk_is_too_slow_for_its_drain() {
    for slow in [0, 2] {
        let mut group = Group::new();
        let lease = group.shards[0].replica().config().lease;
        let put_for_two_leases = |group: &mut Group| {
            for _ in 0..2 * lease.as_millis() {
                assert_eq!(group.set(0, b"key", b"value"), Ok(()), "with a slow disk on node {slow}");
                group.tick();
            }
        };
        group.slow_disks.insert(slow, lease * 3 / 4);
        put_for_two_leases(&mut group);
        group.order_a_split();
        put_for_two_leases(&mut group);

        group.slow_disks.clear();
        group.wait();
        assert!(!group.shards[0].owns(SLOTS - 1));
    }
}

/// A busy group with an order to split, in which a flush takes so many `leases` on the `slow` nodes.
fn ordered_to_split(slow: &[u32], leases: u32) -> Group {
    let mut group = Group::new();
    let flush = group.shards[0].replica().config().lease * leases;
    group.slow_disks = slow.iter().map(|&node| (node, flush)).collect();
    slow.iter().for_each(|&node| group.shards[node as usize].set_load(Load::new(Duration::ZERO, flush, 0)));
    group.put_until_split(10);
    group.order_a_split();
    group
}

#[test]
fn a_busy_shard_splits_although_flushes_take_two_leases() {
    for slow in [&[0][..], &[2], &[1, 2], &[0, 1, 2]] {
        let mut group = ordered_to_split(slow, 2);
        group.put_until_split(15);
        assert!(!group.shards[0].owns(SLOTS - 1), "with slow disks on {slow:?}");
    }
}

#[test]
fn a_busy_shard_splits_although_one_disk_takes_nearly_three_leases() {
    let mut group = ordered_to_split(&[2], 2);
    group.slow_disks.insert(2, group.shards[0].replica().config().lease * 14 / 5);
    group.put_until_split(15);
    assert!(!group.shards[0].owns(SLOTS - 1));
}

/// How long a node holds a request at least, whatever the lease.
const HOLD_MS: usize = 4000;

/// Orders a split under puts, with a lease of 2 s. Returns whether the shard split, and its pause: the time in which no node
/// served, or the longest wait for a put if that is longer.
fn split_with_a_long_lease(slow: &[u32], flush_ms: u64) -> (bool, usize) {
    let (mut group, mut unserved_ms, mut last_put, mut longest_wait) = (Group::new(), 0, 0, 0);
    group.set_lease(2000);
    let flush = Duration::from_millis(flush_ms);
    for &node in slow {
        group.slow_disks.insert(node, flush);
        group.shards[node as usize].set_load(Load::new(Duration::ZERO, flush, 0));
    }
    for ms in 0..40_000 {
        group.tick();
        let leader = group.serving().pop();
        unserved_ms += usize::from(leader.is_none());
        longest_wait = longest_wait.max(ms - last_put);
        // With more puts, a slow replica would count as behind.
        if ms % 10 == 0 && leader.is_some_and(|node| group.set(node, b"key", b"value").is_ok()) {
            last_put = ms;
        }
        if ms == 10_000 {
            assert!(unserved_ms == 0 && longest_wait < HOLD_MS, "slow disks alone must outlast no hold");
            group.order_a_split();
        }
    }
    (!group.shards[0].owns(SLOTS - 1), longest_wait.max(unserved_ms))
}

/// On real nodes, an entry may wait for the write before its own, and each write may flush twice.
#[test]
fn a_shard_with_a_long_lease_splits_beside_a_disk_that_lags_by_two_leases() {
    for flush_ms in [3800, 4400] {
        assert!(split_with_a_long_lease(&[2], flush_ms).0, "with flushes of {flush_ms} ms");
    }
}

#[test]
fn a_split_beside_a_disk_that_lags_by_about_one_long_lease_pauses_for_less_than_a_hold() {
    for flush_ms in [1200, 2400] {
        let (has_split, paused_ms) = split_with_a_long_lease(&[2], flush_ms);
        assert!(has_split && paused_ms < HOLD_MS, "flushes of {flush_ms} ms: {has_split}, {paused_ms} ms");
    }
}

/// A split that would pause its shard for longer may wait for a faster disk.
#[test]
#[should_panic(expected = "known issue: the split pauses the shard for too long")]
fn a_split_beside_a_slow_disk_pauses_for_less_than_a_hold_with_a_long_lease() {
    let pauses = [4400, 5600].map(|flush_ms| split_with_a_long_lease(&[2], flush_ms).1);
    assert!(pauses.iter().all(|&ms| ms < HOLD_MS), "known issue: the split pauses the shard for too long: {pauses:?}");
}

#[test]
#[should_panic(expected = "known issue: the split pauses the shard for too long")]
fn a_split_beside_a_slow_majority_pauses_for_less_than_a_hold_with_a_long_lease() {
    let (_, paused_ms) = split_with_a_long_lease(&[1, 2], 1400);
    assert!(paused_ms < HOLD_MS, "known issue: the split pauses the shard for too long: {paused_ms} ms");
}

#[test]
fn a_split_takes_one_election_although_every_disk_is_slow() {
    for leases in [1, 2] {
        let mut group = ordered_to_split(&[0, 1, 2], leases);
        let term = group.shards[0].replica().term();
        group.put_until_split(15);
        (0..5_000).for_each(|_| group.tick());
        assert_eq!((group.serving(), group.shards[0].replica().term().0), (vec![0], term.0 + 1));
    }
}

#[test]
fn a_split_pauses_no_put_beside_a_disk_that_is_hung_or_nearly_so() {
    for leases in [4, 1000] {
        assert_eq!(ordered_to_split(&[2], leases).put_until_split(15), 0);
    }
}

#[test]
fn no_attempt_to_split_pauses_a_shard_in_vain_although_most_disks_are_slow() {
    for leases in 1..5 {
        let (mut group, mut has_paused) = (ordered_to_split(&[0, 1, 2], leases), false);
        for _ in 0..6_000 {
            group.tick();
            has_paused |= group.serving().is_empty();
            if group.shards[0].owns(SLOTS - 1) {
                _ = group.set(0, b"key", b"value");
            }
        }
        assert!(!has_paused || !group.shards[0].owns(SLOTS - 1), "with flushes of {leases} leases");
    }
}
