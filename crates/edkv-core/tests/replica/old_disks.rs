//! One old disk must not bring back a membership that has been replaced.

use ed_raft::{HistoryId, NodeId, Term};
use edkv_core::recovery::QuorumStatus;
use edkv_core::replica::Target;
use edkv_log::{Batch, Recovered};

use crate::group::{Group, first_log, ids, log_with};
use crate::recoveries::Directory;

impl Group {
    /// Moves the shard from node 2, which is cut off and never hears of it, to node 3. Then moves it from node 1 to
    /// node 4, and commits a put.
    fn move_away_from_two_nodes(&mut self) {
        self.cut_off.insert(2);
        self.set_target(&[0, 1, 3], &[2]);
        self.announce(moving(&[0, 3, 4], &[1]));
        self.start(4, None);
        self.wait();
        self.set_target(&[0, 3, 4], &[]);
        assert!(self.shards[1].is_gone());
        self.set(0, b"trip", b"paid").unwrap();
        self.wait();
    }

    /// What `edkv status` concludes if only these `nodes` reply.
    fn status_from(&self, nodes: &[usize]) -> QuorumStatus {
        let status_of =
            |&node: &usize| (node.to_string(), self.shards[node].status(self.now, |id| Some(id.to_string())));
        let statuses = Vec::from_iter(nodes.iter().map(status_of));
        QuorumStatus::of(&Vec::from_iter(statuses.iter().map(|(name, status)| (name.as_str(), status))))
    }
}

fn moving(members: &[u32], leaving: &[u32]) -> Target {
    Target { members: ids(members), leaving: ids(leaving), revision: 2, rate: None }
}

#[test]
fn a_replica_that_was_deleted_and_started_again_elects_nobody_under_an_old_membership() {
    let back_to_one = moving(&[0, 1, 3], &[4]);
    let back_to_both = moving(&[0, 1, 2], &[3, 4]);
    let back_and_reversed = moving(&[0, 3, 4], &[1]);
    for target in [back_to_one, back_to_both, back_and_reversed] {
        let mut group = Group::new();
        group.move_away_from_two_nodes();
        group.cut_off = [3, 4].into();
        group.announce(target.clone());
        group.start(0, Some(&first_log(HistoryId(0), &[0, 1, 2])));
        group.start(1, None);
        (0..5).for_each(|_| group.wait());
        assert_eq!(group.serving(), [0; 0], "under {target:?}");

        // The old log cannot lead once the others are back, either.
        group.cut_off.clear();
        (0..5).for_each(|_| group.wait());
        let leader = group.serving()[0];
        assert_eq!(group.shards[leader as usize].count(group.now), Ok(1));
    }
}

/// Node 3 is a voter, though the placement still has it joining. With node 1 rebooted, an election needs its vote.
#[test]
fn a_new_voter_that_loses_its_disk_before_the_move_has_ended_still_votes() {
    let mut group = Group::new();
    group.announce(moving(&[0, 1, 3], &[2]));
    group.wait();
    assert_eq!(group.voters(), [0, 1, 3]);
    group.start(3, None);
    group.start(1, Some(&first_log(HistoryId(0), &[0, 1, 2])));
    group.shards[0].on_gossiped_leader(group.now, Term(9), NodeId(1));
    (0..5).for_each(|_| group.wait());
    assert_eq!(group.serving(), [0]);
}

impl Group {
    /// Recovers from node 0. Returns node 0's disk from before the new history had a leader.
    fn recover_and_copy() -> (Self, Recovered) {
        let (mut group, mut directory) = (Self::leaderless(&[0, 1, 2], &[]), Directory::new());
        group.start(0, None);
        group.stored = Some(Batch::new());
        group.recover(&[1, 0, 2], 0, 100, &directory);
        let copy = directory.copy(&mut group);
        (group, copy)
    }
}

/// Node 1 has heard nothing since its seed either.
#[test]
fn a_disk_from_the_start_of_a_recovery_is_elected_neither_alone_nor_by_another_seeded_node() {
    let (mut group, copy) = Group::recover_and_copy();
    group.reconnect(&[0, 2]);
    group.sync_a_put();

    group.start(0, Some(&copy));
    for cut_off in [vec![1, 2], vec![2]] {
        group.cut_off = cut_off.into_iter().collect();
        (0..5).for_each(|_| group.wait());
        assert!(group.shards.iter().all(|shard| shard.replica().leading().is_none()));
    }
    group.cut_off.clear();
    (0..5).for_each(|_| group.wait());
    assert_eq!((group.serving(), group.shards[0].count(group.now)), (vec![0], Ok(2)));
}

/// The history went on, and then lost its other replicas, or a later recovery replaced it.
#[test]
fn a_disk_from_the_start_of_a_recovery_does_not_lead_among_empty_nodes_or_those_of_a_later_recovery() {
    for is_recovered_again in [false, true] {
        let (mut group, copy) = Group::recover_and_copy();
        group.reconnect(&[0, 1, 2]);
        group.sync_a_put();
        if is_recovered_again {
            group.recover(&[1, 0, 2], 100, 200, &Directory::new());
        } else {
            group.start(1, None);
        }
        group.start(0, Some(&copy));
        group.start(2, None);
        let last = group.shards[0].replica().last();
        (0..5).for_each(|_| group.wait());
        assert_eq!(group.shards[0].replica().last(), last, "the old disk has begun a second log of its history");
        assert!(group.status_from(&[0, 1, 2]).is_stuck());
    }
}

#[test]
fn a_recovery_goes_on_after_a_seeded_node_has_rebooted() {
    let (mut group, disk) = Group::recover_and_copy();
    group.start(0, Some(&disk));
    group.reconnect(&[0, 1, 2]);
    assert_eq!(group.serving(), [0]);
}

/// Node 1's old disk brings back a replica that had been deleted. Its node has the latest placement, and so is ready.
#[test]
fn a_replica_that_an_old_disk_brought_back_elects_nobody_with_the_next_old_disk() {
    let mut group = Group::new();
    group.move_away_from_two_nodes();
    group.cut_off = [3, 4].into();
    for node in [1, 0] {
        group.start(node, Some(&first_log(HistoryId(0), &[0, 1, 2])));
    }
    (0..5).for_each(|_| group.wait());
    assert!(group.shards[..3].iter().all(|shard| shard.replica().term() <= Term(1)));
}

/// Only the removed members have any data, and nobody is left who knows that they were removed.
#[test]
fn removed_members_elect_nobody_when_all_the_present_ones_have_lost_their_disks() {
    let mut group = Group::new();
    group.move_away_from_two_nodes();
    for node in [1, 2] {
        group.start(node, Some(&first_log(HistoryId(0), &[0, 1, 2])));
    }
    [0, 3, 4].into_iter().for_each(|node| group.start(node, None));
    group.cut_off.clear();
    (0..5).for_each(|_| group.wait());
    assert_eq!(group.serving(), [0; 0]);

    let names = ["0", "1", "2", "3", "4"];
    let statuses = Vec::from_iter(group.shards.iter().map(|it| it.status(group.now, |id| Some(id.0.to_string()))));
    assert_eq!(QuorumStatus::of(&Vec::from_iter(names.into_iter().zip(&statuses))), QuorumStatus::DisksLost);
}

impl Group {
    /// The shard gets `target`, the `old` nodes get their first disks, and the `lost` ones lose theirs.
    fn lose_disks_under(&mut self, target: Target, old: &[u32], lost: &[u32]) {
        self.cut_off.extend(0..5);
        self.announce(Target { revision: 3, ..target });
        old.iter().for_each(|&node| self.start(node, Some(&first_log(HistoryId(0), &[0, 1, 2]))));
        lost.iter().for_each(|&node| self.start(node, None));
        self.cut_off.clear();
        (0..5).for_each(|_| self.wait());
    }
}

/// The same, while the shard is moving back to both removed members.
#[test]
fn removed_members_that_a_shard_is_moving_back_to_elect_nobody_when_all_the_present_ones_have_lost_their_disks() {
    let mut group = Group::new();
    group.move_away_from_two_nodes();
    group.lose_disks_under(moving(&[0, 1, 2], &[3, 4]), &[1, 2], &[0, 3, 4]);
    assert!(group.serving().is_empty(), "removed members serve an old state");

    let names = ["0", "1", "2", "3", "4"];
    let statuses = Vec::from_iter(group.shards.iter().map(|it| it.status(group.now, |id| Some(id.0.to_string()))));
    assert_eq!(QuorumStatus::of(&Vec::from_iter(names.into_iter().zip(&statuses))), QuorumStatus::DisksLost);
}

/// Node 2 is a member throughout, but has heard nothing since before the first move.
#[test]
fn a_removed_member_that_a_shard_is_moving_back_to_elects_nobody_when_most_present_ones_have_lost_their_disks() {
    let mut group = Group::new();
    group.cut_off.insert(2);
    group.set_target(&[0, 3, 2], &[1]);
    group.set_target(&[0, 3, 2], &[]);
    group.set(0, b"trip", b"paid").unwrap();
    group.wait();
    assert!(group.voters() == [0, 2, 3] && group.shards[0].replica().log().is_all_committed());
    group.lose_disks_under(moving(&[0, 1, 2], &[3]), &[1], &[0, 3]);
    assert!(group.serving().is_empty(), "a removed member serves an old state");
}

/// Moves to nodes 3 and 4 are reversed before their first message. Those nodes are empty, but have lost nothing.
#[test]
fn a_shard_whose_moves_were_reversed_serves_after_a_power_cut_and_one_lost_disk() {
    let mut group = Group::new();
    group.start(4, None);
    group.lose_disks_under(moving(&[0, 1, 2], &[3, 4]), &[1, 2], &[0]);
    assert_eq!(group.serving().len(), 1);
}

/// The placement has not ended the moves. Both removed members lose their disks, and so does one voter. Another reboots.
#[test]
fn an_empty_new_voter_still_votes_when_the_members_that_were_removed_have_lost_their_disks() {
    let mut group = Group { stored: Some(Batch::new()), ..Group::before_the_first_tick(0) };
    group.wait();
    group.start(4, None);
    group.announce(moving(&[0, 3, 4], &[1, 2]));
    (0..2).for_each(|_| group.wait());
    assert_eq!(group.voters(), [0, 3, 4]);
    let disk = log_with(HistoryId(0), &[0, 1, 2], &group.stored.take().unwrap());
    group.start(0, Some(&disk));
    group.lose_disks_under(group.target.clone(), &[], &[1, 2, 3]);
    assert_eq!(group.serving().len(), 1);
}

/// The moves are reversed after the shard has made them, but before the placement says so. Only the floor tells this
/// from moves that were reversed before their first message.
#[test]
fn removed_members_elect_nobody_when_their_moves_are_reversed_late_and_all_the_present_ones_lose_their_disks() {
    let mut group = Group::new();
    group.cut_off.insert(2);
    group.start(4, None);
    group.announce(moving(&[0, 3, 4], &[1, 2]));
    group.wait();
    group.set(0, b"trip", b"paid").unwrap();
    group.wait();
    assert!(group.voters() == [0, 3, 4] && group.shards[0].replica().log().is_all_committed());
    group.lose_disks_under(moving(&[0, 1, 2], &[3, 4]), &[1, 2], &[0, 3, 4]);
    assert!(group.serving().is_empty(), "removed members serve an old state");
}

/// The same with one move, which the shard has made and the placement has not ended. Node 1 is the one that leaves.
#[test]
fn a_removed_member_elects_nobody_when_its_move_is_made_but_not_ended_and_two_disks_are_lost() {
    let mut group = Group::new();
    group.cut_off.insert(2);
    group.announce(moving(&[0, 2, 3], &[1]));
    group.wait();
    group.set(0, b"trip", b"paid").unwrap();
    group.wait();
    assert!(group.voters() == [0, 2, 3] && group.shards[0].replica().log().is_all_committed());
    group.lose_disks_under(group.target.clone(), &[1, 2], &[0, 3]);
    assert!(group.serving().is_empty(), "a removed member serves an old state");
}

/// A recovery of the meta group gives every shard a new revision. `edkv recover` goes on only if the shards still
/// look stuck just afterwards.
#[test]
fn a_shard_whose_logs_all_end_before_the_floor_is_stuck_just_after_a_new_revision() {
    let mut group = Group::new();
    group.move_away_from_two_nodes();
    group.start(1, Some(&first_log(HistoryId(0), &[0, 1, 2])));
    [0, 3, 4].into_iter().for_each(|node| group.start(node, None));
    (0..5).for_each(|_| group.wait());
    assert_eq!(group.status_from(&[0, 1, 3, 4]), QuorumStatus::DisksLost);
    group.announce(Target { revision: 1 << 36, ..moving(&[0, 3, 4], &[]) });
    assert_eq!(group.status_from(&[0, 1, 3, 4]), QuorumStatus::DisksLost);
    assert_eq!(group.status_from(&[0, 1, 3]), QuorumStatus::Waiting(vec!["4".into()]));
}

/// Nodes 1 and 2 get new machines in turn. Node 0 stores the second admission, and hears no more.
#[test]
fn two_replaced_machines_elect_no_replica_that_missed_the_last_admissions_commit() {
    let (mut group, mut old) = (Group::new(), Group::new());
    let mut swap = |group: &mut Group, node: usize| std::mem::swap(&mut group.shards[node], &mut old.shards[node]);
    swap(&mut group, 1);
    group.start(1, None);
    group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
    (0..2).for_each(|_| group.wait());
    swap(&mut group, 2);
    group.start(2, None);
    while group.shards[0].replica().log().is_all_committed() {
        group.tick();
    }
    (0..2).for_each(|_| group.turn(0));
    group.cut_off.insert(0);
    group.wait();
    group.set(1, b"trip", b"paid").unwrap();
    group.wait();
    assert!(group.shards[1].replica().log().is_all_committed());

    (1..3).for_each(|node| swap(&mut group, node));
    group.cut_off.clear();
    (0..5).for_each(|_| group.wait());
    assert!(group.shards.iter_mut().all(|it| it.count(group.now) != Ok(0)), "the synced put is gone");
}

/// Node 1's old machine still takes itself for verified. The shard has left that node, so the node is ready.
#[test]
fn a_replaced_machine_that_returns_after_a_move_elects_nobody_with_the_next_old_disk() {
    for target in [moving(&[0, 3, 4], &[]), moving(&[0, 1, 2], &[3, 4])] {
        let (mut group, mut old) = (Group::new(), Group::new());
        std::mem::swap(&mut group.shards[1], &mut old.shards[1]);
        group.start(1, None);
        group.wait();
        group.move_away_from_two_nodes();

        std::mem::swap(&mut group.shards[1], &mut old.shards[1]);
        group.announce(target.clone());
        assert!(!group.elects_with_another_old_disk(), "under {target:?}");
        group.cut_off.clear();
        (0..5).for_each(|_| group.wait());
        let leader = group.serving()[0];
        assert_eq!(group.shards[leader as usize].count(group.now), Ok(1));
    }
}

impl Group {
    /// Node 1's old disk brings back its deleted replica, and a move names that replica before it is deleted again.
    fn move_back_to_an_old_disk(target: Target) -> Self {
        let mut group = Self::new();
        group.move_away_from_two_nodes();
        group.cut_off.insert(1);
        group.start(1, Some(&first_log(HistoryId(0), &[0, 1, 2])));
        group.wait();
        group.announce(target);
        group
    }

    /// Whether the first membership elects a leader, once node 0 has an old disk too.
    fn elects_with_another_old_disk(&mut self) -> bool {
        self.cut_off = [3, 4].into();
        self.start(0, Some(&first_log(HistoryId(0), &[0, 1, 2])));
        (0..5).for_each(|_| self.wait());
        !self.serving().is_empty()
    }
}

#[test]
fn a_replica_that_an_old_disk_brought_back_elects_nobody_after_a_move_has_named_it_again() {
    let mut group = Group::move_back_to_an_old_disk(moving(&[0, 1, 2], &[3, 4]));
    assert!(!group.elects_with_another_old_disk());
    group.cut_off.clear();
    (0..5).for_each(|_| group.wait());
    let leader = group.serving()[0];
    assert_eq!(group.shards[leader as usize].count(group.now), Ok(1));
}

#[test]
fn a_replica_that_an_old_disk_brought_back_elects_nobody_after_a_move_and_a_restart() {
    let mut group = Group::move_back_to_an_old_disk(moving(&[0, 1, 3], &[4]));
    group.start(1, Some(&first_log(HistoryId(0), &[0, 1, 2])));
    assert!(!group.elects_with_another_old_disk());
}

/// The target lists every voter of the old membership, so node 1 looks like a new voter that has merely rebooted.
#[test]
fn a_replica_that_an_old_disk_brought_back_elects_nobody_after_a_move_to_all_its_old_peers_and_a_restart() {
    let mut group = Group::move_back_to_an_old_disk(moving(&[0, 1, 2], &[3, 4]));
    group.start(1, Some(&first_log(HistoryId(0), &[0, 1, 2])));
    assert!(!group.elects_with_another_old_disk(), "an old membership serves");
}

/// Node 3 has never run. No floor is stored, so no voter can have gone.
#[test]
fn all_the_voters_serve_after_a_power_cut_during_a_move_to_a_node_that_is_down() {
    let mut group = Group::new();
    group.cut_off.insert(3);
    group.announce(moving(&[0, 1, 3], &[2]));
    (0..3).for_each(|node| group.start(node, Some(&first_log(HistoryId(0), &[0, 1, 2]))));
    (0..5).for_each(|_| group.wait());
    let served = group.serving();
    group.cut_off.clear();
    (0..5).for_each(|_| group.wait());
    assert_eq!(group.serving().len(), 1);
    assert!(!served.is_empty(), "the voters wait for the new node");
}

/// Node 3 dies before the move to it has got anywhere. Node 2 then loses its disk, and node 0 reboots.
#[test]
fn a_move_to_a_dead_node_does_not_stop_a_shard_that_loses_a_disk_and_reboots_a_node() {
    let mut group = Group::new();
    group.cut_off.insert(3);
    group.announce(moving(&[0, 1, 3], &[2]));
    group.wait();
    group.start(2, None);
    group.start(0, Some(&first_log(HistoryId(0), &[0, 1, 2])));
    (0..5).for_each(|_| group.wait());
    assert_eq!((group.serving(), group.status_from(&[0, 1, 2])), (vec![0], QuorumStatus::Led));

    group.cut_off.clear();
    (0..5).for_each(|_| group.wait());
    assert_eq!(group.serving(), [0]);
}

/// The best copy that is left is on node 2, which the placement no longer lists. Node 3 stays down.
#[test]
fn a_recovery_from_a_replica_that_has_moved_away_waits_for_no_dead_node() {
    let mut group = Group::leaderless(&[0, 1, 2], &[]);
    group.set_target(&[0, 1, 3], &[]);
    group.recover(&[2, 0, 1], 0, 100, &Directory::new());
    group.reconnect(&[0, 1, 2]);
    (0..5).for_each(|_| group.wait());
    assert_eq!(group.serving(), [0]);
    assert_eq!(group.shards[0].count(group.now), Ok(1));
}
