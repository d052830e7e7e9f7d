//! Whatever moves and recoveries overlap, no zone holds a quorum of a shard's voters.

use std::collections::BTreeSet;
use std::time::Duration;

use ed_raft::NodeId;
use edkv_core::recovery::QuorumStatus;
use edkv_core::replica::{Target, Zones};

use crate::group::{Group, ids};
use crate::recoveries::Directory;

/// Nodes 0, 3 and 6 are in one zone, and so on.
fn zone_of(node: u32) -> u32 {
    node % 3
}

impl Group {
    fn in_three_zones(self) -> Self {
        Self { zones: Zones::new((0..9).map(|node| (NodeId(node), zone_of(node).to_string())).collect()), ..self }
    }

    /// Sets a target, with its first member as the home, and starts its new nodes.
    fn begin_moves(&mut self, members: &[u32], leaving: &[u32]) {
        let revision = self.target.revision + 1;
        self.announce(Target { members: ids(members), leaving: ids(leaving), revision, ..Target::default() });
        for node in 0..9 {
            if self.shards.get(node as usize).is_none_or(|shard| shard.is_gone()) {
                self.start(node, None);
            }
        }
        self.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(members[0])));
    }

    /// Waits, and checks every membership that a leader serves under. Returns the last one's voters.
    fn watch_zones(&mut self) -> Vec<u32> {
        let mut voters = Vec::new();
        for _ in 0..6_000 {
            self.tick();
            for leader in self.serving() {
                voters = self.shards[leader as usize].replica().membership().voters().map(|it| it.id.0).collect();
                let zones = BTreeSet::from_iter(voters.iter().copied().map(zone_of));
                assert!(zones.len() == 3 && voters.len() <= 4, "node {leader} serves with the voters {voters:?}");
            }
        }
        voters
    }
}

#[test]
fn each_move_swaps_its_voter_without_waiting_for_another_move() {
    let mut group = Group::new().in_three_zones();
    group.cut_off.insert(4);
    group.begin_moves(&[3, 4, 2], &[0, 1]);
    assert_eq!(group.watch_zones(), [1, 2, 3]);
    assert!(group.shards[0].is_ready(group.now), "the old replica still follows");
    group.begin_moves(&[6, 4, 2], &[0, 1, 3]);
    assert_eq!(group.watch_zones(), [1, 2, 6]);
    group.cut_off.clear();
    assert_eq!(group.watch_zones(), [2, 4, 6]);
    assert_eq!(group.finished_move(6), Some(group.target.revision));
}

#[test]
fn three_moves_at_once_take_turns_wherever_the_home_is() {
    for members in [[3, 4, 5], [4, 5, 3], [5, 3, 4]] {
        let mut group = Group::new().in_three_zones();
        group.begin_moves(&members, &[0, 1, 2]);
        assert_eq!((group.watch_zones(), group.serving()), (vec![3, 4, 5], vec![members[0]]));
    }
}

#[test]
fn a_shard_that_was_recovered_without_a_node_keeps_that_nodes_zone_through_a_move() {
    let mut group = Group::leaderless(&[0, 1, 2], &[]).in_three_zones();
    group.recover(&[0, 1], 0, 100, &Directory::new());
    group.reconnect(&[0, 1, 3]);
    group.begin_moves(&[0, 4, 2], &[1]);
    assert_eq!(group.watch_zones(), [0, 2, 4]);
}

#[test]
fn a_recovery_from_a_node_that_the_shard_is_leaving_serves_only_with_three_zones() {
    let mut group = Group::leaderless(&[3, 1, 2], &[0]).in_three_zones();
    group.begin_moves(&[3, 1, 2], &[0]);
    group.recover(&[0, 1, 3], 0, 100, &Directory::new());
    group.cut_off = [2].into();
    assert_eq!(group.watch_zones(), [1, 2, 3]);
}

/// The swap passes through four voters, two of them in the zone of the move.
#[test]
fn a_shard_serves_after_losing_a_zone_just_as_a_move_there_swaps_its_voters() {
    let mut group = Group::new().in_three_zones();
    group.begin_moves(&[0, 4, 2], &[1]);
    while !group.shards[0].replica().membership().is_voter(NodeId(4)) {
        assert!(group.now.time.0 < 20_000_000_000, "the new replica never votes");
        group.tick();
    }
    group.cut_off.extend([1, 4]);
    (0..5).for_each(|_| group.wait());
    assert!(!group.serving().is_empty(), "the shard waits for the lost zone");
}

#[test]
fn the_wrong_clocks_of_one_zone_are_outvoted_throughout_a_move_in_that_zone() {
    for (members, old, new) in [([3, 1, 2], 0, 3), ([0, 4, 2], 1, 4)] {
        let mut group = Group::new().in_three_zones();
        group.skews.extend([old, new].map(|node| (node, -7_200_000)));
        group.wait();
        // The two voters of the zone then overlap for long enough to report their clocks.
        group.slow_disks.extend((0..5).map(|node| (node, Duration::from_millis(80))));
        group.begin_moves(&members, &[old]);
        for _ in 0..10_000 {
            group.tick();
            for leader in group.serving() {
                let time = group.shards[leader as usize].shard_time(group.clocks_of(leader));
                assert!(time.is_none_or(|it| it >= group.now.unix_ms), "node {leader} would set deadlines in the past");
            }
        }
        assert_eq!(group.finished_move(members[0] as usize), Some(group.target.revision));
    }
}

/// `edkv recover` would overwrite a shard that it takes for stuck.
#[test]
fn two_voters_that_share_a_vote_count_as_one_in_the_status_of_a_shard_without_a_leader() {
    let mut group = Group::new().in_three_zones();
    group.begin_moves(&[0, 4, 2], &[1]);
    while !group.shards[0].replica().membership().is_voter(NodeId(4)) {
        assert!(group.now.time.0 < 20_000_000_000, "the new replica never votes");
        group.tick();
    }
    group.cut_off.extend(0..9);
    (0..2).for_each(|_| group.wait());
    let status_of = |group: &Group, nodes: &[usize]| {
        let names = Vec::from_iter(nodes.iter().map(usize::to_string));
        let status = |&node: &usize| group.shards[node].status(group.now, |id| Some(id.0.to_string()));
        let statuses = Vec::from_iter(nodes.iter().map(status));
        QuorumStatus::of(&Vec::from_iter(names.iter().map(String::as_str).zip(&statuses)))
    };
    assert_eq!(status_of(&group, &[0, 2]), QuorumStatus::Electing);
    assert_eq!(status_of(&group, &[0, 1, 4]), QuorumStatus::Electing);
    assert!(status_of(&group, &[0, 1]).is_stuck() && status_of(&group, &[0, 4]).is_stuck());

    [1, 4].into_iter().for_each(|node| group.start(node, None));
    assert_eq!(status_of(&group, &[0, 1, 2, 4]), QuorumStatus::Electing);
    group.start(2, None);
    assert_eq!(status_of(&group, &[0, 1, 2]), QuorumStatus::DisksLost);
}
