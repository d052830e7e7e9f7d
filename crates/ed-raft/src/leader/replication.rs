//! Sending the log, and drawing conclusions from the answers.

use super::Leader;
use super::progress::{FollowerState, Progress, Transfer};
use crate::local::Local;
use crate::log::trim;
use crate::{Answer, Append, Body, Entry, Header, Index, Message, NodeId, Offer, Outcome, Stamp, Time};

impl Leader {
    /// Sends a round: new entries to each follower that can take them, and heartbeats if they are due or wanted.
    pub(crate) fn poll_messages(&mut self, local: &mut Local, now: Time, out: &mut Vec<Message>) {
        // A host that is behind may have read its clock before the pulses. A later round must not win a shorter lease.
        let now = now.max(self.pulsed_at);
        self.review_handover(local, now);
        let is_heartbeat = now >= self.heartbeat_at;
        if is_heartbeat {
            self.heartbeat_at = now.next_multiple_of(local.config.heartbeat);
        }
        let wanted = std::mem::take(&mut self.round_wanted);
        let stamp = Stamp { round: self.round + 1, sent: now, lease: local.config.lease };
        let (floor, before) = (self.floor(local), out.len());

        for (&id, progress) in &mut self.followers {
            let mut send = |after: Index, entries: Vec<Entry>| {
                let previous = local.log.position(after).unwrap_or(local.log.base());
                let append = Append { stamp, previous, entries, commit: local.log.commit(), floor };
                out.push(local.message(id, Body::Append(append)));
            };
            let sent_entries = stream(local, id, progress, &mut send);
            // Entries are answered only once they are flushed, and the lease must not depend on anybody's disk.
            if is_heartbeat || (wanted && !sent_entries) {
                send(progress.sent, Vec::new());
            }
            // Voters give a new leader little time, and its first append may wait behind other groups' entries.
            if self.round == 0 || (is_heartbeat && progress.followed.round < self.heartbeat_round) {
                out.push(local.message(id, Body::Pulse(stamp)));
            }
        }
        if is_heartbeat {
            self.heartbeat_round = stamp.round;
            out.extend(self.farewells(local, now));
        }

        if is_heartbeat || wanted || out.len() > before {
            self.round = stamp.round;
            self.confirm(local, stamp);
            out.extend(self.release_message(local));
        }
    }

    /// Sends a round of pulses, if the host has let a whole heartbeat go by.
    pub(crate) fn pulse(&mut self, local: &mut Local, now: Time) {
        let is_lapse = (local.config.heartbeat..local.config.longest_lapse()).contains(&(now - self.heartbeat_at));
        if is_lapse && now >= self.pulsed_at + local.config.heartbeat {
            self.pulsed_at = now;
            self.round += 1;
            let stamp = Stamp { round: self.round, sent: now, lease: local.config.lease };
            self.followers.keys().for_each(|&id| local.send(id, Body::Pulse(stamp)));
            self.confirm(local, stamp);
        }
    }

    pub(crate) fn followers(&self) -> impl Iterator<Item = FollowerState> {
        self.followers.iter().map(|(&id, progress)| progress.state(id))
    }

    pub(crate) fn limit_in_flight(&mut self, id: NodeId, bytes: u64) {
        self.followers.entry(id).and_modify(|progress| progress.limit = bytes);
    }

    pub(crate) fn on_answer(&mut self, local: &mut Local, now: Time, sender: Header, answer: Answer) {
        // An answer to a round that was never sent would pass barriers that nobody has heard of.
        if answer.stamp.round > self.round {
            return;
        }
        let Some(progress) = self.followers.get_mut(&sender.from) else { return };
        let incarnation = sender.standing.incarnation;
        if progress.standing.is_none_or(|known| known.incarnation != incarnation) {
            if answer.stamp.round <= progress.met_in_round {
                return;
            }
            // Nothing that another incarnation said holds for this one.
            if progress.standing.is_some() {
                *progress = Progress::new(local.log.last().index, self.round);
            }
            progress.met_in_round = self.round;
        }
        if Some(answer.stamp) >= progress.answered {
            progress.standing = Some(sender.standing);
            progress.answered = Some(answer.stamp);
            progress.phase = answer.phase;
            progress.round_trip = progress.round_trip.min(now - answer.stamp.sent);
        }
        if answer.outcome != Outcome::Present {
            progress.followed = progress.followed.max(answer.stamp);
        }
        match answer.outcome {
            Outcome::Matched { held, flushed } => progress.on_matched(&local.log, held, flushed),
            Outcome::Missing(theirs) => progress.on_missing(&local.log, theirs, answer.stamp.round, self.round),
            Outcome::Present => {}
        }
        self.admit(local, sender.from, incarnation);
        self.advance_commit(local);
        self.review_handover(local, now);
        self.confirm(local, Stamp { round: self.round, sent: now, lease: local.config.lease });
    }

    /// Whether the next round would send anything but heartbeats that are due.
    pub(crate) fn has_unsent(&self, local: &Local) -> bool {
        self.round_wanted || self.followers.values().any(|progress| progress.sent < local.log.last().index)
    }

    /// Commits what a quorum has flushed. This replica too counts only for what it has flushed.
    pub(crate) fn advance_commit(&mut self, local: &mut Local) {
        let flushed = self.agreed(local, local.disk.flushed(), |progress| Some(progress.flushed));
        // An entry of an earlier term can be on a quorum and still be replaced, so it commits only behind one of ours.
        let ours = flushed.and_then(|index| local.log.position(index)).filter(|entry| entry.term == local.term());
        if let Some(entry) = ours {
            // Tell the followers at once that the epoch has begun: the previous leader's clients are waiting to know.
            self.round_wanted |= local.log.ledger().epoch() != local.term();
            local.log.commit_to(entry.index);
            while self.speculation.pop_front_if(|(index, _)| *index <= entry.index).is_some() {}
            trim(&mut self.speculation);
        }
        local.try_prove();
    }

    /// Renews the lease, and lets barriers through. This replica agrees with itself up to `own`.
    fn confirm(&mut self, local: &Local, own: Stamp) {
        self.confirmed = self.confirmed.max(self.agreed(local, own, |progress| progress.answered));
        let promised = self.agreed(local, own.lease_end(), |progress| progress.answered.map(Stamp::lease_end));
        self.lease_end = self.lease_end.max(promised.unwrap_or(Time::ZERO));
    }

    /// The index after which entries must stay in memory: for some follower, or for this replica should it crash.
    pub(crate) fn floor(&self, local: &Local) -> Index {
        let floors =
            self.followers.values().filter_map(|follower| follower.floor(&local.log, local.config.buffer_bytes));
        floors.fold(local.log.commit().min(local.disk.flushed()), Index::min)
    }

    /// How many committed entries a follower has yet to flush.
    pub(crate) fn lag(&self, local: &Local, id: NodeId) -> Option<u64> {
        self.followers.get(&id).map(|progress| local.log.commit().since(progress.flushed))
    }

    pub(crate) fn snapshot_wanted(&self, local: &Local, now: Time) -> Option<NodeId> {
        let wants = |progress: &Progress| progress.is_stranded(&local.log) && !progress.is_awaiting_snapshot();
        self.followers.iter().find(|(_, it)| wants(it) && it.can_take_snapshot(local, now)).map(|(&id, _)| id)
    }

    pub(crate) fn offer_snapshot(&mut self, local: &Local, to: NodeId, bytes: u64) -> Option<Offer> {
        self.followers.get_mut(&to)?.transfer = Some(Transfer { last: local.log.commit(), bytes, arrived: false });
        Some(Offer { header: local.header(), ledger: local.log.ledger().clone() })
    }

    pub(crate) fn has_transfer(&self) -> bool {
        self.followers.values().any(|progress| progress.transfer.is_some())
    }

    pub(crate) fn is_awaiting_snapshot(&self, id: NodeId) -> bool {
        self.followers.get(&id).is_some_and(Progress::is_awaiting_snapshot)
    }

    pub(crate) fn abandon_snapshot(&mut self, id: NodeId) {
        if let Some(progress) = self.followers.get_mut(&id) {
            progress.transfer = None;
        }
    }
}

/// Sends one follower as many entries as it has credit for. Returns whether there were any.
fn stream(local: &Local, id: NodeId, progress: &mut Progress, send: &mut impl FnMut(Index, Vec<Entry>)) -> bool {
    // A learner cannot campaign, so it must never hold the best log: an election that needs every vote would be stuck.
    let end = if local.log.roster().is_voter(id) { local.log.last().index } else { local.log.commit() };
    let start = progress.sent;
    while progress.sent < end && !progress.is_stranded(&local.log) && progress.credit(&local.config) > 0 {
        let after = progress.sent;
        let entries = local.log.batch(after, end, local.config.batch_bytes.min(progress.credit(&local.config)));
        let last = after + entries.len() as u64;
        progress.on_sent(last, local.log.bytes(after, last));
        send(after, entries);
    }
    progress.sent > start
}
