//! A leader's part of [flow control](crate::flow): it times round trips, and makes writers wait.

use std::collections::BTreeMap;
use std::time::Duration;

use ed_raft::{FollowerState, Index, NodeId, Time};
use smallvec::SmallVec;

use super::{Now, Shard, Urgency};
use crate::flow::tuning::PACKET_BYTES;
use crate::flow::{Limits, Packets, Sample, Traffic, WriteRate, Writers};

/// A leader's state of flow control, for one term.
#[derive(Debug, Default)]
pub(super) struct Flow {
    streams: BTreeMap<NodeId, Stream>,
    /// The round trips that have ended since the last collection: for each follower, at most an append's and a snapshot's.
    samples: Vec<(NodeId, Sample)>,
    /// The tail at which writers wait.
    pub(super) limit: Option<u64>,
    /// While writers are paced, the time in which they may write one `limit`, and when they may write next.
    pace: Option<Duration>,
    next_write_at: Time,
    /// A lease after a writer last had to wait, for flow control or for the window.
    overloaded_until: Time,
    /// The longest queue on the way to any follower.
    pub(super) queue: Duration,
    writers: Writers,
    /// The bytes appended since the last collection.
    unsent: u64,
}

/// The traffic to one follower.
#[derive(Debug, Default)]
struct Stream {
    /// The append whose round trip is being timed, with its last index.
    timed: Option<(Index, Sample)>,
    packets: Packets,
    /// [`FollowerState::answered`] as of the last round. A long step in it is the end of an outage.
    answered: Time,
    /// The commit index at the last round that the follower took part in. Short of that, the follower is catching up.
    committed: Index,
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
            self.note_overload(now);
            return Err(Throttled);
        }
        let before = self.flow.unsent;
        let outcome = write(self);
        let bytes = self.flow.unsent - before;
        rate.add(bytes);
        if let Some(limit) = self.flow.limit {
            self.flow.writers.note(rate, bytes, limit);
            if let Some(pace) = self.flow.pace {
                // Paced writers may be woken as late as the next heartbeat, and may then make up for that.
                let unused = (now.time - self.flow.next_write_at).saturating_sub(self.replica.config().heartbeat);
                // A write that is larger than the limit takes one round trip, like the limit.
                let share = bytes.min(limit) as f64 / limit as f64;
                self.flow.next_write_at = self.flow.next_write_at + unused + pace.mul_f64(share);
            }
        }
        Ok(outcome)
    }

    /// Whether the tail is at the limit, or writers are ahead of their pace. A shard that takes no writes at all
    /// refuses them for its own reason.
    pub(super) fn is_throttling(&self, now: Now) -> bool {
        let is_at = |limit| self.replica.tail(now.time).is_some_and(|tail| tail.bytes >= limit);
        let is_early = self.flow.pace.is_some() && now.time < self.flow.next_write_at;
        (is_early || self.flow.limit.is_some_and(is_at)) && self.writable(now).is_ok()
    }

    /// Takes in that a writer has had to wait.
    pub(super) fn note_overload(&mut self, now: Now) {
        self.flow.overloaded_until = now.time + self.replica.config().lease;
    }

    /// The bytes that any follower may have in flight, as entries or as a snapshot. With more than the tail, a follower
    /// gains on its leader. Paced writers keep the tail short for that follower's sake, which must not lower its share.
    pub(super) fn catch_up_share(&self, now: Now) -> u64 {
        let tail = self.replica.tail(now.time).unwrap_or_default().bytes;
        tail.max(self.flow.pace.and(self.flow.limit).unwrap_or(0)) * 3 / 2
    }

    /// Counts a write of so many `bytes`, and has it sent when it should be.
    pub(super) fn note_unsent(&mut self, now: Now, bytes: u64) {
        self.flow.unsent += bytes;
        if self.flow.limit.is_some() {
            // Writers will soon be waiting for these to commit.
            self.schedule(Urgency::Awaited);
        } else if self.urgency < Urgency::Writes {
            self.schedule(self.urgency_of_unsent(now));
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

    /// How soon a leader should be collected from, after an answer that leaves it with something to do.
    pub(super) fn urgency_after_answer(&self) -> Urgency {
        let can_catch_up = |follower: FollowerState| self.traffic_to(&follower) == Traffic::CatchUp;
        if !self.flow.samples.is_empty() && self.replica.followers().any(can_catch_up) {
            Urgency::Awaited
        } else if self.flow.unsent == 0 || !self.output.woken.is_empty() {
            Urgency::Writes
        } else {
            Urgency::Idle
        }
    }

    fn traffic_to(&self, follower: &FollowerState) -> Traffic {
        let committed =
            self.flow.streams.get(&follower.id).map_or(self.replica.committed_meta().last().index, |it| it.committed);
        if follower.sent < committed { Traffic::CatchUp } else { Traffic::Live }
    }

    /// Gathers the protocol's messages. As a leader, it sends only within `limits` and the bound on [`Packets`].
    pub(super) fn send_within(&mut self, now: Now, limits: &mut Limits) {
        let config = self.replica.config().clone();
        self.flow.samples.drain(..).for_each(|(id, sample)| limits.observe(id, sample, config.in_flight_bytes));
        let before: SmallVec<[_; 4]> = self.replica.followers().map(|it| (it, self.traffic_to(&it))).collect();
        self.flow.streams.retain(|&id, _| before.iter().any(|(it, _)| it.id == id));
        let share = self.catch_up_share(now);
        for (follower, traffic) in &before {
            let stream = self.flow.streams.entry(follower.id).or_default();
            let earlier = std::mem::replace(&mut stream.answered, follower.answered);
            if earlier > Time::ZERO && follower.answered - earlier > config.lease {
                limits.slow_catch_up(follower.id, earlier..follower.answered, config.lease);
            }
            stream.packets.begin_round(now.time, follower, &config);
            let limit = limits.bytes(follower.id, *traffic).map(|limit| limit.max(share));
            self.replica.limit_in_flight(follower.id, if stream.packets.is_paused() { Some(0) } else { limit });
        }

        self.replica.poll_messages(now.time, &mut self.output.messages);
        let written = std::mem::take(&mut self.flow.unsent);
        for (after, (before, traffic)) in self.replica.followers().zip(&before) {
            let Stream { timed, packets, committed, .. } = self.flow.streams.entry(after.id).or_default();
            self.output
                .messages
                .retain(|it| it.to != after.id || packets.passes(now.time, &it.body, [before, &after], &config));
            if !packets.is_paused() {
                *committed = self.replica.committed_meta().last().index;
            }
            limits.pacing.count(
                now.time,
                after.id,
                after.in_flight_bytes - before.in_flight_bytes,
                written,
                config.lease,
            );
            // After a rewind, the answer would be to another append.
            timed.take_if(|(last, _)| *last > before.sent);
            if after.sent > before.sent {
                timed.get_or_insert((after.sent, Sample::begin(now.time, *traffic, after.in_flight_bytes)));
            }
        }

        self.flow.queue = before.iter().map(|(it, _)| limits.queue(it.id)).max().unwrap_or_default();
        self.limit_writers(now, &before, limits);
    }

    /// Sets what writers must keep to, by the limits of the fastest quorum.
    fn limit_writers(&mut self, now: Now, followers: &[(FollowerState, Traffic)], limits: &mut Limits) {
        let (membership, config) = (self.replica.membership(), self.replica.config());
        let voters = || followers.iter().filter(|(it, _)| membership.is_voter(it.id));
        let is_overloaded = now.time < self.flow.overloaded_until;
        for (follower, traffic) in voters().filter(|_| is_overloaded) {
            let is_behind = *traffic == Traffic::CatchUp;
            if is_behind && (follower.in_flight_bytes > 0 || self.replica.is_awaiting_snapshot(follower.id)) {
                limits.pacing.request(follower.id, now.time + config.heartbeat * 2);
            }
        }

        // The leader's own disk is one of a quorum, and the voters with the highest limits are the rest.
        let live = voters().filter(|(_, traffic)| *traffic == Traffic::Live);
        let mut highest: SmallVec<[_; 4]> =
            live.map(|(it, _)| (limits.bytes(it.id, Traffic::Live).unwrap_or(u64::MAX), it.id)).collect();
        highest.sort_unstable_by(|a, b| b.cmp(a));
        highest.truncate(membership.voters().count() / 2);
        let slowest = highest.last().filter(|(limit, _)| is_overloaded || *limit < u64::MAX);
        // What cannot be in flight would queue in the leader, where no round trip shows the queue.
        self.flow.limit = slowest.map(|&(limit, _)| limit.min(config.in_flight_bytes));
        if self.flow.pace.is_none() {
            self.flow.next_write_at = now.time;
        }
        self.flow.pace = slowest.and_then(|&(_, id)| limits.pace(now.time, id));
    }

    /// Ends the timing of an append, if `from` has just said that it is flushed.
    pub(super) fn time_answer(&mut self, now: Now, from: NodeId) {
        let Some(follower) = self.replica.followers().find(|it| it.id == from) else { return };
        let Some(stream) = self.flow.streams.get_mut(&from) else { return };
        if let Some((_, sample)) = stream.timed.take_if(|(last, _)| *last <= follower.flushed) {
            self.end_sample(now, from, sample);
        }
    }

    /// Ends the timing of a round trip to follower `id`.
    pub(super) fn end_sample(&mut self, now: Now, id: NodeId, sample: Sample) {
        let Some(follower) = self.replica.followers().find(|it| it.id == id) else { return };
        let [own, theirs] = self.reports.loads(id);
        self.flow.samples.push((id, sample.end(now.time, follower.round_trip, own, theirs)));
    }
}
