//! Replica moves, for hosts that carry out moves by themselves. This module replaces the meta group and gossip.
//!
//! The replacement is harsher than the real thing. Any member may be swapped for any other machine at any moment, so
//! moves pile up and reverse. A machine learns of moves late, skips some, and forgets them when its disk is lost.

use ed_raft::{Floor, NodeId, Replica, Time};
use edkv_cluster::{ClusterId, History};
use edkv_core::replica::{Mandate, Target};
use fastrand::Rng;

use super::inputs::Input;
use super::per_machine::PerMachine;
use super::{Event, Fault, Traced, World, trace};
use crate::Count;
use crate::check::Rule;
use crate::host::{Disk, HISTORY, Host, Io, Placed};
use crate::rng::RngExt;

const FIRST_ID: ClusterId = ClusterId(HISTORY.0);
const FIRST_MANDATE: Mandate = Mandate {
    cluster: FIRST_ID,
    first_id: FIRST_ID,
    history: History { id: Some(FIRST_ID), closed_by: None, revision: 0 },
};

/// The versions of one shard's placement.
pub(super) struct Placements {
    /// Indexed by revision.
    targets: Vec<Placed>,
    /// For each machine, the revision that is on its disk.
    heard: PerMachine<usize>,
    /// For each machine, until when it hears of no later revision.
    pub(super) deaf_until: PerMachine<Time>,
}

impl Placements {
    pub(super) fn initial(initial_voters: impl Iterator<Item = NodeId>, machines: u32) -> Self {
        let first = Target { members: initial_voters.collect(), ..Target::default() };
        Self {
            targets: vec![Placed { target: first, floor: None, mandate: FIRST_MANDATE }],
            heard: PerMachine::new(machines, || 0),
            deaf_until: PerMachine::new(machines, || Time::ZERO),
        }
    }

    fn latest(&self) -> &Target {
        &self.targets.last().expect("there is the initial one").target
    }

    fn floor(&self) -> Option<Floor> {
        self.targets.last().and_then(|placed| placed.floor)
    }

    fn publish(&mut self, members: Vec<NodeId>, leaving: Vec<NodeId>) {
        self.publish_with(members, leaving, self.floor());
    }

    fn publish_with(&mut self, members: Vec<NodeId>, leaving: Vec<NodeId>, floor: Option<Floor>) {
        let target = Target { members, leaving, revision: self.targets.len() as u64, rate: None };
        self.targets.push(Placed { target, floor, mandate: self.mandate() });
    }

    pub(super) fn mandate(&self) -> Mandate {
        self.targets.last().expect("there is the initial one").mandate
    }

    /// Closes or opens a history. Returns the new revision.
    pub(super) fn publish_history(&mut self, id: Option<ClusterId>, closed_by: Option<ClusterId>) -> usize {
        let (Target { members, leaving, .. }, revision) = (self.latest().clone(), self.targets.len());
        self.publish_with(members, leaving, self.floor().filter(|_| closed_by.is_some()));
        self.targets[revision].mandate.history = History { id, closed_by, revision: revision as u64 };
        revision
    }
}

impl<H: Host> World<H> {
    /// Swaps one of the shard's members for another machine.
    pub(super) fn begin_move(&mut self, shard: usize) {
        let Target { mut members, mut leaving, .. } = self.placements[shard].latest().clone();
        let others: Vec<NodeId> = self.scenario.machines().filter(|id| !members.contains(id)).collect();
        if self.scenario.has(Fault::Ambush) {
            self.scenario.machines().for_each(|id| self.copy_disk(id));
        }
        let (place, to) = (self.io.rng.u32(..members.len() as u32) as usize, self.io.rng.pick(&others));
        let zones = self.scenario.zones();
        let place = members.iter().position(|id| zones.contains_key(id) && zones[id] == zones[&to]).unwrap_or(place);
        leaving.retain(|&id| id != to);
        leaving.push(std::mem::replace(&mut members[place], to));
        trace!(self, "shard {shard} is to move to {members:?} from {leaving:?}");
        self.placements[shard].publish(members, leaving);
    }

    /// Makes one of the shard's members its home.
    pub(super) fn set_home(&mut self, shard: usize, home: NodeId) {
        let Target { mut members, leaving, .. } = self.placements[shard].latest().clone();
        members.sort_by_key(|&id| id != home);
        trace!(self, "shard {shard} is to be led by n{}", members[0]);
        self.placements[shard].publish(members, leaving);
    }

    pub(super) fn is_at_home(&mut self, shard: usize) -> bool {
        !self.scenario.moves || self.any_leader(shard) == Some(self.placements[shard].latest().members[0])
    }

    /// Stores the floors that leaders ask for, completes the moves that they have finished, and sends a later target to some machines.
    pub(super) fn review_moves(&mut self) {
        for shard in 0..self.scenario.shards {
            let Target { members, mut leaving, revision, .. } = self.placements[shard].latest().clone();
            let hosts = self.machines.iter().filter_map(|machine| machine.process.as_ref()).map(|it| &it.host);
            let reports = hosts.filter_map(|host| host.move_report(shard));
            if let Some(report) = reports.filter(|report| report.revision == revision).max() {
                let floor = self.placements[shard].floor().filter(|it| it.covers(report.floor)).unwrap_or(report.floor);
                trace!(self, "shard {shard} has the floor {}", Traced(&floor.entry));
                if report.is_finished {
                    trace!(self, "shard {shard} has moved to {members:?}");
                    self.io.stats.count(Count::Moves);
                    leaving.clear();
                }
                self.placements[shard].publish_with(members, leaving, Some(floor));
                if !report.is_finished && self.scenario.has(Fault::Ambush) && self.unlucky(20) {
                    self.depose_and_move_again(shard);
                }
            }
            for id in self.scenario.machines() {
                let Placements { targets, heard, .. } = &self.placements[shard];
                let (known, latest) = (heard[id], targets.len() - 1);
                if !self.is_kept_in_the_dark(id) && !self.unlucky(60) {
                    let revision_heard = if self.unlucky(30) { latest.min(known + 1) } else { latest };
                    self.feed(id, Input::SetTarget(shard, revision_heard));
                }
            }
        }
        self.event_queue.plan(self.event_queue.now + self.scenario.config.lease / 4, Event::ReviewMoves);
    }

    /// An ambush needs replicas that know no floor. So none learns one behind a partition, or just after the ambush.
    fn is_kept_in_the_dark(&mut self, id: NodeId) -> bool {
        let (now, mut others) = (self.event_queue.now, self.scenario.machines().filter(|&other| other != id));
        self.scenario.has(Fault::Ambush)
            && !self.is_healed
            && (self.had_disaster || others.all(|other| self.link(id, other).partitioned_until > now))
    }

    /// Cuts a leader off just as it learns of its floor, so that nobody hears of its demotion. The next move often
    /// reverses this one.
    fn depose_and_move_again(&mut self, shard: usize) {
        let Some(leader) = self.any_leader(shard) else { return };
        self.partition(Fault::Isolate, leader, self.event_queue.now + self.scenario.config.lease * 20);
        self.feed(leader, Input::SetTarget(shard, self.placements[shard].targets.len() - 1));
        self.begin_move(shard);
    }

    /// Saves a revision on a machine, unless the machine has a later one, and applies the saved revision.
    pub(super) fn set_target(&mut self, id: NodeId, shard: usize, revision: usize) {
        let Placements { targets, heard, deaf_until } = &mut self.placements[shard];
        let heard = &mut heard[id];
        if self.event_queue.now >= deaf_until[id] {
            *heard = revision.max(*heard);
        }
        if let Some(process) = &mut self.machines[id].process {
            process.host.set_target(shard, targets[*heard].clone(), self.scenario.zones(), &mut self.io);
        }
    }

    /// A machine that loses data may be left with any older placement, most often the first.
    pub(super) fn forget_moves(&mut self, id: NodeId) {
        for Placements { heard, .. } in self.placements.iter_mut().filter(|_| self.scenario.moves) {
            let heard = &mut heard[id];
            *heard = if self.io.rng.bool() { 0 } else { self.io.rng.u32(..=*heard as u32) as usize };
        }
    }

    /// Gives a machine the earliest placement whose floor has the shard's latest promotion, or else the latest placement.
    pub(super) fn learn_floor(&mut self, id: NodeId, shard: usize) {
        let Placements { targets, heard, .. } = &mut self.placements[shard];
        let is_enough = |floor: Floor| self.shards[shard].invariants.has_all_promotions(floor.entry);
        heard[id] = targets.iter().position(|placed| placed.floor.is_some_and(is_enough)).unwrap_or(targets.len() - 1);
    }

    /// Checks that no replica is deleted while the shard, or the disk of one of its voters, counts the replica as a
    /// voter.
    pub(super) fn on_deleted(&mut self, id: NodeId, shard: usize) {
        let Some(replica) = self.replica(id, shard) else { return };
        let (disk_state, had_data) = (replica.status().disk_state(), replica.committed_meta().history().is_some());
        let member = self.shards[shard].invariants.durable().membership().member(id);
        let is_needed = member.is_some_and(|member| member.is_voter() && member.is_verified_by(disk_state));
        self.violations.require(!is_needed, Rule::Deletion, || format!("n{id} deletes shard {shard}, and is a voter"));
        if had_data {
            trace!(self, "n{id} deletes shard {shard}");
            self.io.stats.count(Count::Deletions);
            let whole = self.scenario.machines().filter(|&other| self.machines[other].loss.is_none());
            let mut replicas = whole.filter_map(|other| self.replica(other, shard));
            let is_behind = |it: &&Replica| {
                self.shards[shard].invariants.has_missed_removal(it, id)
                    && !(it.log().is_installing() && self.is_removal_on_disk(it.id(), shard, id))
            };
            let behind = replicas.find(is_behind).map(Replica::id);
            self.violations.require(behind.is_none(), Rule::Deletion, || {
                format!("n{id} deletes shard {shard}, and is a voter on the disk of n{}", behind.unwrap_or_default())
            });
        }
    }

    /// Whether `voter` would know of the removal of `former` after a power cut. This starts a process on a copy of the
    /// disk, and leaves the run as it was.
    fn is_removal_on_disk(&self, voter: NodeId, shard: usize, former: NodeId) -> bool {
        let mut io =
            Io { now: self.io.now, now_ms: self.io.now_ms, ..Io::new(Rng::with_seed(0), self.scenario.machines) };
        let mut disk = self.machines[voter].disk.copy();
        disk.lose_power(&mut io.rng);
        let host = H::start(voter, &self.scenario, false, &mut disk, &mut io);
        self.shards[shard].invariants.holds_removal(host.replica(shard), former)
    }

    /// Whether the shard's last move is finished, and the membership matches the placement exactly.
    pub(super) fn is_in_place(&self, shard: usize) -> bool {
        let (target, membership) =
            (self.placements[shard].latest(), self.shards[shard].invariants.durable().membership());
        let has_members = target.members.iter().all(|&id| membership.is_voter(id));
        !self.scenario.moves
            || (target.leaving.is_empty() && has_members && membership.members().len() == target.members.len())
    }
}
