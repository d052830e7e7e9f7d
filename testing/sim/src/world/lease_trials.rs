//! Trials of the leases between nodes. Each rule here is broken only by a coincidence that random faults all but never
//! bring about, so a trial waits for a shard to sleep, and then arranges it.

use std::time::Duration;

use ed_raft::{Body, Config, Message, NodeId, RequestVote, Time};
use edkv_core::replica::PeerMessage;

use super::healing::LONGEST_FAULT;
use super::inputs::Input;
use super::{Fault, World, trace};
use crate::Count;
use crate::check::Rule;
use crate::host::{Node, NodePacket as Packet};
use crate::rng::RngExt;

const SHARD: usize = 0;
/// A leader that hears nothing must let a later term begin within this many leases. A hung one has ten.
const LONGEST_DEAFNESS: u32 = 8;

#[derive(Clone, Copy, Debug)]
enum LeaseTrial {
    HungLeader,
    DeafLeader,
    UnstoredLease,
    RacingVote,
}

/// A shard that is asleep.
struct Sleeper {
    leader: NodeId,
    followers: Vec<NodeId>,
    config: Config,
}

impl World<Node> {
    /// Runs one trial, if the healed group can spare its leader and falls asleep. The trial's faults may never end.
    pub(crate) fn try_leases(&mut self) {
        use LeaseTrial::*;
        let Some(sleeper) = self.wait_for_sleep() else { return };
        let trial = self.io.rng.pick(&[HungLeader, HungLeader, DeafLeader, UnstoredLease, RacingVote, RacingVote]);
        trace!(self, "TRIAL {trial:?} of n{}", sleeper.leader);
        self.io.stats.count(Count::LeaseTrials);
        let epoch = self.shards[SHARD].invariants.durable().epoch();
        match trial {
            HungLeader => self.hang(&sleeper),
            DeafLeader => self.deafen(&sleeper),
            UnstoredLease => self.lengthen_lease_and_restart(&sleeper),
            RacingVote => self.race_votes_with_grants(&sleeper),
        }
        self.require_progress(SHARD, "replace its sleeping leader", |world| {
            world.shards[SHARD].invariants.durable().epoch() > epoch
        });
    }

    fn wait_for_sleep(&mut self) -> Option<Sleeper> {
        let voters = Vec::from_iter(self.shards[SHARD].invariants.durable().membership().voters().map(|it| it.id));
        let is_whole = voters.len() >= 3 && !voters.iter().any(|&id| self.is_cut_off(id));
        if !is_whole || self.had_disaster || !self.violations.0.is_empty() {
            return None;
        }
        let config = self.scenario.config.clone();
        self.run_for(self.longest_lease() * LONGEST_FAULT);
        self.scenario.machines().for_each(|id| self.feed(id, Input::Configure(config.clone())));
        let rest = config.lease * 3 + self.io.rng.up_to(config.lease);
        self.run_for(rest);
        let leader =
            self.any_leader(SHARD).filter(|&id| self.replica(id, SHARD).is_some_and(|it| it.status().is_asleep()))?;
        Some(Sleeper { leader, followers: voters.into_iter().filter(|&id| id != leader).collect(), config })
    }

    /// The leader offers new tickets and hangs, while its node goes on sending heartbeats. The offers arrive around the
    /// time when the node gives the leader up, perhaps at a follower that has restarted since.
    fn hang(&mut self, &Sleeper { leader, ref followers, ref config }: &Sleeper) {
        let lease = config.lease - Duration::from_millis(1);
        self.interception.begin(move |from, _, packet| from == leader && matches!(packet, Packet::Shard(..)));
        self.feed(leader, Input::Configure(Config { lease, ..config.clone() }));
        self.run_for(config.heartbeat);
        let offers = self.interception.end();
        // A process has keepers only in a scenario that may hold its locks.
        self.scenario.faults.push((Fault::HoldLock, 0));
        self.feed(leader, Input::Configure(Config { lease, ..config.clone() }));
        self.hold_lock(leader, self.event_queue.now + lease * 1000);
        if self.io.rng.bool() {
            self.restart(&followers[..followers.len() / 2]);
        }
        self.run_for(lease * 9);
        for _ in 0..12 {
            self.run_for(lease / 4);
            offers.iter().cloned().for_each(|(from, to, offer)| self.feed(to, Input::Packet(from, offer)));
        }
    }

    /// The leader's node hears nothing, and its workers are too far behind to make the leader step down.
    fn deafen(&mut self, &Sleeper { leader, ref followers, ref config }: &Sleeper) {
        let latest_term =
            |world: &Self| followers.iter().filter_map(|&id| Some(world.replica(id, SHARD)?.term())).max();
        let term = latest_term(self);
        self.machines[leader].behind_until = Time::NEVER;
        self.scenario.machines().for_each(|id| self.link(id, leader).partitioned_until = Time::NEVER);
        self.run_for(config.lease * LONGEST_DEAFNESS);
        let has_moved_on = latest_term(self) > term;
        self.violations.require(has_moved_on, Rule::Outage, || {
            format!("n{leader} has heard nothing for {LONGEST_DEAFNESS} leases, and still binds its followers")
        });
    }

    /// The leader takes up a long lease, and is cut off. Its followers restart before they have stored that lease.
    fn lengthen_lease_and_restart(&mut self, &Sleeper { leader, ref followers, ref config }: &Sleeper) {
        for &id in followers {
            // No flush begins while one seems to be under way.
            self.machines[id].process.iter_mut().for_each(|process| process.is_flushing = true);
        }
        self.feed(leader, Input::Configure(Config { lease: config.lease * 8, ..config.clone() }));
        let wait = self.io.rng.up_to(config.lease * 8);
        self.run_for(wait);
        self.interception.begin(move |from, to, _| from == leader || to == leader);
        self.restart(followers);
    }

    /// The leader's heartbeats are held up. Each voter's node answers the latest just as another of its threads, which has
    /// already looked for grants, is about to handle a request for a vote.
    fn race_votes_with_grants(&mut self, &Sleeper { leader, ref followers, ref config }: &Sleeper) {
        let voters = &followers[1..];
        self.interception.begin(move |from, _, packet| from == leader || is_request_for_a_vote(packet));
        // A poll would detach the voters when their leases end.
        voters.iter().for_each(|&id| self.machines[id].behind_until = Time::NEVER);
        let limit = self.event_queue.now + config.lease * 2;
        let is_asked = |world: &Self, id| world.interception.last_for(id, is_request_for_a_vote).is_some();
        while self.event_queue.now < limit && !voters.iter().all(|&id| is_asked(self, id)) {
            self.run_for(config.lease / 64);
        }
        for &id in voters {
            let request = self.interception.last_for(id, is_request_for_a_vote);
            let heartbeat =
                self.interception.last_for(id, |it| matches!(it, Packet::Lease(it) if it.asks_for_a_grant()));
            self.read_clock(id);
            if let Some((process, (request, heartbeat))) =
                self.machines[id].process.as_mut().zip(request.zip(heartbeat))
            {
                trace!(self, "n{id} hears n{}: {}, during {}", heartbeat.0, heartbeat.1, request.1);
                process.host.receive_during(heartbeat, request, &mut self.io);
            }
            self.send_packets(id);
            self.machines[id].behind_until = Time::ZERO;
            self.wake_by(id, self.event_queue.now);
        }
        self.interception
            .begin(move |from, to, it| from == leader || (to == leader && matches!(it, Packet::Shard(..))));
    }

    fn restart(&mut self, machines: &[NodeId]) {
        for &id in machines {
            self.machines[id].process.iter_mut().for_each(|process| process.host.lose_queued_writes());
            self.kill(id);
            self.start(id);
        }
    }
}

fn is_request_for_a_vote(packet: &Packet) -> bool {
    let Packet::Shard(SHARD, PeerMessage::Raft(Message { body, .. }, _)) = packet else { return false };
    matches!(body, Body::RequestVote(RequestVote { pre: false, .. }))
}
