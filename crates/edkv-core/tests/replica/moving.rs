//! How fast a move copies, and when a replica may be deleted. These are the cases that the simulator seldom reaches.

use std::time::Duration;

use ed_raft::NodeId;
use edkv_core::replica::Target;

use crate::group::{Group, ids};

#[test]
fn a_move_keeps_to_its_rate() {
    for (rate, waits) in [(None, 1), (Some(2 << 20), 3), (Some(1 << 20), 6)] {
        let mut group = Group { rate, ..Group::new() };
        group.fill(12);
        assert_eq!(group.waits_for_a_move(), Some(waits), "at {rate:?} bytes a second");
    }
}

#[test]
fn a_new_rate_applies_to_a_copy_that_is_under_way() {
    for (before, after, waits) in [(1 << 20, 1 << 30, 1), (4 << 20, 1 << 20, 2)] {
        let mut group = Group { rate: Some(before), ..Group::new() };
        group.fill(12);
        group.set_target(&[0, 1, 3], &[2]);
        group.rate = Some(after);
        assert_eq!(group.waits_for_a_move(), Some(waits), "from {before} to {after} bytes a second");
    }
}

/// At this rate, the pause between two chunks exceeds the transfer's timeout.
#[test]
fn a_move_that_cannot_finish_at_its_rate_goes_faster() {
    let mut group = Group { rate: Some(256 << 10), ..Group::new() };
    group.fill(4);
    assert!(group.waits_for_a_move().is_some());
}

#[test]
fn a_replica_outlasts_its_removal_until_the_move_is_over() {
    let mut group = Group::new();
    group.set_target(&[0, 1, 3], &[2]);
    assert_eq!((group.voters(), group.finished_move(0), group.shards[2].is_gone()), (vec![0, 1, 3], Some(1), false));
    group.set_target(&[0, 1, 3], &[]);
    assert!(group.shards[2].is_gone());
}

#[test]
fn a_move_keeps_both_voters_until_the_meta_group_has_stored_the_floor() {
    let mut group = Group { is_meta_group_down: true, ..Group::new() };
    group.set_target(&[0, 1, 3], &[2]);
    assert_eq!((group.voters(), group.serving()), (vec![0, 1, 2, 3], vec![0]));
    group.is_meta_group_down = false;
    group.wait();
    assert_eq!(group.voters(), [0, 1, 3]);
}

/// Only node 2 has stored its own demotion when node 0 is cut off, so it is the one that can be elected.
#[test]
fn a_leader_that_is_being_demoted_finishes_the_move_or_its_reversal() {
    for (members, leaving) in [([0, 1, 3], [2]), ([0, 1, 2], [3])] {
        let mut group = Group { is_meta_group_down: true, ..Group::new() };
        group.set_target(&[0, 1, 3], &[2]);
        (group.is_meta_group_down, group.cut_off) = (false, [1, 3].into());
        while group.shards[2].replica().membership().leaver().is_none() {
            group.turn(0);
        }
        group.cut_off = [0].into();
        group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(2)));
        while group.shards[2].replica().leading().is_none() {
            assert!(group.serving().iter().all(|&node| node == 0), "another node was elected");
            group.tick();
        }
        group.cut_off.clear();
        group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(members[2])));
        (0..2).for_each(|_| group.set_target(&members, &leaving));
        assert_eq!((group.voters(), group.finished_move(members[2] as usize)), (members.to_vec(), Some(1)));
    }
}

/// The old replica forgets its leader a lease after its removal, and the move may end much later.
#[test]
fn a_replica_knows_that_it_has_moved_away_before_it_forgets_its_leader() {
    let mut group = Group::new();
    group.announce(Target { members: ids(&[0, 1, 3]), leaving: ids(&[2]), revision: 1, ..Target::default() });
    assert!(!group.shards[2].has_moved_away(), "it is still a voter");
    for _ in 0..2_000 {
        group.tick();
        assert!(group.shards[2].replica().leader().is_some() || group.shards[2].has_moved_away());
    }
    assert_eq!((group.shards[2].replica().leader(), group.shards[2].is_unwanted()), (None, false));
}

#[test]
fn a_placement_alone_deletes_nothing() {
    let mut group = Group::new();
    group.shards[2].set_target(Target { members: ids(&[0, 1, 3]), ..Target::default() });
    group.wait();
    assert!(!group.shards[2].is_gone());
}

/// Node 1's membership still includes node 2. If node 2 were emptied, one old disk could win a unanimous election.
#[test]
fn a_replica_is_kept_while_a_voter_has_not_heard_of_its_removal() {
    let mut group = Group::new();
    group.cut_off.insert(1);
    group.set_target(&[0, 1, 3], &[2]);
    group.set_target(&[0, 1, 3], &[]);
    assert_eq!((group.voters(), group.shards[2].is_gone()), (vec![0, 1, 3], false));
    group.cut_off.clear();
    group.wait();
    assert!(group.shards[2].is_gone());
}

/// The followers commit the removal without the leader's disk, on which node 2 is still a voter.
#[test]
fn a_replica_is_kept_until_the_leader_too_has_flushed_its_removal() {
    let mut group = Group::new();
    group.slow_disks.insert(0, std::time::Duration::from_millis(1_000));
    group.announce(Target { members: ids(&[0, 1, 3]), ..Target::default() });
    while !group.shards[2].is_gone() {
        assert!(group.now.time.0 < 20_000_000_000, "the replica is never deleted");
        group.tick();
    }
    let leader = group.shards[0].replica();
    assert_eq!((leader.leading().is_some(), leader.log().unflushed_bytes()), (true, 0));
}

#[test]
fn a_late_gc_ack_does_not_delete_a_replica_that_votes_again() {
    let mut group = Group::new();
    group.held = Some(Vec::new());
    group.set_target(&[0, 1, 3], &[2]);
    group.set_target(&[0, 1, 3], &[]);
    let late = group.held.take().unwrap().pop().unwrap();

    // The leader adds node 2 again, from a target that node 2 has not received.
    group.shards[0].set_target(Target {
        members: ids(&[0, 1, 2]),
        leaving: ids(&[3]),
        revision: 2,
        ..Target::default()
    });
    group.wait();
    group.shards[2].receive(group.now, NodeId(0), late);
    group.wait();
    assert_eq!((group.voters(), group.shards[2].is_gone()), (vec![0, 1, 2], false));
}

/// Node 0 has created the shard again on an empty disk, and now learns the real placement.
#[test]
fn a_second_history_stops_serving_and_is_kept() {
    let (mut real, mut second) = (Group::new(), Group::with_seed(100));
    real.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
    real.set_target(&[1, 2, 3], &[0]);
    second.wait();
    std::mem::swap(&mut real.shards[0], &mut second.shards[0]);
    real.shards[0].set_target(Target { members: ids(&[1, 2, 3]), ..Target::default() });
    assert!(real.shards[0].serving(real.now).is_ok());
    real.shards[0].set_mandate(real.now, crate::recoveries::mandate(0, None, 0), false);
    (0..4).for_each(|node| real.turn(node));
    assert!(real.shards[0].serving(real.now).is_err() && !real.shards[0].is_gone());
}

/// The host pauses every shard while the sum of these bytes is too large, and no flush will be reported for this one.
#[test]
fn a_deleted_replica_has_nothing_to_flush() {
    let mut group = Group::new();
    group.slow_disks.insert(2, std::time::Duration::from_secs(3600));
    group.fill(1);
    assert!(group.shards[2].usage().unflushed > 0);
    group.set_target(&[0, 1, 3], &[2]);
    group.set_target(&[0, 1, 3], &[]);
    assert_eq!((group.shards[2].is_gone(), group.shards[2].usage().unflushed), (true, 0));
}

/// The successor removes the old leader as soon as it can, and then sends it nothing more.
#[test]
fn a_lone_replica_that_stops_just_after_a_move_reports_no_loss() {
    let mut group = Group::new();
    group.set_target(&[0], &[1, 2]);
    assert_eq!(group.voters(), [0]);
    group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(3)));
    group.slow_disks.insert(0, Duration::from_millis(5));
    group.announce(Target { members: ids(&[3]), leaving: ids(&[0]), revision: 2, ..Target::default() });
    group.start(3, None);
    group.shards[3].set_home(NodeId(3));
    for _ in 0..10_000 {
        _ = group.set(0, b"driver", b"here");
        group.tick();
        if group.finished_move(3).is_some() {
            break;
        }
    }
    assert_eq!(group.finished_move(3), Some(2));
    group.shards[0].retire();
    group.wait();
    let status = group.shards[0].stop_status();
    assert!(
        status.has_retired && status.unconfirmed == 0,
        "the old leader never hears that its last put has committed"
    );
}
