//! A minority of full disks should do no more harm than a minority of dead nodes.

use std::time::Duration;

use ed_raft::Refusal;
use edkv_core::replica::{Budget, DiskLimits, DiskRoom, Shortage};
use edkv_wire::resp::Writer;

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
fn a_shard_takes_puts_while_one_followers_disk_is_full() {
    assert!(grows_beside_a_full_disk(2), "a full follower stops the shard");
}

#[test]
fn a_shard_takes_puts_while_the_disk_of_its_home_is_full() {
    assert!(grows_beside_a_full_disk(0), "a full leader keeps the lead");
}

const MIB: u64 = 1 << 20;

/// Makes the disk of `node` short with `room`, or else ample, and lets its leader hear of that.
fn set_disk(group: &mut Group, node: usize, room: Option<DiskRoom>) {
    let limits = DiskLimits { is_short: room.is_some(), room: room.unwrap_or_default(), ..DiskLimits::default() };
    group.shards[node].set_disk_limits(limits);
    wait(group);
}

fn with_room(bytes: u64) -> Option<DiskRoom> {
    Some(DiskRoom { is_stuck: false, passing_bytes: bytes, left_bytes: bytes })
}

/// Lets ten leases pass, in which every replica reports its size as a node would.
fn wait(group: &mut Group) {
    for _ in 0..2_000 {
        tick(group);
    }
}

fn tick(group: &mut Group) {
    group.shards.iter_mut().for_each(|shard| shard.set_shortage(Shortage::default()));
    group.tick();
}

/// Whether a command on the leader gets `DISKFULL`.
fn is_refused(group: &mut Group, args: &[&[u8]]) -> bool {
    let (command, mut out) = (edkv_store::lookup(args[0]).unwrap(), Writer::default());
    let leader = group.serving()[0] as usize;
    group.shards[leader].execute(group.now, &mut out, |keys, out| keys.run(command, args, out)).unwrap();
    out.as_bytes().starts_with(b"-DISKFULL")
}

fn delete(group: &mut Group, keys: std::ops::Range<u32>) {
    keys.for_each(|key| assert!(!is_refused(group, &[b"del", &key.to_le_bytes()])));
}

fn counts(group: &Group) -> Vec<usize> {
    group.shards[..3].iter().map(|shard| shard.store().len()).collect()
}

#[test]
fn a_full_follower_is_sent_nothing_until_it_has_room() {
    let mut group = Group::new();
    set_disk(&mut group, 2, with_room(100 * MIB));
    group.fill(3);
    assert_eq!(counts(&group), [3, 3, 0]);
    set_disk(&mut group, 2, None);
    assert_eq!(counts(&group), [3, 3, 3]);
}

#[test]
fn the_lead_leaves_a_full_home_with_no_refusal_and_returns_once_it_has_room() {
    let mut group = Group::new();
    group.shards[0].set_disk_limits(DiskLimits { is_short: true, ..DiskLimits::default() });
    assert_eq!(group.set(0, b"k", b"v"), Err(Refusal::WindowFull));
    wait(&mut group);
    let term = group.shards[0].replica().term();
    (0..5).for_each(|_| wait(&mut group));
    assert!(matches!(group.serving()[..], [1 | 2]) && group.shards[0].replica().term() == term);
    set_disk(&mut group, 0, None);
    assert_eq!(group.serving(), [0]);
}

#[test]
fn puts_are_refused_and_deletes_commit_once_no_quorum_has_room() {
    for (full, dead) in [(&[0, 1, 2][..], None), (&[2, 1], None), (&[2, 0], None), (&[2], Some(1))] {
        let mut group = Group::new();
        group.fill(3);
        let limits = DiskLimits { is_short: true, room: with_room(MIB).unwrap(), ..DiskLimits::default() };
        full.iter().for_each(|&node| group.shards[node].set_disk_limits(limits));
        group.shards.iter_mut().for_each(|shard| shard.set_shortage(Shortage::default()));
        group.cut_off.extend(dead);
        wait(&mut group);
        wait(&mut group);
        assert!(is_refused(&mut group, &[b"set", b"k", b"v"]), "{full:?}");
        delete(&mut group, 0..3);
        wait(&mut group);
        assert_eq!(counts(&group), [0, if dead.is_some() { 3 } else { 0 }, 0], "{full:?}");
    }
}

#[test]
fn a_follower_that_was_left_behind_takes_the_entries_that_a_commit_needs_only_if_they_fit() {
    for (room, is_hung) in [(30 * MIB, false), (30 * MIB, true), (MIB, false), (MIB, true)] {
        let mut group = Group::new();
        set_disk(&mut group, 2, with_room(room));
        group.fill(3);
        if is_hung {
            group.slow_disks.insert(1, Duration::from_secs(3600));
        } else {
            group.cut_off.insert(1);
        }
        delete(&mut group, 0..1);
        wait(&mut group);
        let outcome = (group.shards[0].replica().log().is_all_committed(), group.shards[2].store().len());
        assert_eq!(outcome, if room > MIB { (true, 2) } else { (false, 0) });
    }
}

#[test]
fn a_full_follower_catches_up_after_deletes_without_storing_what_was_deleted() {
    let stuck = DiskRoom { is_stuck: true, passing_bytes: 0, left_bytes: 6 * MIB };
    for room in [with_room(3 * MIB), Some(stuck)] {
        let mut group = Group::new();
        group.fill(3);
        set_disk(&mut group, 2, room);
        group.fill(3);
        delete(&mut group, 0..2);
        let mut is_by_snapshot = false;
        for _ in 0..2_000 {
            tick(&mut group);
            is_by_snapshot |= group.shards[2].state_size().is_receiving;
        }
        assert_eq!(counts(&group), [1, 1, 1]);
        assert!(is_by_snapshot, "the entries were sent");
    }
}

#[test]
fn a_stuck_disk_that_commits_need_takes_no_write_that_logs_more_than_it_frees() {
    let mut group = Group::new();
    group.fill(2);
    set_disk(&mut group, 1, with_room(MIB));
    set_disk(&mut group, 2, with_room(MIB));
    let key = 0u32.to_le_bytes();
    assert!(!is_refused(&mut group, &[b"expire", &key, b"1000"]));
    set_disk(&mut group, 2, with_room(MIB).map(|room| DiskRoom { is_stuck: true, ..room }));
    assert!(is_refused(&mut group, &[b"expire", &key, b"2000"]));
    assert!(is_refused(&mut group, &[b"set", &key, &[0; 1_000_000]]));
    assert!(!is_refused(&mut group, &[b"set", &key, b"small"]));
    delete(&mut group, 0..2);
}

#[test]
fn a_stuck_disk_keeps_its_last_room_for_writes_that_free_far_more_than_they_log() {
    for (left_bytes, is_kept) in [(8 * MIB, false), (MIB, true)] {
        let mut group = Group::new();
        group.fill(2);
        set_disk(&mut group, 1, with_room(MIB));
        set_disk(&mut group, 2, Some(DiskRoom { is_stuck: true, passing_bytes: 0, left_bytes }));
        assert_eq!(is_refused(&mut group, &[b"set", &0u32.to_le_bytes(), &[0; 100_000]]), is_kept);
        delete(&mut group, 0..2);
    }
}

/// Each `HDEL` frees over 20,000 times what it logs, and yet all of them would not fit.
#[test]
fn fields_that_are_deleted_one_by_one_never_use_up_a_stuck_disk() {
    let (mut group, fields) = (Group::new(), Vec::from_iter((0..8).map(|field| [field; 32])));
    for field in &fields {
        assert!(!is_refused(&mut group, &[b"hset", b"hash", field, &[0; MIB as usize]]));
        group.wait();
    }
    set_disk(&mut group, 1, with_room(MIB));
    set_disk(&mut group, 2, Some(DiskRoom { is_stuck: true, passing_bytes: 0, left_bytes: 200 }));
    let taken = fields.iter().filter(|field| !is_refused(&mut group, &[b"hdel", b"hash", *field])).count();
    assert!(taken * 32 < 200, "{taken} fields have left no room to delete the key");
    assert!(!is_refused(&mut group, &[b"del", b"hash"]));
}

#[test]
fn keys_that_are_deleted_one_by_one_leave_a_stuck_disk_room_for_flushall() {
    let (mut group, keys) = (Group::new(), Vec::from_iter((0..8).map(|key| [key; 32])));
    keys.iter().for_each(|key| group.set(0, key, b"").unwrap());
    group.fill(2);
    set_disk(&mut group, 1, with_room(MIB));
    set_disk(&mut group, 2, Some(DiskRoom { is_stuck: true, passing_bytes: 0, left_bytes: 200 }));
    let taken = keys.iter().filter(|key| !is_refused(&mut group, &[b"del", *key])).count();
    assert!(taken * 32 < 200, "deletes of keys use up the last room");
    delete(&mut group, 0..2);
    assert!(!group.shards[0].store().is_empty());
    let clear = group.shards[0].execute(group.now, &mut Writer::default(), |keys, _| keys.clear());
    assert!(clear.is_ok() && group.shards[0].store().is_empty());
}

#[test]
fn small_keys_that_expire_leave_a_stuck_disk_its_last_room() {
    let mut group = Group::new();
    group.fill(1);
    assert!(!is_refused(&mut group, &[b"set", b"small", b"", b"px", b"60000"]));
    set_disk(&mut group, 1, with_room(MIB));
    for (left_bytes, keys) in [(200, 2), (MIB, 1)] {
        set_disk(&mut group, 2, Some(DiskRoom { is_stuck: true, passing_bytes: 0, left_bytes }));
        (0..65_000).for_each(|_| tick(&mut group));
        assert_eq!(group.shards[0].store().len(), keys);
    }
}

#[test]
fn a_replica_that_was_left_behind_can_be_moved() {
    let mut group = Group::new();
    set_disk(&mut group, 2, with_room(0));
    group.fill(3);
    assert!(group.waits_for_a_move().is_some());
    assert_eq!((group.voters(), group.shards[3].store().len()), (vec![0, 1, 3], 3));
}

#[test]
fn only_a_snapshot_that_halves_the_data_may_use_the_room_for_checkpoints() {
    for (deleted, passing_bytes, may_use_it) in [(5, 0, true), (3, 0, false), (3, 6 * MIB, false)] {
        let mut group = Group::new();
        group.fill(8);
        set_disk(&mut group, 2, Some(DiskRoom { is_stuck: true, passing_bytes, left_bytes: 30 * MIB }));
        group.slow_disks.insert(2, Duration::from_millis(100));
        delete(&mut group, 0..deleted);
        let mut has_used_it = false;
        for _ in 0..2_000 {
            tick(&mut group);
            has_used_it |= group.shards[2].state_size().smaller_snapshot.is_some();
        }
        assert_eq!((has_used_it, counts(&group)[2] < 8), (may_use_it, may_use_it || passing_bytes > 0));
    }
}

#[test]
fn a_full_follower_takes_no_snapshot_beside_another_shards() {
    let mut group = Group::new();
    group.fill(3);
    set_disk(&mut group, 2, Some(DiskRoom { is_stuck: true, passing_bytes: 0, left_bytes: 6 * MIB }));
    delete(&mut group, 0..2);
    for (incoming, count) in [(MIB, 3), (0, 1)] {
        group.shards[2].set_budget(Budget { incoming, ..Budget::default() });
        (0..2).for_each(|_| wait(&mut group));
        assert_eq!(counts(&group), [1, 1, count]);
    }
}

/// With node 1 left behind, commits wait for that snapshot.
#[test]
fn a_voter_that_drops_a_snapshot_and_has_room_again_is_soon_sent_another() {
    let mut group = Group::new();
    group.cut_off.insert(2);
    group.fill(8);
    group.shards[0].set_budget(Budget { retained: Some(0), ..Budget::default() });
    group.shards[0].set_budget(Budget::default());
    set_disk(&mut group, 1, with_room(0));
    group.cut_off.clear();
    let has_begun = (0..2_000).any(|_| {
        tick(&mut group);
        group.shards[2].state_size().is_receiving
    });
    assert!(has_begun);
    group.shards[2].abandon_incoming_snapshot();
    // Three leases.
    (0..600).for_each(|_| tick(&mut group));
    assert_eq!(counts(&group), [8; 3]);
}

#[test]
fn a_backlog_reaches_a_nearly_full_follower_no_faster_than_its_window_allows() {
    let mut group = Group::new();
    set_disk(&mut group, 2, with_room(0));
    (0..1_000u32).for_each(|key| group.set(0, &key.to_le_bytes(), &[0; 1 << 10]).unwrap());
    wait(&mut group);
    group.shards[2].set_disk_limits(DiskLimits { window: 4 << 10, ..DiskLimits::default() });
    for _ in 0..2_000 {
        let before = counts(&group)[2];
        tick(&mut group);
        assert!(counts(&group)[2] - before < 10);
    }
    assert_eq!(counts(&group), [1_000; 3]);
}

/// Whether node 1 deletes its replica after a move to node 3, while node 2 is full and has `room`.
fn is_deleted_beside_a_full_voter(room: u64) -> bool {
    let mut group = Group::new();
    set_disk(&mut group, 2, with_room(room));
    group.fill(1);
    group.set_target(&[0, 2, 3], &[1]);
    group.set_target(&[0, 2, 3], &[]);
    wait(&mut group);
    assert_eq!(group.voters(), [0, 2, 3]);
    let before = counts(&group)[2];
    group.set(0, b"k", b"v").unwrap();
    wait(&mut group);
    assert_eq!(counts(&group)[2], before, "the full voter is no longer left behind");
    group.shards[1].is_gone()
}

/// Otherwise two full nodes would each keep the other from deleting the replicas that have moved away.
#[test]
fn a_full_voter_hears_of_a_move_so_that_the_old_replica_is_deleted() {
    assert!(is_deleted_beside_a_full_voter(10 * MIB));
}

#[test]
#[should_panic(expected = "known issue: a full voter keeps an old replica from being deleted")]
fn an_old_replica_is_deleted_although_a_full_voter_cannot_catch_up() {
    assert!(is_deleted_beside_a_full_voter(0), "known issue: a full voter keeps an old replica from being deleted");
}
