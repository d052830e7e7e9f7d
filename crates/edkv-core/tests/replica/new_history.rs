//! What a fence forbids, which of two histories survives, and when a new history may serve.

use ed_raft::{HistoryId, NodeId, Refusal, Replica, Term};
use edkv_core::recovery::QuorumStatus;
use edkv_core::replica::{Budget, DurabilityQuery, PeerMessage, StepError, Target, Wait};
use edkv_log::{Batch, Recovered};
use edkv_wire::resp::Writer;

use crate::group::{Group, ids, log_with};

impl Group {
    /// Every node is partitioned, so no replica knows a leader.
    pub(crate) fn leaderless(members: &[u32], leaving: &[u32]) -> Self {
        let mut group = Self::new();
        group.set(0, b"old", b"synced").unwrap();
        group.wait();
        group.cut_off.extend(0..4);
        group.set_target(members, leaving);
        group.wait();
        group
    }

    pub(crate) fn fence(&mut self, nodes: &[u32], generation: u64) {
        for &node in nodes {
            let (now, history) = (self.now, HistoryId(generation));
            let fence = |group: &mut Self| group.shards[node as usize].fence(now, Term(generation), history);
            assert_eq!(fence(self), Err(StepError::Busy), "the fence is not on disk yet");
            self.turn(node);
            assert_eq!(fence(self), Ok(()));
        }
    }

    fn lift(&mut self, nodes: &[u32], generation: u64) {
        nodes.iter().for_each(|&node| _ = self.shards[node as usize].lift_fence(self.now, Term(generation)));
    }

    /// Reconnects `nodes`, and waits. Returns the nodes that were superseded and then reset.
    pub(crate) fn reconnect(&mut self, nodes: &[u32]) -> Vec<usize> {
        self.cut_off.retain(|node| !nodes.contains(node));
        self.wait();
        let superseded: Vec<usize> = (0..self.shards.len()).filter(|&node| self.shards[node].is_superseded()).collect();
        superseded.iter().for_each(|&node| self.shards[node].reset_to_empty(self.now));
        self.wait();
        superseded
    }

    fn served_history(&self) -> Option<u64> {
        self.shards.iter().find_map(|shard| shard.serving(self.now).ok()).map(|receipt| receipt.history)
    }
}

#[test]
fn a_replica_that_knows_of_a_leader_or_a_later_generation_refuses_a_fence() {
    let mut group = Group::new();
    for shard in &mut group.shards[..3] {
        assert_eq!(shard.fence(group.now, Term(100), HistoryId(1)), Err(StepError::HasLeader));
    }
    let mut group = Group::leaderless(&[0, 1, 2], &[]);
    group.fence(&[0], 100);
    group.lift(&[1], 100);
    for shard in &mut group.shards[..2] {
        assert_eq!(shard.fence(group.now, Term(100), HistoryId(1)), Err(StepError::Outdated));
    }
    group.fence(&[0], 101);
    assert_eq!(group.shards[0].force_new_history(group.now, Term(100)), Err(StepError::Outdated));
}

#[test]
fn a_fenced_majority_keeps_the_old_history_down_until_the_fences_are_lifted() {
    let mut group = Group::leaderless(&[0, 1, 2], &[]);
    let old = group.shards[0].export().unwrap().as_of.history;
    group.fence(&[0, 1], 100);
    group.reconnect(&[0, 1, 2]);
    assert_eq!(group.served_history(), None);
    group.lift(&[0, 1], 100);
    group.wait();
    assert_eq!(group.served_history(), Some(old));
}

#[test]
fn a_cancelled_recovery_gathers_nobody_and_gives_way_to_the_old_history() {
    let mut group = Group::leaderless(&[0, 1, 3], &[]);
    group.fence(&[0, 3], 100);
    group.shards[0].force_new_history(group.now, Term(100)).unwrap();
    group.lift(&[3], 100);
    group.reconnect(&[0, 3]);
    assert_eq!(group.served_history(), None);

    group.set_target(&[0, 1, 2], &[]);
    assert_eq!(group.reconnect(&[1, 2]), [0]);
    assert!(group.served_history().is_some_and(|history| history != 100));
}

impl Group {
    /// Node 1 begins a history, and is cut off. Returns node 0's disk, which has the fence.
    fn begin_a_history_and_copy() -> (Self, Recovered) {
        let mut group = Self { stored: Some(Batch::new()), ..Self::before_the_first_tick(0) };
        group.wait();
        group.cut_off.extend(0..3);
        group.set_target(&[0, 1, 2], &[]);
        group.fence(&[0, 1, 2], 100);
        group.shards[1].force_new_history(group.now, Term(100)).unwrap();
        group.wait();
        let copy = log_with(HistoryId(0), &[0, 1, 2], &group.stored.take().unwrap());
        (group, copy)
    }
}

#[test]
fn a_fence_on_an_old_disk_does_not_bring_back_a_cancelled_recovery() {
    let (mut group, copy) = Group::begin_a_history_and_copy();
    group.lift(&[0, 2], 100);
    group.reconnect(&[0, 2]);
    group.set(0, b"trip", b"paid").unwrap();
    group.wait();

    group.start(0, Some(&copy));
    (0..3).for_each(|_| _ = group.reconnect(&[1]));
    assert_ne!(group.served_history(), Some(100));
    assert_eq!(group.shards[2].store().len(), 1, "the synced put was set aside");
}

/// The old history has had no leader since, so only node 2's fence shows the cancellation. A later fence may replace it.
#[test]
fn a_fence_on_an_old_disk_does_not_bring_back_a_cancelled_recovery_before_the_next_election() {
    for is_fenced_again in [false, true] {
        let (mut group, copy) = Group::begin_a_history_and_copy();
        group.lift(&[0, 2], 100);
        group.wait();
        if is_fenced_again {
            group.fence(&[2], 200);
        }
        group.start(0, Some(&copy));
        (0..3).for_each(|_| _ = group.reconnect(&[0, 1, 2]));
        assert_ne!(group.served_history(), Some(100), "the cancelled history serves");
    }
}

/// Only node 2 can say that the shard went on, and it says so from a third history.
#[test]
fn a_fence_on_an_old_disk_does_not_bring_back_a_recovery_that_a_later_one_replaced() {
    let (mut group, copy) = Group::begin_a_history_and_copy();
    group.fence(&[0, 2], 200);
    group.shards[0].force_new_history(group.now, Term(200)).unwrap();
    group.reconnect(&[0, 2]);
    assert_eq!(group.served_history(), Some(200));
    group.set(0, b"trip", b"paid").unwrap();
    group.wait();

    group.start(0, Some(&copy));
    (0..3).for_each(|_| _ = group.reconnect(&[1]));
    assert_ne!(group.served_history(), Some(100));
    assert_eq!(group.shards[2].store().len(), 1, "the synced put was set aside");
}

/// Node 0's machine was replaced while it was fenced. It comes back with its freshness marker, and so is verified.
#[test]
fn a_fence_on_a_machine_that_returns_without_a_reboot_does_not_bring_back_its_recovery() {
    for is_cancelled in [false, true] {
        let (mut group, disk) = Group::begin_a_history_and_copy();
        if is_cancelled {
            group.lift(&[0, 2], 100);
        } else {
            group.start(0, None);
            group.wait();
            group.fence(&[0, 2], 200);
            group.shards[2].force_new_history(group.now, Term(200)).unwrap();
        }
        group.reconnect(&[0, 2]);
        group.set(group.serving()[0], b"trip", b"paid").unwrap();
        group.wait();

        group.start_without_a_reboot(0, &disk);
        assert!(group.shards[0].replica().is_verified());
        (0..3).for_each(|_| _ = group.reconnect(&[1]));
        assert_ne!(group.served_history(), Some(100));
        assert_eq!(group.shards[2].store().len(), 1, "the synced put was set aside");
    }
}

/// Node 0's first machine was only cut off, so its process never starts again. To it, the recovery is still pending.
#[test]
#[should_panic(expected = "known issue: the abandoned recovery serves")]
fn a_fence_on_a_replaced_machine_that_never_stopped_does_not_bring_back_its_recovery() {
    let ((mut group, _), mut aside) = (Group::begin_a_history_and_copy(), Group::new());
    std::mem::swap(&mut group.shards[0], &mut aside.shards[0]);
    group.start(0, None);
    group.wait();
    group.fence(&[0, 2], 200);
    group.shards[2].force_new_history(group.now, Term(200)).unwrap();
    group.reconnect(&[0, 2]);
    group.set(group.serving()[0], b"trip", b"paid").unwrap();
    group.wait();

    std::mem::swap(&mut group.shards[0], &mut aside.shards[0]);
    (0..3).for_each(|_| _ = group.reconnect(&[1]));
    assert_ne!(group.served_history(), Some(100), "known issue: the abandoned recovery serves");
}

#[test]
fn a_replica_that_reboots_behind_its_fence_joins_once_every_node_has_answered() {
    let (mut group, disk) = Group::begin_a_history_and_copy();
    group.start(0, Some(&disk));
    assert_eq!(group.reconnect(&[0, 1]), [0; 0]);
    group.start(2, None);
    assert_eq!(group.reconnect(&[2]), [0]);
    assert_eq!(group.served_history(), Some(100));
}

/// The second recovery reaches no node that knows of the first, so its history has the earlier terms.
#[test]
fn an_old_fence_does_not_bring_back_a_recovery_that_one_of_an_earlier_generation_replaced() {
    for has_keys in [false, true] {
        let mut group = Group { stored: Some(Batch::new()), ..Group::before_the_first_tick(0) };
        group.wait();
        group.cut_off.extend(0..3);
        group.set_target(&[0, 1, 2], &[]);
        if !has_keys {
            group.start(0, None);
            group.stored = Some(Batch::new());
            group.wait();
        }
        group.fence(&[0, 1], 100);
        group.shards[1].force_new_history(group.now, Term(100)).unwrap();
        group.wait();
        let voters: &[u32] = if has_keys { &[0, 1, 2] } else { &[] };
        let copy = log_with(HistoryId(0), voters, &group.stored.take().unwrap());

        group.start(0, None);
        group.wait();
        group.fence(&[0, 2], 50);
        group.shards[2].force_new_history(group.now, Term(50)).unwrap();
        group.reconnect(&[0, 2]);
        group.set(group.serving()[0], b"trip", b"paid").unwrap();
        group.wait();

        group.start(0, Some(&copy));
        (0..3).for_each(|_| _ = group.reconnect(&[1]));
        assert_ne!(group.served_history(), Some(100));
        assert_eq!(group.shards[2].store().len(), 1, "the synced put was set aside");
        assert!(group.shards[0].status(group.now, |_| None).suspects_data_loss);
    }
}

/// Node 0 was the source of a first attempt, so its own history has no put to lose. It still makes a majority.
#[test]
fn a_fence_on_the_source_of_a_failed_recovery_does_not_bring_back_the_next_one() {
    let mut group = Group { stored: Some(Batch::new()), ..Group::before_the_first_tick(0) };
    group.wait();
    group.cut_off.extend(0..3);
    group.set_target(&[0, 1, 2], &[]);
    for (source, generation) in [(0, 50), (1, 100)] {
        group.fence(&[0, 1], generation);
        group.shards[source].force_new_history(group.now, Term(generation)).unwrap();
        group.wait();
    }
    let copy = log_with(HistoryId(0), &[0, 1, 2], &group.stored.take().unwrap());
    group.fence(&[0, 2], 200);
    group.shards[2].force_new_history(group.now, Term(200)).unwrap();
    group.reconnect(&[0, 2]);
    group.set(group.serving()[0], b"trip", b"paid").unwrap();
    group.wait();

    group.start(0, Some(&copy));
    (0..3).for_each(|_| _ = group.reconnect(&[1]));
    assert_ne!(group.served_history(), Some(100));
    assert_eq!(group.shards[2].store().len(), 1, "the synced put was set aside");
}

/// A history that has not served yet still holds the synced puts of its source.
#[test]
fn an_old_fence_does_not_bring_back_its_recovery_while_a_later_one_is_pending() {
    let (mut group, copy) = Group::begin_a_history_and_copy();
    group.fence(&[0, 2], 200);
    group.shards[2].force_new_history(group.now, Term(200)).unwrap();
    group.reconnect(&[0, 2]);
    group.set(group.serving()[0], b"trip", b"paid").unwrap();
    group.wait();
    group.cut_off.extend(0..3);
    group.wait();
    group.fence(&[2], 300);
    group.shards[2].force_new_history(group.now, Term(300)).unwrap();
    group.wait();

    group.start(0, Some(&copy));
    (0..3).for_each(|_| _ = group.reconnect(&[0, 1, 2]));
    assert_ne!(group.served_history(), Some(100));
    assert_eq!(group.shards[2].store().len(), 1, "the synced put was set aside");
}

impl Group {
    /// Node 1 begins history 100, and is cut off as soon as node 0 `has_joined`. After `before_copy`, node 0's disk is
    /// copied, and lost. Nodes 0 and 2 then recover in `generation`, and sync a put.
    fn replace_a_failed_recovery(
        has_joined: fn(&Replica) -> bool,
        before_copy: fn(&mut Self),
        generation: u64,
    ) -> (Self, Recovered) {
        let mut group = Self::leaderless(&[0, 1, 2], &[]);
        group.start(0, None);
        group.stored = Some(Batch::new());
        group.wait();
        group.fence(&[0, 1], 100);
        group.shards[1].force_new_history(group.now, Term(100)).unwrap();
        group.cut_off = [2].into();
        let has_joined = (0..5000).any(|_| {
            group.tick();
            has_joined(group.shards[0].replica())
        });
        assert!(has_joined);
        group.cut_off.extend(0..3);
        before_copy(&mut group);
        group.wait();
        let copy = log_with(HistoryId(0), &[], &group.stored.take().unwrap());

        group.start(0, None);
        group.wait();
        group.fence(&[0, 2], generation);
        group.shards[2].force_new_history(group.now, Term(generation)).unwrap();
        group.reconnect(&[0, 2]);
        group.set(group.serving()[0], b"trip", b"paid").unwrap();
        group.wait();
        (group, copy)
    }

    /// Node 0 starts on `copy`, and node 1 returns. The synced put must stay, and the status must ask for an operator.
    fn return_to_the_failed_recovery(mut self, copy: &Recovered) {
        self.start(0, Some(copy));
        assert_eq!(self.shards[0].replica().committed_meta().history(), Some(HistoryId(100)));
        (0..3).for_each(|_| _ = self.reconnect(&[0, 1, 2]));
        assert_ne!(self.served_history(), Some(100), "the failed recovery serves");
        assert_eq!(self.shards[2].store().len(), 2, "the synced put was set aside");
        assert!(self.quorum_status().is_stuck());
    }

    fn quorum_status(&self) -> QuorumStatus {
        let status_of = |node: usize| self.shards[node].status(self.now, |id| Some(id.0.to_string()));
        let statuses = [0, 1, 2].map(|node| (node.to_string(), status_of(node)));
        QuorumStatus::of(&statuses.each_ref().map(|(id, status)| (id.as_str(), status)))
    }
}

fn has_history(replica: &Replica) -> bool {
    replica.committed_meta().history().is_some()
}

fn has_three_voters(replica: &Replica) -> bool {
    replica.membership().voters().count() == 3
}

#[test]
fn the_old_disk_of_a_failed_recoverys_learner_does_not_bring_it_back() {
    let (group, copy) = Group::replace_a_failed_recovery(has_history, |_| {}, 200);
    group.return_to_the_failed_recovery(&copy);
}

/// A cancellation can reach a replica just after it has joined.
#[test]
fn the_old_disk_of_a_learner_whose_fence_was_lifted_does_not_bring_back_its_recovery() {
    let (group, copy) = Group::replace_a_failed_recovery(has_history, |group| group.lift(&[0], 100), 200);
    group.return_to_the_failed_recovery(&copy);
}

#[test]
fn the_old_disk_of_a_failed_recoverys_voter_does_not_outrank_a_recovery_of_an_earlier_generation() {
    let (group, copy) = Group::replace_a_failed_recovery(|it| it.membership().is_voter(it.id()), |_| {}, 50);
    group.return_to_the_failed_recovery(&copy);
}

#[test]
fn a_recovered_history_does_not_yield_to_a_later_generation_that_has_no_leader() {
    let (group, copy) = Group::replace_a_failed_recovery(has_three_voters, |_| {}, 50);
    group.return_to_the_failed_recovery(&copy);
}

/// Node 2 has the synced put, whether it is only fenced for the next recovery, or has begun it.
#[test]
fn a_pending_recovery_does_not_yield_to_a_failed_one_that_has_no_leader() {
    for has_begun in [false, true] {
        let (mut group, copy) = Group::replace_a_failed_recovery(has_three_voters, |_| {}, 50);
        group.cut_off.extend(0..3);
        group.wait();
        group.fence(&[0, 2], 70);
        if has_begun {
            group.shards[2].force_new_history(group.now, Term(70)).unwrap();
        }
        group.wait();
        group.return_to_the_failed_recovery(&copy);
    }
}

/// With five replicas, the other two voters can elect a leader without the old disk, and then fill it.
#[test]
fn the_old_disk_of_one_of_three_voters_does_not_bring_back_a_failed_recovery_of_five_replicas() {
    for (source, voters_in_copy) in [(1, 3), (0, 1)] {
        let mut group = Group::new();
        group.start(4, None);
        group.set_target(&[0, 1, 2, 3, 4], &[]);
        (0..3).for_each(|_| group.wait());
        group.cut_off.extend(0..5);
        (0..3).for_each(|node| group.start(node, None));
        group.stored = Some(Batch::new());
        group.wait();
        group.fence(&[0, 1, 2], 100);
        group.shards[source].force_new_history(group.now, Term(100)).unwrap();
        group.wait();
        group.cut_off = [3, 4].into();
        let mut stored = group.stored.take_if(|_| voters_in_copy == 1);
        assert!((0..5000).any(|_| {
            group.tick();
            group.shards[..3].iter().all(|shard| has_three_voters(shard.replica()))
        }));
        group.cut_off.extend(0..5);
        group.wait();
        let copy = log_with(HistoryId(0), &[], &stored.take().or(group.stored.take()).unwrap());

        group.start(0, None);
        group.wait();
        group.fence(&[0, 3, 4], 200);
        group.shards[3].force_new_history(group.now, Term(200)).unwrap();
        group.reconnect(&[0, 3, 4]);
        group.set(group.serving()[0], b"trip", b"paid").unwrap();
        group.wait();

        group.start(0, Some(&copy));
        assert_eq!(group.shards[0].replica().membership().voters().count(), voters_in_copy);
        (0..3).for_each(|_| _ = group.reconnect(&[1, 2]));
        assert_ne!(group.served_history(), Some(100), "the failed recovery serves");
        assert_eq!(group.shards[3].store().len(), 1, "the synced put was set aside");
    }
}

/// Node 1 has a fourth voter that reached nobody, so its campaigns pass for those of a history that can no longer be
/// cancelled. Node 0's copy is from after it had joined, or from before.
#[test]
fn one_members_uncommitted_fourth_voter_does_not_end_an_old_disks_doubt() {
    for has_joined in [true, false] {
        let mut group = Group::new();
        group.start(4, None);
        group.set_target(&[0, 1, 2, 3, 4], &[]);
        (0..3).for_each(|_| group.wait());
        group.cut_off.extend(0..5);
        (1..3).for_each(|node| group.start(node, None));
        group.start(0, Some(&log_with(HistoryId(0), &[0, 1, 2], &Batch::new())));
        group.stored = Some(Batch::new());
        group.wait();
        group.fence(&[0, 1, 2], 100);
        let mut stored = group.stored.take_if(|_| !has_joined);
        group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
        group.shards[1].force_new_history(group.now, Term(100)).unwrap();
        assert!((0..5000).any(|_| {
            group.undelivered = Some(Vec::new());
            group.tick();
            group.shards[0].reset_to_empty(group.now);
            let has_four_voters = !group.shards[1].is_recovering();
            let sent = group.undelivered.take().unwrap().into_iter();
            for (from, to, message) in sent.filter(|(from, to, _)| from.0 < 3 && to.0 < 3 && !has_four_voters) {
                group.shards[to.0 as usize].receive(group.now, from, message);
            }
            has_four_voters
        }));
        group.wait();
        assert!(group.shards[2].is_recovering() && !group.shards[1].is_recovering());
        group.reconnect_until_elected(&[0, 2]);
        let copy = log_with(HistoryId(0), &[0, 1, 2], &stored.take().or(group.stored.take()).unwrap());

        group.start(0, None);
        group.wait();
        group.fence(&[0, 3, 4], 200);
        group.shards[3].force_new_history(group.now, Term(200)).unwrap();
        group.reconnect(&[0, 3, 4]);
        group.set(group.serving()[0], b"trip", b"paid").unwrap();
        group.wait();

        group.start(0, Some(&copy));
        group.reconnect(&[1]);
        (0..3).for_each(|_| _ = group.reconnect(&[2]));
        assert_ne!(group.served_history(), Some(100), "the failed recovery serves");
        assert_eq!(group.shards[3].store().len(), 1, "the synced put was set aside");
    }
}

impl Group {
    /// Lets `nodes` elect a leader that commits its first entry, and cuts them off again.
    fn reconnect_until_elected(&mut self, nodes: &[u32]) {
        let term = self.shards[nodes[0] as usize].replica().term();
        self.cut_off.retain(|node| !nodes.contains(node));
        assert!((0..5000).any(|_| {
            self.tick();
            nodes.iter().all(|&node| self.shards[node as usize].replica().committed_meta().epoch() > term)
        }));
        self.cut_off.extend(nodes);
        self.wait();
    }
}

/// Node 0's disk has its own promotion, which may never commit. It has no fence, or one that it must doubt.
#[test]
fn an_uncommitted_voter_does_not_let_an_old_disk_follow_a_recovery_that_can_be_cancelled() {
    for is_lifted in [true, false] {
        let mut group = Group::leaderless(&[0, 1, 2], &[]);
        group.start(0, None);
        group.stored = Some(Batch::new());
        group.wait();
        group.fence(&[0, 1], 100);
        group.shards[1].force_new_history(group.now, Term(100)).unwrap();
        group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
        let mut last_append = None;
        assert!((0..5000).any(|_| {
            group.undelivered = Some(Vec::new());
            group.tick();
            let sent = group.undelivered.take().unwrap().into_iter();
            for (from, to, message) in sent.filter(|(from, to, _)| from.0 < 2 && to.0 < 2) {
                if to.0 == 0 && matches!(message, PeerMessage::UnderReplicated(..)) {
                    last_append = Some(message.clone());
                }
                group.shards[to.0 as usize].receive(group.now, from, message);
            }
            group.shards[0].replica().membership().is_voter(NodeId(0))
        }));
        if is_lifted {
            group.lift(&[0], 100);
        }
        group.wait();
        let copy = log_with(HistoryId(0), &[], &group.stored.take().unwrap());

        group.start(0, Some(&copy));
        assert!(has_history(group.shards[0].replica()) && !group.shards[0].is_recovering());
        group.shards[0].receive(group.now, NodeId(1), last_append.unwrap());
        assert_eq!(group.shards[0].replica().leader(), None, "lifted: {is_lifted}");
    }
}

/// Node 0 began a recovery that failed, and returns with a placement that has none of the later history's nodes.
#[test]
fn a_recovery_that_serves_nobody_lets_no_other_history_be_set_aside() {
    let mut failed = Group::leaderless(&[0, 1, 2], &[]);
    failed.start(4, None);
    failed.set_target(&[0, 3, 4], &[]);
    failed.fence(&[0], 100);
    failed.shards[0].force_new_history(failed.now, Term(100)).unwrap();
    let mut group = Group::leaderless(&[0, 1, 2], &[]);
    group.fence(&[1, 2], 50);
    group.shards[1].force_new_history(group.now, Term(50)).unwrap();
    group.reconnect(&[1, 2]);
    group.set(group.serving()[0], b"trip", b"paid").unwrap();
    while failed.now.time < group.now.time {
        failed.tick();
    }

    std::mem::swap(&mut group.shards[0], &mut failed.shards[0]);
    group.start(4, None);
    group.announce(Target { members: ids(&[0, 3, 4]), revision: 2, ..Target::default() });
    assert_eq!(group.reconnect(&[0]), [0; 0], "the synced put was set aside");
    assert_eq!(group.served_history(), Some(50));
}

/// Node 1 was paused through the second recovery, and answers a query before it notices that its leader has gone.
#[test]
fn a_recovered_history_does_not_yield_to_the_leader_that_a_paused_follower_remembers() {
    let mut group = Group { stored: Some(Batch::new()), ..Group::before_the_first_tick(0) };
    group.wait();
    group.cut_off.extend(0..3);
    group.set_target(&[0, 1, 2], &[]);
    group.fence(&[0, 1, 2], 100);
    group.shards[0].force_new_history(group.now, Term(100)).unwrap();
    group.reconnect(&[0, 1, 2]);
    assert_eq!((group.serving(), group.served_history()), (vec![0], Some(100)));
    let copy = log_with(HistoryId(0), &[0, 1, 2], &group.stored.take().unwrap());
    let paused = std::mem::replace(&mut group.shards[1], Group::new().shards.remove(3));

    group.cut_off.extend(0..3);
    group.wait();
    group.fence(&[0, 2], 200);
    group.shards[2].force_new_history(group.now, Term(200)).unwrap();
    group.reconnect(&[0, 2]);
    group.set(group.serving()[0], b"trip", b"paid").unwrap();
    group.wait();

    group.start(0, Some(&copy));
    group.wait();
    group.shards[1] = paused;
    group.shards[1].receive(group.now, NodeId(2), PeerMessage::HistoryQuery(Some(HistoryId(200))));
    (0..3).for_each(|_| _ = group.reconnect(&[1]));
    assert_eq!(group.shards[2].store().len(), 1, "the synced put was set aside");
    assert_ne!(group.served_history(), Some(100));
}

/// Node 1 led the first recovery's history. Its clock stood still through the second, so it believes in its lease.
#[test]
fn a_recovered_history_does_not_yield_to_a_leader_whose_clock_had_stopped() {
    let mut group = Group { stored: Some(Batch::new()), ..Group::before_the_first_tick(0) };
    group.wait();
    group.cut_off.extend(0..3);
    group.set_target(&[0, 1, 2], &[]);
    group.fence(&[0, 1, 2], 100);
    group.shards[1].force_new_history(group.now, Term(100)).unwrap();
    group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
    group.reconnect(&[0, 1, 2]);
    assert_eq!((group.serving(), group.served_history()), (vec![1], Some(100)));
    let copy = log_with(HistoryId(0), &[0, 1, 2], &group.stored.take().unwrap());
    let (paused, stopped_at) = (std::mem::replace(&mut group.shards[1], Group::new().shards.remove(3)), group.now);

    group.cut_off.extend(0..3);
    group.wait();
    group.fence(&[0, 2], 200);
    group.shards[2].force_new_history(group.now, Term(200)).unwrap();
    group.reconnect(&[0, 2]);
    group.set(group.serving()[0], b"trip", b"paid").unwrap();
    group.wait();

    group.start(0, Some(&copy));
    (0..3).for_each(|_| group.wait());
    assert_eq!(group.shards[2].replica().leader(), None);
    let now = std::mem::replace(&mut group.now, stopped_at);
    (group.shards[1], group.undelivered) = (paused, Some(Vec::new()));
    for _ in 0..2 {
        group.shards[1].receive(stopped_at, NodeId(2), PeerMessage::HistoryQuery(Some(HistoryId(200))));
        group.turn(1);
    }
    let answers = group.undelivered.take().unwrap().into_iter();
    let answers = Vec::from_iter(answers.filter(|(_, _, message)| matches!(message, PeerMessage::HistoryInfo(_))));
    assert_eq!(answers.len(), 2);
    answers.into_iter().for_each(|(from, _, answer)| group.shards[2].receive(now, from, answer));
    assert!(!group.shards[2].is_superseded(), "the synced put was set aside");
}

/// Node 2 holds an earlier recovery that failed, and so objects to any doubted fence.
#[test]
fn a_source_that_restarted_behind_its_fence_finishes_the_history_that_it_is_then_told_to_begin() {
    let mut group = Group { stored: Some(Batch::new()), ..Group::before_the_first_tick(0) };
    group.wait();
    group.cut_off.extend(0..3);
    group.set_target(&[0, 1, 2], &[]);
    group.fence(&[2], 50);
    group.shards[2].force_new_history(group.now, Term(50)).unwrap();
    group.fence(&[0, 1], 100);
    let disk = log_with(HistoryId(0), &[0, 1, 2], &group.stored.take().unwrap());
    group.start_without_a_reboot(0, &disk);
    group.shards[0].force_new_history(group.now, Term(100)).unwrap();
    (0..3).for_each(|_| _ = group.reconnect(&[0, 1, 2]));
    assert_eq!(group.served_history(), Some(100));
}

/// Node 1 cannot tell this from an old disk that brings back a failed recovery against it.
#[test]
#[should_panic(expected = "known issue: the shard waits for an operator")]
fn a_shard_serves_after_a_power_cut_although_one_node_returns_from_a_failed_recovery() {
    let mut group = Group::leaderless(&[0, 1, 2], &[]);
    group.start(0, None);
    group.stored = Some(Batch::new());
    group.wait();
    group.fence(&[1], 50);
    group.shards[1].force_new_history(group.now, Term(50)).unwrap();
    group.fence(&[0, 2], 100);
    group.shards[2].force_new_history(group.now, Term(100)).unwrap();
    group.reconnect(&[0, 2]);
    assert_eq!(group.served_history(), Some(100));

    let disk = log_with(HistoryId(0), &[], &group.stored.take().unwrap());
    group.start(0, Some(&disk));
    group.wait();
    (0..3).for_each(|_| _ = group.reconnect(&[1]));
    assert_eq!(group.served_history(), Some(100), "known issue: the shard waits for an operator");
}

/// Node 0's old disk is the only voter that it knows of. The history went on, and then lost its other replicas.
#[test]
fn the_old_disk_of_a_recoverys_source_does_not_lead_among_empty_nodes_that_have_no_fence() {
    let mut group = Group { stored: Some(Batch::new()), ..Group::before_the_first_tick(0) };
    group.wait();
    group.cut_off.extend(0..3);
    group.set_target(&[0, 1, 2], &[]);
    group.fence(&[0, 1, 2], 100);
    group.shards[0].force_new_history(group.now, Term(100)).unwrap();
    group.wait();
    let copy = log_with(HistoryId(0), &[0, 1, 2], &group.stored.take().unwrap());
    group.reconnect(&[0, 1, 2]);
    group.set(group.serving()[0], b"trip", b"paid").unwrap();
    group.wait();

    [1, 2].into_iter().for_each(|node| group.start(node, None));
    group.start(0, Some(&copy));
    let last = group.shards[0].replica().last();
    (0..3).for_each(|_| group.wait());
    assert_eq!(group.shards[0].replica().last(), last, "the old disk has begun a second log of its history");
    assert!(group.quorum_status().is_stuck());
}

/// An empty replica has no keys to give up, but it still makes a majority with the node that began the history.
#[test]
fn a_fence_on_an_old_empty_disk_does_not_bring_back_a_recovery_that_a_later_one_replaced() {
    let mut group = Group::leaderless(&[0, 1, 2], &[]);
    group.start(0, None);
    group.stored = Some(Batch::new());
    group.wait();
    group.fence(&[0, 1], 100);
    group.shards[1].force_new_history(group.now, Term(100)).unwrap();
    group.wait();
    let copy = log_with(HistoryId(0), &[], &group.stored.take().unwrap());

    group.fence(&[0, 2], 200);
    group.shards[2].force_new_history(group.now, Term(200)).unwrap();
    group.reconnect(&[0, 2]);
    group.set(group.serving()[0], b"trip", b"paid").unwrap();
    group.wait();

    group.start(0, Some(&copy));
    assert!(group.shards[0].is_fenced() && group.shards[0].replica().committed_meta().history().is_none());
    (0..3).for_each(|_| _ = group.reconnect(&[1]));
    assert_ne!(group.served_history(), Some(100));
    assert_eq!(group.shards[2].store().len(), 2, "the synced put was set aside");
}

/// Nodes that lose their disks forget their fences, so the abandoned recovery may well have the later generation.
#[test]
fn an_abandoned_recovery_does_not_supersede_the_next_whatever_its_generation() {
    let mut group = Group::leaderless(&[0, 2, 3], &[]);
    group.fence(&[2], 3_600_000);
    group.shards[2].force_new_history(group.now, Term(3_600_000)).unwrap();
    group.wait();

    group.fence(&[0, 3], 100);
    group.shards[0].force_new_history(group.now, Term(100)).unwrap();
    group.reconnect(&[0, 3]);
    group.set(0, b"trip", b"paid").unwrap();

    assert_eq!(group.reconnect(&[2]), [2]);
    assert_eq!(group.shards[0].count(group.now), Ok(2));
}

/// Nodes 1 and 2 were given up, and node 0 has gone on with new machines of those ids. Then the old machines return, and
/// may have elected a leader before they reach node 0.
#[test]
fn a_majority_that_a_recovery_gave_up_yields_to_one_replica_of_the_new_history() {
    for has_elected in [false, true] {
        let mut group = Group::leaderless(&[0, 1, 2], &[]);
        let mut given_up = Group::leaderless(&[0, 1, 2], &[]);
        [1, 2].into_iter().for_each(|node| group.start(node, None));
        group.wait();
        group.fence(&[0, 1, 2], 100);
        group.shards[0].force_new_history(group.now, Term(100)).unwrap();
        group.reconnect(&[0, 1, 2]);
        group.set(0, b"trip", b"paid").unwrap();
        group.wait();
        group.cut_off.extend(0..3);
        group.wait();

        group.shards[1..3].swap_with_slice(&mut given_up.shards[1..3]);
        if has_elected {
            group.reconnect(&[1, 2]);
            assert_eq!(group.served_history(), Some(0));
        }
        assert_eq!(group.reconnect(&[0, 1, 2]), [1, 2]);
        assert_ne!(group.served_history(), Some(0));
        assert_eq!(group.shards[0].store().len(), 2);
    }
}

#[test]
fn a_replica_that_gives_way_while_its_node_is_stopping_goes_on_stopping() {
    let mut group = Group::leaderless(&[0, 1, 2], &[]);
    group.fence(&[0, 1], 100);
    group.shards[0].retire();
    assert_eq!(group.shards[0].begin_restore(group.now, Term(100)), Err(StepError::Busy));
    group.shards[0].reset_to_empty(group.now);
    group.shards[0].begin_restore(group.now, Term(100)).unwrap();
    group.shards[0].finish_restore(group.now, Term(100), 0).unwrap();
    group.wait();
    assert_eq!(group.shards[0].replica().term(), Term(100), "it stood for election");
}

#[test]
fn a_new_history_waits_for_three_nodes_of_a_move_but_only_once() {
    let mut group = Group::leaderless(&[0, 2, 3], &[1]);
    group.fence(&[0, 3], 100);
    group.shards[0].force_new_history(group.now, Term(100)).unwrap();
    group.reconnect(&[0, 3]);
    assert_eq!(group.set(0, b"trip", b"paid"), Err(Refusal::Settling));

    group.set_target(&[0, 2, 3], &[]);
    group.set(0, b"trip", b"paid").unwrap();
    group.set_target(&[0, 1, 3], &[2]);
    group.set(0, b"tip", b"paid").unwrap();
}

#[test]
fn a_stop_reports_the_unconfirmed_writes_of_a_replica_that_is_superseded_or_deleted_meanwhile() {
    let supersede = |group: &mut Group| {
        group.fence(&[0], 100);
        assert_eq!(group.shards[0].begin_restore(group.now, Term(100)), Err(StepError::Busy));
        assert!(group.shards[0].is_superseded());
    };
    let delete = |group: &mut Group| {
        group.set_target(&[1, 2, 3], &[]);
        group.reconnect(&[0]);
        assert!(group.shards[0].is_gone());
    };
    for halt in [supersede, delete] {
        for is_stopping in [true, false] {
            let mut group = Group::new();
            group.cut_off.insert(0);
            group.set(0, b"trip", b"paid").unwrap();
            if is_stopping {
                group.shards[0].retire();
            }
            group.wait();
            halt(&mut group);
            group.shards[0].retire();
            let status = group.shards[0].stop_status();
            assert_eq!((status.has_retired, status.unconfirmed), (true, u64::from(is_stopping)));
        }
    }
}

/// The recovery keeps the write. So its client must hear `UNKNOWN`, and never an error that means that nothing changed.
#[test]
fn a_durable_write_that_spans_a_recovery_gets_no_verdict() {
    let mut group = Group::new();
    group.cut_off.extend(0..3);
    let (set, args) = (edkv_store::lookup(b"set").unwrap(), [&b"set"[..], b"trip", b"paid"]);
    let receipt = group.shards[0].execute(group.now, &mut Writer::default(), |keys, out| keys.run(set, &args, out));
    let mut wait = Wait::new(DurabilityQuery::Durable(receipt.unwrap()));
    group.set_target(&[0, 1, 2], &[]);
    group.fence(&[0, 1, 2], 100);
    group.shards[0].force_new_history(group.now, Term(100)).unwrap();
    (0..3).for_each(|_| _ = group.reconnect(&[0, 1, 2]));
    assert_eq!((group.served_history(), group.shards[0].store().len()), (Some(100), 1));
    for _ in 0..1000 {
        assert_eq!(group.shards[0].ask(group.now, &mut wait), Ok(None));
        group.tick();
    }
}

/// `edkv recover` waits until no replica names a leader, and then assumes that the leases have ended.
#[test]
fn a_follower_names_its_leader_for_as_long_as_that_leader_may_serve() {
    let mut group = Group::new();
    group.cut_off.insert(0);
    while group.shards[0].serving(group.now).is_ok() {
        let named = |node: usize| group.shards[node].status(group.now, |id| Some(id.to_string())).leader;
        assert_eq!([named(1), named(2)], [named(0), named(0)]);
        group.tick();
    }
}

/// A follower's log may show too few voters long after the leader serves. Its answers renew the lease all the same.
#[test]
fn the_messages_of_a_history_that_does_not_serve_yet_carry_reports() {
    let mut group = Group::leaderless(&[0, 2, 3], &[1]);
    group.fence(&[0, 3], 100);
    group.shards[0].force_new_history(group.now, Term(100)).unwrap();
    group.reconnect(&[0, 3]);
    assert!(group.shards[3].is_recovering());
    assert!(group.shards[0].shortages(group.now).any(|(from, _, age)| from.0 == 3 && age.as_millis() < 100));
}

/// The host asks again if it could not save the keys, as on a full disk.
#[test]
fn a_superseded_replica_gives_the_same_keys_each_time_it_is_asked() {
    let mut group = Group::new();
    group.set(0, b"open", b"the only copy").unwrap();
    group.wait();
    group.cut_off.insert(0);
    let (rename, args) = (edkv_store::lookup(b"rename").unwrap(), [&b"rename"[..], b"open", b"paid"]);
    let shard = &mut group.shards[0];
    shard.execute(group.now, &mut Writer::default(), |keys, out| keys.run(rename, &args, out)).unwrap();
    group.wait();
    group.fence(&[0], 100);
    assert_eq!(group.shards[0].begin_restore(group.now, Term(100)), Err(StepError::Busy));

    for attempt in 0..3 {
        let (mut keys, mut chunk) = (group.shards[0].orphaned_data().unwrap().keys, Vec::new());
        keys.next_chunk(&mut chunk);
        let text = String::from_utf8_lossy(&chunk);
        assert!(text.contains("paid") && text.contains("the only copy"), "attempt {attempt} gives {text:?}");
        group.wait();
    }
}

/// The replica was down while both its peers were replaced, or the placement was recovered from before they were added.
#[test]
fn a_replica_is_no_quorum_just_because_the_placement_has_forgotten_its_peers() {
    let group = Group::leaderless(&[0, 1, 2], &[]);
    let status = group.shards[2].status(group.now, |id| (id.0 == 2).then(|| "c0".to_owned()));
    assert_eq!(QuorumStatus::of(&[("c0", &status)]), QuorumStatus::Waiting(vec!["#0".into(), "#1".into()]));
}

impl Group {
    /// Node 3 is empty, and has begun a restore. Also returns a backup of 4 MiB.
    fn restoring() -> (Self, Vec<Vec<u8>>) {
        let mut group = Self::new();
        group.fill(4);
        let (mut keys, mut chunk) = (group.shards[0].export().unwrap().keys, Vec::new());
        let backup = std::iter::from_fn(|| keys.next_chunk(&mut chunk).then(|| std::mem::take(&mut chunk))).collect();
        group.fence(&[3], 100);
        group.shards[3].begin_restore(group.now, Term(100)).unwrap();
        (group, backup)
    }

    fn restore(&mut self, backup: &[Vec<u8>]) -> Result<(), StepError> {
        (0..).zip(backup).try_for_each(|(before, chunk)| {
            self.turn(3);
            self.shards[3].restore_keys(self.now, Term(100), before, chunk)
        })
    }
}

#[test]
fn a_backup_that_does_not_fit_in_memory_is_refused_and_dropped() {
    let (mut group, backup) = Group::restoring();
    group.shards[3].set_budget(Budget { free_for_snapshots: 3 << 20, ..Budget::default() });
    assert_eq!(group.restore(&backup), Err(StepError::NoMemory));
    assert_eq!(group.shards[3].usage().incoming, 0);

    group.shards[3].set_budget(Budget { free_for_snapshots: 6 << 20, ..Budget::default() });
    group.shards[3].begin_restore(group.now, Term(100)).unwrap();
    assert_eq!(group.restore(&backup), Ok(()));
}
