//! One replica's part of its node's [`Vitals`]: which peers to watch, what its writes show, and who should succeed it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ed_raft::{NodeId, Refusal, Replica, Time};

use super::{Peer, Vitals};

/// A leader waits this part of a lease for the successor that evens out the load, and then takes any sound one.
const WAIT_FOR_THE_CHOSEN: f32 = 0.5;

#[derive(Default)]
pub(crate) struct Ward {
    vitals: Option<Arc<Vitals>>,
    /// The group's other voters.
    peers: Vec<(NodeId, Arc<Peer>)>,
    is_leading: bool,
    has_been_ready: bool,
    /// The verdict, as of the last review.
    is_aside: bool,
    /// The shard's count of writes that had to wait, at the last poll.
    held: u64,
    /// While this replica leads although its node is aside: the successor that it prefers, and since when.
    chosen: Option<(NodeId, Time)>,
}

impl Ward {
    pub(crate) fn share(&mut self, vitals: Arc<Vitals>) {
        *self = Self::default();
        self.vitals = Some(vitals);
    }

    /// Gives the `replica` its node's verdict. No pulse is sent until the cluster's version `has_pulses`.
    pub(crate) fn review(&mut self, now: Time, replica: &mut Replica, has_pulses: bool) {
        let Some(vitals) = self.vitals.as_ref().filter(|_| has_pulses) else { return };
        let others = || replica.membership().voters().map(|it| it.id).filter(|&id| id != replica.id());
        if !others().eq(self.peers.iter().map(|&(id, _)| id)) {
            self.peers = others().map(|id| (id, vitals.watch(id))).collect();
        }
        self.is_aside = vitals.is_aside.load(Relaxed);
        replica.hints().set_host_leaving(self.is_aside && vitals.leaders.load(Relaxed) > 0);
        // Under load, some follower is always a moment behind.
        self.has_been_ready = self.has_been_ready || replica.leading().is_some() || replica.status().is_ready(now);
        if !self.has_been_ready {
            vitals.tally.is_behind.store(true, Relaxed);
        }
        self.set_leading(replica.leading().is_some());
        if !self.must_leave() {
            self.chosen = None;
        } else if self.chosen.is_none_or(|(id, _)| !self.is_sound(id)) {
            let sound = self.peers.iter().filter(|(_, peer)| peer.is_sound());
            let least = sound.min_by_key(|(_, peer)| peer.allotted.load(Relaxed));
            least.inspect(|(_, peer)| _ = peer.allotted.fetch_add(1, Relaxed));
            self.chosen = least.map(|&(id, _)| (id, now));
        }
        // A leader with no sounder voter serves as usual.
        replica.hints().set_aside(self.is_aside && (!self.is_leading || self.chosen.is_some()));
    }

    /// Notes that the node has just been made this shard's home. It is given the lead whatever its past, since an operator may
    /// be waiting for that.
    pub(crate) fn note_new_home(&self) {
        if let Some(mut state) = self.vitals.as_ref().map(|vitals| vitals.state.lock()) {
            state.verdict.start_afresh();
            state.unrest.expect_inflow();
        }
    }

    fn set_leading(&mut self, is_leading: bool) {
        match (&self.vitals, std::mem::replace(&mut self.is_leading, is_leading), is_leading) {
            (Some(vitals), false, true) => _ = vitals.leaders.fetch_add(1, Relaxed),
            (Some(vitals), true, false) => _ = vitals.leaders.fetch_sub(1, Relaxed),
            _ => {}
        }
    }

    /// Counts a leader's poll. Its writes are meant to wait for up to `turn` before they are sent.
    /// `held` is how many writes have ever had to wait, and `is_holding` is whether one still does.
    pub(crate) fn count(&mut self, now: Time, replica: &Replica, turn: Duration, (held, is_holding): (u64, bool)) {
        let Some((Vitals { tally, .. }, tail)) = self.vitals.as_deref().zip(replica.tail(now)) else { return };
        let has_no_lease = replica.serving(now) == Err(Refusal::NoLease);
        if std::mem::replace(&mut self.held, held) != held || is_holding || has_no_lease {
            tally.is_held.store(true, Relaxed);
        }
        let (commit, lease) = (replica.committed_meta().last().index, replica.config().lease);
        if replica.followers().any(|it| it.sent < commit && now - it.answered < lease) {
            tally.is_feeding.store(true, Relaxed);
        }
        if tail.entries > 0 {
            tally.busy.fetch_add(1, Relaxed);
            if tail.bytes >= tail.entries.saturating_mul(replica.config().large_write_bytes()) {
                tally.has_large_writes.store(true, Relaxed);
            }
        }
        if tail.age > turn + replica.config().heartbeat + lease / 4 || has_no_lease {
            tally.late.fetch_add(1, Relaxed);
        }
    }

    /// Whether this replica leads on a node that has stepped aside.
    pub(crate) fn must_leave(&self) -> bool {
        self.is_aside && self.is_leading
    }

    /// Whether the voter `id` has not stepped aside, and shares no fault for which this node has.
    pub(crate) fn is_sound(&self, id: NodeId) -> bool {
        self.peers.iter().all(|(voter, peer)| *voter != id || peer.is_sound())
    }

    /// The successor of a leader that [must leave](Self::must_leave), among those that `could_lead`.
    pub(crate) fn successor(&self, now: Time, lease: Duration, could_lead: &[NodeId]) -> Option<NodeId> {
        let (chosen, since) = self.chosen?;
        let has_waited = now - since >= lease.mul_f32(WAIT_FOR_THE_CHOSEN);
        could_lead.contains(&chosen).then_some(chosen).or(could_lead.first().copied().filter(|_| has_waited))
    }
}

impl Drop for Ward {
    fn drop(&mut self) {
        self.set_leading(false);
    }
}
