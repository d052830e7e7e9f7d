//! Inspects the replicas after every input, for broken invariants and for the moments at which a fault does most harm.

use ed_raft::{Index, NodeId, Position, Refusal, Replica, RoleName, Status, Term, Time};

use super::disks::DataLoss;
use super::{Event, Fault, Traced, World, trace};
use crate::Count;
use crate::check::Rule;
use crate::host::Host;
use crate::rng::RngExt;

/// Faults cause moments, and moments trigger faults. Without a limit, some runs would be one endless chain of both.
const MAX_TARGETED_FAULTS: u32 = 60;

/// A moment at which a replica is part-way through a change of state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Moment {
    Started,
    /// The replica has entered a new term as a follower, most likely to vote.
    Voted,
    Campaigned,
    Elected,
    Settled,
    Released,
    /// The replica leads, and has appended a membership change.
    ChangedMembership,
    /// The replica's log has been truncated.
    Truncated,
    /// The replica has been verified, or has recovered from a loss of data.
    ChangedStatus,
    /// The replica has told a client that something is durable.
    Confirmed,
}

impl Moment {
    pub(crate) const COUNT: usize = Self::Confirmed as usize + 1;
}

/// A summary of a replica's state, for detecting what the next input changes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Seen {
    term: Term,
    role: Option<RoleName>,
    status: Option<Status>,
    last: Index,
    commit: Position,
    is_changing_membership: bool,
    is_handing_over: bool,
    is_deleted: bool,
}

impl Seen {
    fn of(replica: &Replica, is_deleted: bool) -> Self {
        Self {
            is_deleted,
            term: replica.term(),
            role: Some(replica.role()),
            status: Some(replica.status().disk_state().status),
            last: replica.last().index,
            commit: replica.committed_meta().last(),
            is_handing_over: replica.serving(Time::ZERO) == Err(Refusal::HandingOver),
            is_changing_membership: replica.leading().is_some()
                && replica.membership() != replica.committed_meta().membership(),
        }
    }

    /// The most notable change since `before`.
    fn moment_since(self, before: Self) -> Option<Moment> {
        let is_new_role = (self.role, self.term) != (before.role, before.term);
        match self.role? {
            RoleName::Leader if is_new_role => Some(Moment::Elected),
            _ if before.role.is_none() => None,
            _ if self.is_handing_over && !before.is_handing_over => Some(Moment::Released),
            RoleName::Leader if self.commit.term > before.commit.term => Some(Moment::Settled),
            RoleName::Candidate if is_new_role => Some(Moment::Campaigned),
            RoleName::Follower if self.term > before.term => Some(Moment::Voted),
            _ if self.is_changing_membership && !before.is_changing_membership => Some(Moment::ChangedMembership),
            _ if self.status != before.status => Some(Moment::ChangedStatus),
            _ if self.last < before.last => Some(Moment::Truncated),
            _ => None,
        }
    }
}

impl<H: Host> World<H> {
    pub(super) fn watch(&mut self, id: NodeId) {
        for shard in 0..self.scenario.shards {
            if let Some(moment) = self.watch_replica(id, shard) {
                self.target_faults(id, moment);
                if moment == Moment::Settled && self.scenario.has(Fault::Disaster) {
                    self.exploit_deposed_leader(shard);
                }
            }
            self.follow_feed(id, shard);
            if !self.scenario.wild_clocks && !self.scenario.recovery {
                self.watch_serving(id, shard);
            }
        }
        self.watch_loss(id);
    }

    /// Keeps track of whether the machine's disk counts as lost, so that faults leave a majority of the disks whole.
    fn watch_loss(&mut self, id: NodeId) {
        let loss = self.machines[id].loss;
        if loss.is_none() && self.is_replaced(id, false) {
            trace!(self, "n{id} has been replaced after all");
            self.machines[id].loss = Some(DataLoss::Returned);
        } else if loss.is_some() && self.is_verified(id) {
            if loss == Some(DataLoss::Returned) && self.is_replaced(id, true) {
                return;
            }
            trace!(self, "n{id} is verified again");
            self.machines[id].loss = None;
        }
    }

    fn watch_replica(&mut self, id: NodeId, shard: usize) -> Option<Moment> {
        let process = self.machines[id].process.as_mut()?;
        let (replica, invariants) = (process.host.replica(shard), &mut self.shards[shard].invariants);
        let seen = Seen::of(replica, process.host.has_deleted(shard));
        let before = std::mem::replace(&mut process.seen[shard], seen);
        if seen == before {
            return None;
        }
        trace!(self, "n{id} shard {shard} is now {}", Traced(replica));
        if !invariants.follow(replica.committed_meta()) {
            return None;
        }
        let moment = seen.moment_since(before);
        if moment == Some(Moment::Elected) {
            invariants.on_elected(replica, &mut self.violations);
            self.io.stats.count(Count::Elections);
        }
        if seen.commit.term > before.commit.term && replica.leading().is_some() {
            process.death_notices[shard] = replica.death_notice();
        }
        if moment == Some(Moment::Released) {
            self.io.stats.count(Count::Handovers);
        }
        if seen.commit != before.commit {
            invariants.on_committed(replica, &mut self.violations);
        }
        if before.status.is_some_and(|status| Some(status) != seen.status) && replica.status().is_verified() {
            self.io.stats.count(Count::Admissions);
        }
        if seen.is_deleted && !before.is_deleted {
            self.on_deleted(id, shard);
        }
        moment
    }

    /// Checks that no old epoch serves. Between inputs a lease can only expire, so it is enough to check a leader after
    /// each of its own inputs, and all other replicas when a new epoch first serves.
    fn watch_serving(&mut self, id: NodeId, shard: usize) {
        let Some(epoch) = self.serving(id, shard) else { return };
        let is_new = self.shards[shard].invariants.is_new(epoch);
        self.shards[shard].invariants.on_serving(epoch, &mut self.violations);
        for other in self.scenario.machines().filter(|_| is_new) {
            if let Some(epoch) = self.serving(other, shard) {
                self.shards[shard].invariants.on_serving(epoch, &mut self.violations);
            }
        }
    }

    /// A leader's range must hold the true time, and while every clock is right it must be exactly the leader's own. A
    /// client would see a small error only if a key fell due within it, which takes hundreds of times as many seeds.
    pub(super) fn watch_wall_time(&mut self, id: NodeId) {
        let has_honest_rates = !self.scenario.wild_clocks || self.scenario.has_clock_jumps;
        let is_checked = has_honest_rates && !self.scenario.has_small_clock_errors;
        let Some(process) = self.machines[id].process.as_ref().filter(|_| is_checked) else { return };
        let now = self.io.clocks();
        for time in (0..self.scenario.shards).filter_map(|shard| process.host.wall_time(shard, now)) {
            if self.scenario.wrong_wall_clocks.is_empty() {
                self.violations.require([time.earliest_ms, time.latest_ms] == [now.unix_ms; 2], Rule::Expiry, || {
                    format!("n{id} would expire keys by {time:?}, though every clock is at {}", now.unix_ms)
                });
            } else {
                // A late thread's reading is from before the present, so only the earlier end can be checked.
                let true_ms = self.time_of_day();
                self.violations.require(time.earliest_ms <= true_ms, Rule::Expiry, || {
                    format!("n{id} would expire keys by {time:?}, though it is {true_ms}")
                });
            }
        }
    }

    /// The epoch in which a machine would answer a client now.
    fn serving(&self, id: NodeId, shard: usize) -> Option<Term> {
        let replica = self.replica(id, shard).filter(|replica| replica.leading().is_some())?;
        Some(replica.serving(self.clock_of(id)).ok()?.epoch)
    }

    /// Whether the committed membership of every shard lists the machine as verified.
    pub(super) fn is_verified(&self, id: NodeId) -> bool {
        self.shards.iter().enumerate().all(|(number, shard)| {
            let member = shard.invariants.durable().membership().member(id);
            member
                .zip(self.replica(id, number))
                .is_some_and(|(member, replica)| member.is_verified_by(replica.status().disk_state()))
        })
    }

    /// Whether a machine has returned whose replacement was admitted, or `may_be` once an entry in some log commits.
    pub(super) fn is_replaced(&self, id: NodeId, may_be: bool) -> bool {
        self.shards.iter().enumerate().any(|(number, shard)| {
            let Some(own) = self.replica(id, number).map(|it| it.status().disk_state()) else { return false };
            let Status::Verified(verified_at) = own.status else { return false };
            let logs = self.scenario.machines().filter(|_| may_be).filter_map(|at| self.replica(at, number));
            let memberships = logs.map(Replica::membership).chain([shard.invariants.durable().membership()]);
            let mut admissions = memberships.filter_map(|membership| membership.member(id)?.admission);
            // A log that admits the machine again holds the replacement's admission too, which may commit first.
            admissions.any(|it| (may_be || it.incarnation != own.incarnation) && it.index > verified_at)
        })
    }

    /// With some probability, schedules a few faults just after `moment`.
    pub(super) fn target_faults(&mut self, id: NodeId, moment: Moment) {
        if matches!(moment, Moment::Voted | Moment::Campaigned) && self.io.rng.percent(80) {
            // The vote is not on the disk yet, so this copy is the most dangerous one to restore.
            self.copy_disk(id);
        }
        let chance = self.scenario.targeted_faults[moment as usize];
        // Confirmations are far more common than the other moments.
        if self.targeted_faults == MAX_TARGETED_FAULTS
            || !self.unlucky(chance)
            || (moment == Moment::Confirmed && self.io.rng.percent(80))
        {
            return;
        }
        self.targeted_faults += 1;
        let step = self.scenario.latency + self.scenario.flush;
        let mut at = self.event_queue.now;
        for _ in 0..self.io.rng.u32(1..=3) {
            if self.io.rng.bool() {
                at = at + self.io.rng.scaled(step * 2, 3);
            }
            // The last sender is the other party to the moment, such as the deciding voter.
            let other = self.machines[id].last_heard;
            let victim = self.io.rng.pick(&[Some(id), Some(id), other, None]);
            self.event_queue.plan(at, Event::Fault(victim));
        }
    }
}
