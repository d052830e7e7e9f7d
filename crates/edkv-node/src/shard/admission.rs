//! A leader's part of [flow control](crate::flow): it keeps a stream for each follower, and makes writers wait.

use std::time::Duration;

use ed_raft::{FollowerState, Index, NodeId};
use smallvec::SmallVec;

use super::{Now, Shard, Urgency};
use crate::flow::tuning::PACKET_BYTES;
use crate::flow::{Stream, WriteRate, Writers};

/// The state of flow control in one term.
#[derive(Debug, Default)]
pub(super) struct Flow {
    streams: Vec<(NodeId, Stream)>,
    /// The tail at which writers wait: the limit of the streams that make a quorum.
    limit: Option<u64>,
    writers: Writers,
    /// The bytes appended since the last round.
    unsent: u64,
}

/// A write must wait until more of the tail has committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Throttled;

impl Shard {
    /// Runs `write` for a connection that has been writing at `rate`, unless that connection must wait.
    pub fn admit<T>(
        &mut self,
        now: Now,
        rate: &mut WriteRate,
        write: impl FnOnce(&mut Self) -> T,
    ) -> Result<T, Throttled> {
        rate.advance(now.time);
        if self.is_throttling(now) && !self.flow.writers.is_light(rate) {
            self.throttled += 1;
            return Err(Throttled);
        }
        let before = self.flow.unsent;
        let outcome = write(self);
        let bytes = self.flow.unsent - before;
        rate.add(bytes);
        if let Some(limit) = self.flow.limit {
            self.flow.writers.note(rate, bytes, limit);
        }
        Ok(outcome)
    }

    /// Whether the tail is at the limit. A shard that takes no writes at all refuses them for its own reason.
    pub(super) fn is_throttling(&self, now: Now) -> bool {
        let is_at = |limit| self.replica.tail(now.time).is_some_and(|tail| tail.bytes >= limit);
        self.flow.limit.is_some_and(is_at) && self.writable(now).is_ok()
    }

    /// The limit on the tail if there is one, and the longest queue on the way to any follower.
    pub(super) fn flow_status(&self) -> (Option<u64>, Duration) {
        (self.flow.limit, self.flow.streams.iter().map(|(_, stream)| stream.queue()).max().unwrap_or_default())
    }

    /// Counts a write of so many `bytes`, and has it sent when it should be.
    pub(super) fn note_unsent(&mut self, now: Now, bytes: u64) {
        self.flow.unsent += bytes;
        if self.flow.limit.is_some() {
            // Writers will soon be waiting for these to commit.
            self.stir(Urgency::Awaited);
        } else if self.urgency < Urgency::Writes {
            self.stir(self.urgency_of_unsent(now));
        }
    }

    /// Writes go with the next heartbeat if they are few, or if earlier ones are slow to commit: more packets would then
    /// only add to a crowded network. But that wait must take only a small part of the window.
    fn urgency_of_unsent(&self, now: Now) -> Urgency {
        let (config, tail) = (self.replica.config(), self.replica.tail(now.time).unwrap_or_default());
        let is_worth_a_packet = self.flow.unsent >= PACKET_BYTES && tail.age < config.heartbeat;
        let would_fill_the_window = 4 * config.heartbeat > config.window.age
            || 4 * tail.entries > config.window.entries
            || 4 * tail.bytes > config.window.bytes;
        if is_worth_a_packet || would_fill_the_window { Urgency::Writes } else { Urgency::Idle }
    }

    /// How soon a leader should send, after an answer that leaves it with entries to send.
    pub(super) fn urgency_after_answer(&self) -> Urgency {
        let has_room = |follower: FollowerState| {
            let limit = self.stream_to(follower.id).and_then(Stream::limit);
            follower.sent < self.replica.ledger().last().index && limit.is_none_or(|it| follower.in_flight_bytes < it)
        };
        match self.replica.followers().any(has_room) {
            true => Urgency::Awaited,
            false if self.flow.unsent == 0 || !self.output.woken.is_empty() => Urgency::Writes,
            false => Urgency::Idle,
        }
    }

    /// Gathers the protocol's messages. As a leader, it sends entries only within the streams' limits.
    pub(super) fn send_within_limits(&mut self, now: Now) {
        if self.leading.is_none() {
            return self.replica.poll_messages(now.time, &mut self.output.messages);
        }
        let followers: SmallVec<[FollowerState; 4]> = self.replica.followers().collect();
        let (commit, tail) = (self.replica.ledger().last().index, self.replica.tail(now.time).unwrap_or_default());
        let streams = &mut self.flow.streams;
        if !streams.iter().map(|(id, _)| *id).eq(followers.iter().map(|follower| follower.id)) {
            let mut old = std::mem::take(streams);
            let mut take = |id| old.extract_if(.., |(other, _)| *other == id).next().unwrap_or((id, Stream::default()));
            *streams = followers.iter().map(|follower| take(follower.id)).collect();
        }
        for ((id, stream), follower) in streams.iter_mut().zip(&followers) {
            self.replica.limit_in_flight(*id, stream.before_sending(follower, commit, tail.bytes));
        }
        let were_sent: SmallVec<[Index; 4]> = followers.iter().map(|follower| follower.sent).collect();

        self.replica.poll_messages(now.time, &mut self.output.messages);
        for (((_, stream), follower), was_sent) in
            self.flow.streams.iter_mut().zip(self.replica.followers()).zip(were_sent)
        {
            stream.after_sending(now.time, &follower, was_sent);
        }
        self.flow.unsent = 0;
        self.update_limit();
    }

    /// Follows an answer from `from`.
    pub(super) fn time_answer(&mut self, now: Now, from: NodeId) {
        let (loads, most) = (self.reports.loads(from), self.replica.config().in_flight_bytes);
        let stream = self.flow.streams.iter_mut().find(|(id, _)| *id == from);
        let follower = self.replica.followers().find(|it| it.id == from);
        if let Some(((_, stream), follower)) = stream.zip(follower) {
            stream.on_answer(now.time, &follower, loads, most);
            self.update_limit();
        }
    }

    /// The leader's own disk makes one of a quorum, and the voters with the highest limits make the rest.
    fn update_limit(&mut self) {
        let roster = self.replica.roster();
        let live = self.flow.streams.iter().filter(|(id, stream)| roster.is_voter(*id) && !stream.is_behind());
        let mut limits: SmallVec<[u64; 4]> = live.map(|(_, stream)| stream.limit().unwrap_or(u64::MAX)).collect();
        limits.sort_unstable_by(|a, b| b.cmp(a));
        limits.truncate(roster.voters().count() / 2);
        self.flow.limit = limits.last().copied().filter(|&limit| limit < u64::MAX);
    }

    fn stream_to(&self, follower: NodeId) -> Option<&Stream> {
        self.flow.streams.iter().find(|(id, _)| *id == follower).map(|(_, stream)| stream)
    }
}
