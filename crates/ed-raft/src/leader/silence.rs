//! When a leader that hears no quorum steps down. It waits for longer if the silence may be [a queue](crate::inflow).

use std::time::Duration;

use super::{Leader, Tail};
use crate::raft_core::RaftCore;
use crate::{Body, Message, NodeId, Time};

/// Unless a follower says that it waits, a leader waits for a [queue](crate::inflow) until its quorum's last answer is
/// this many leases old, and for one more. That covers a round trip through two full links.
const LEASES_IN_A_QUEUE: u32 = 8;

impl Leader {
    /// When the leader will step down, unless a quorum responds or the successor takes over first.
    pub(crate) fn step_down_at(&self, core: &RaftCore) -> Time {
        let last_contact = self.last_contact();
        let limit = self.longest_silence(core, last_contact);
        let handover = self.handover.filter(|_| core.log.is_all_committed() || mutant::on("hand-over-in-a-fixed-time"));
        // A lease that was granted before the setting was shortened outlasts the limit.
        (last_contact + limit)
            .max(self.quorum_waits_until + core.config.lease)
            .max(self.lease_end)
            .min(handover.map_or(Time::NEVER, |it| it.deadline(core)))
    }

    fn last_contact(&self) -> Time {
        self.confirmed.map_or(self.elected_at, |round_id| round_id.sent).max(self.granted_at)
    }

    /// How long to go on leading with no sign of a quorum. A leader that steps down usually wins the next term, and so
    /// keeps its tail. A leader that could not win it waits for longer.
    fn longest_silence(&self, core: &RaftCore, last_contact: Time) -> Duration {
        let config = &core.config;
        // A retiring replica's voters may be retiring too, and would then grant no pre-vote. And it would exit before a
        // stalled link had carried its release.
        if core.retiring || !self.was_replaceable(core, last_contact) {
            config.grace_period()
        } else if self.has_large_tail(core) {
            // Its requests for votes would wait behind those writes.
            config.queue_timeout()
        } else {
            config.step_down_timeout()
        }
    }

    /// Whether the tail is half a batch or more of large writes. Flow control keeps the queue of small writes short.
    fn has_large_tail(&self, core: &RaftCore) -> bool {
        let Tail { entries, bytes, .. } = self.tail(core, Time::ZERO);
        bytes > core.config.batch_bytes / 2 && bytes >= entries.saturating_mul(core.config.large_write_bytes())
    }

    /// Asks the voters to wait, ahead of the large writes that may fill the link. That goes on for a while, because the
    /// groups of a node take turns at large writes.
    pub(super) fn warn_of_a_queue(&mut self, core: &RaftCore, now: Time, out: &mut Vec<Message>) {
        if self.has_large_tail(core) {
            self.warn_until = now + core.config.grace_period();
        }
        if (self.warn_at..self.warn_until).contains(&now) && self.has_lease(now) {
            self.warn_at = now + core.config.lease / 2;
            let others = core.log.membership().voters().filter(|it| it.id != core.id);
            out.extend(others.map(|it| core.message(it.id, Body::Congested)));
        }
    }

    /// Notes that follower `id` is putting off an election. A quorum that does so keeps the leader, but gives no lease.
    pub(crate) fn on_receiving(&mut self, core: &RaftCore, now: Time, id: NodeId, wait: Duration) {
        let until = now + wait.min(core.config.batch_limit());
        self.followers.entry(id).and_modify(|progress| progress.waits_until = until.max(progress.waits_until));
        let waits_until = self.quorum_value(core, Time::NEVER, |progress| Some(progress.waits_until));
        self.quorum_waits_until = self.quorum_waits_until.max(waits_until.unwrap_or(Time::ZERO));
    }

    /// Notes the answer to a probe that was `sent` then. A late one shows a queue, in which the next may take longer still.
    /// The follower has seen that too.
    pub(super) fn note_answer(&mut self, core: &RaftCore, now: Time, id: NodeId, sent: Time) {
        if now - sent > core.config.lease / 2 {
            self.on_receiving(core, now, id, core.config.batch_limit());
        }
    }

    /// Without a lease, looks at the bytes `received` from each silent follower. Its responses may be behind them.
    pub(crate) fn review_inflow(&mut self, core: &RaftCore, now: Time, mut received: impl FnMut(NodeId) -> u64) {
        if self.has_lease(now) {
            return;
        }
        let mut is_queued = false;
        for (&id, progress) in &mut self.followers {
            let is_silent = progress.heard().is_some_and(|round_id| now >= round_id.lease_end());
            is_queued |= is_silent && progress.inflow.read(now, received(id), &core.config) > Some(0);
        }
        if is_queued {
            let latest = self.last_contact() + core.config.lease * LEASES_IN_A_QUEUE;
            self.quorum_waits_until = self.quorum_waits_until.max(latest.min(now + core.config.lease));
        }
    }

    /// Whether the followers alone were a quorum at some time in the lease before `then`. If not, they probably cannot
    /// elect another leader, and stepping down would only add an election to the outage. They may merely be unreachable
    /// from here, so the leader still steps down eventually.
    fn was_replaceable(&self, core: &RaftCore, then: Time) -> bool {
        let answered = |id| self.followers.get(&id).and_then(|progress| progress.disk_state.zip(progress.heard()));
        let without_it = core.log.membership().quorum_value(answered).map_or(self.elected_at, |round_id| round_id.sent);
        then - without_it < core.config.lease
    }
}
