//! What a leader sends in one round: it times round trips, keeps each follower within the thread's [`Limits`], and then
//! tells the [`Throttle`] what writers must wait for.

use std::time::Duration;

use ed_raft::{Config, FollowerState, Index, Message, NodeId, Replica, Time};
use smallvec::SmallVec;

use crate::flow::tuning::{IN_FLIGHT_FOR, LEASES_OF_YIELDING, LONGEST_TRIP_OF_YIELDING, PACKET_BYTES};
use crate::flow::{Limits, Load, Packets, Sample, Traffic};
use crate::replica::gate::Throttle;

/// See [`Recipient::most_in_flight`].
const LAGGING_HOME_FACTOR: u64 = 4;

/// A follower at the start of a round, and what the rest of the shard knows of it.
pub(in crate::replica) struct Recipient {
    pub(in crate::replica) state: FollowerState,
    /// The most bytes in flight that its disk and its memory allow.
    pub(in crate::replica) room: Option<u64>,
    /// Whether it is a voter that has room, so that writers may wait for it.
    pub(in crate::replica) can_keep_up: bool,
    /// Whether it is the shard's home, and so takes the lead once it has caught up.
    pub(in crate::replica) is_home: bool,
    /// See [`Load::slow_flushes`].
    pub(in crate::replica) disk_wait: Duration,
    /// If it is being sent a snapshot's keys, the bytes of those since the last round.
    pub(in crate::replica) snapshot_bytes: Option<u64>,
}

#[derive(Debug, Default)]
pub(in crate::replica) struct Sender {
    /// One for each follower of the last round, in the same order.
    streams: SmallVec<[Stream; 2]>,
    /// The round trips that have ended since the last round: at most one append and one snapshot chunk for each
    /// follower.
    samples: SmallVec<[(NodeId, Sample); 2]>,
    /// The new home that heavy writers wait for. It gives them no credit.
    draining_for: Option<NodeId>,
    /// The longest queue on the way to any follower.
    queue: Duration,
    /// The size of the tail at the last round.
    tail: u64,
    /// Decaying sums of the bytes committed: over about the window's age, and over about [`IN_FLIGHT_FOR`].
    drained: [f32; 2],
    drained_at: Time,
}

/// The traffic to one follower.
#[derive(Debug, Default)]
struct Stream {
    to: NodeId,
    /// The append whose round trip is being timed, with its last index.
    timed: Option<(Index, Sample)>,
    packets: Packets,
    /// [`FollowerState::answered`] at the last round. A large increase marks the end of an outage.
    answered: Time,
    /// When the follower first answered in this term, or after its last outage.
    returned_at: Time,
    /// The commit index at the last round that the follower took part in. A follower that has not been sent this index
    /// is catching up.
    committed: Index,
}

impl Recipient {
    /// Where flushes are slow, the `usual` bound sets the pace of every follower, and so one that is behind never gains on the
    /// quorum. A home must gain, and may have more.
    fn most_in_flight(&self, now: Time, replica: &Replica, usual: u64) -> u64 {
        let Config { lease, window, .. } = *replica.config();
        let must_gain = self.is_home
            && self.disk_wait > IN_FLIGHT_FOR
            && now - self.state.answered < lease
            && self.state.flushed < replica.committed_meta().last().index;
        if must_gain { usual.saturating_mul(LAGGING_HOME_FACTOR).min(window.bytes).max(usual) } else { usual }
    }

    /// The backlog at which writers wait for this follower, if they are paced to it. `limit` is the quorum's.
    fn paced_limit(&self, limit: Option<u64>, limits: &Limits) -> Option<u64> {
        let limit = limit.filter(|_| self.can_keep_up && limits.pacing.applies_to(self.state.id))?;
        Some(limit.min(limits.bytes(self.state.id, Traffic::Live).unwrap_or(limit)))
    }

    /// The bytes that this follower may have in flight if writers are paced to it, and otherwise 0. This is more than
    /// writers may add, so that the follower gains. The quorum's `limit` has no say: it cannot grow while writers wait
    /// for the follower.
    pub(in crate::replica) fn paced_share(&self, limit: Option<u64>, limits: &Limits) -> u64 {
        let share = |limit| limits.bytes(self.state.id, Traffic::Live).unwrap_or(limit) * 3 / 2;
        self.paced_limit(limit, limits).map_or(0, share)
    }

    /// What writers may add for this follower's sake, if they wait for it. It has just been `sent` so many bytes.
    fn credit(&self, after: &FollowerState, sent: u64, limit: u64, throttle: &Throttle) -> Option<i64> {
        match after.unsent_bytes.map(|unsent| after.in_flight_bytes + unsent) {
            Some(backlog) if backlog < limit => Some((limit - backlog) as i64),
            // A follower whose snapshot has yet to begin could give no credit.
            None if self.snapshot_bytes.is_none() => None,
            _ => Some(throttle.credit_of(after.id) + sent as i64 / 3),
        }
    }
}

impl Sender {
    /// Gathers Raft's messages, as far as `limits` and [`Packets`] allow, and then sets the `throttle`.
    pub(in crate::replica) fn send(
        &mut self,
        now: Time,
        replica: &mut Replica,
        (recipients, draining_for): (&[Recipient], Option<NodeId>),
        throttle: &mut Throttle,
        limits: &mut Limits,
        out: &mut Vec<Message>,
    ) {
        self.draining_for = draining_for;
        let most = self.most_in_flight(replica.config());
        let is_home = |id| recipients.iter().any(|it| it.is_home && it.state.id == id);
        self.samples.drain(..).for_each(|(id, sample)| limits.observe(id, is_home(id), sample, most));
        self.track(recipients);
        let before: SmallVec<[_; 4]> = recipients.iter().map(|it| (it, self.traffic_to(replica, &it.state))).collect();
        let tail = replica.tail(now).unwrap_or_default().bytes;
        for (&(recipient, traffic), stream) in before.iter().zip(&mut self.streams) {
            // A follower may have more in flight than writers may add, so that a lagging follower catches up.
            let yields = traffic == Traffic::CatchUp && stream.yields(now, replica, recipient, limits);
            let share = recipient.paced_share(throttle.limit(), limits).max(if yields { 0 } else { tail * 3 / 2 });
            let limit = stream.begin_round(now, replica, (&recipient.state, traffic), share, limits);
            let most = recipient.most_in_flight(now, replica, most);
            let raised = (most > replica.config().in_flight_bytes).then_some(most);
            replica.limit_in_flight(recipient.state.id, limit.into_iter().chain(recipient.room).min(), raised);
        }
        replica.poll_messages(now, out);
        for ((after, &(recipient, traffic)), stream) in replica.followers().zip(&before).zip(&mut self.streams) {
            // Catching up has a lower priority than live entries, unless writers are paced to the follower.
            let traffic = recipient.paced_limit(throttle.limit(), limits).map_or(traffic, |_| Traffic::Live);
            stream.end_round(now, replica, [&recipient.state, &after], traffic, out);
        }

        self.queue = recipients.iter().map(|it| limits.queue(it.state.id)).max().unwrap_or_default();
        let committed = (std::mem::replace(&mut self.tail, tail) + throttle.unsent()).saturating_sub(tail);
        for (sum, span) in self.drained.iter_mut().zip([replica.config().window.age, IN_FLIGHT_FOR]) {
            *sum = *sum / (1.0 + (now - self.drained_at).div_duration_f32(span)) + committed as f32;
        }
        self.drained_at = self.drained_at.max(now);
        let limit = self.quorum_limit(now, replica, &before, limits);
        let credit = |(after, recipient): (FollowerState, &Recipient)| {
            let sent = after.in_flight_bytes - recipient.state.in_flight_bytes + recipient.snapshot_bytes.unwrap_or(0);
            limits.pacing.count(now, after.id, sent, committed, replica.config());
            let credit = match draining_for == Some(after.id) {
                true => 0,
                false => recipient.credit(&after, sent, recipient.paced_limit(limit, limits)?, throttle)?,
            };
            Some((after.id, credit))
        };
        let credits = replica.followers().zip(recipients).filter_map(credit).collect();
        throttle.end_poll(limit, credits, draining_for.is_some());
    }

    fn track(&mut self, recipients: &[Recipient]) {
        let ids = recipients.iter().map(|it| it.state.id);
        if !ids.clone().eq(self.streams.iter().map(|it| it.to)) {
            let mut old = std::mem::take(&mut self.streams);
            let mut take = |to| old.iter().position(|it| it.to == to).map(|place| old.swap_remove(place));
            self.streams = ids.map(|to| take(to).unwrap_or(Stream { to, ..Stream::default() })).collect();
        }
    }

    fn stream_to(&mut self, id: NodeId) -> Option<&mut Stream> {
        self.streams.iter_mut().find(|it| it.to == id)
    }

    /// The most bytes in flight to a follower. A fixed bound would cap a shard's rate, or be too large for a slow link.
    fn most_in_flight(&self, config: &Config) -> u64 {
        // The short sum follows a surge, and the long one outlasts a hiccup.
        let [long, short] = self.drained;
        let recent = short.max(long * IN_FLIGHT_FOR.div_duration_f32(config.window.age).min(1.0));
        config.in_flight_bytes.max((recent as u64).min(config.window.bytes))
    }

    /// The size of the tail at which heavy writers wait for the fastest quorum.
    fn quorum_limit(
        &self,
        now: Time,
        replica: &Replica,
        all: &[(&Recipient, Traffic)],
        limits: &Limits,
    ) -> Option<u64> {
        let membership = replica.membership();
        // The fastest quorum is the leader and the voters with the highest limits.
        let live = all.iter().filter(|(it, traffic)| membership.is_voter(it.state.id) && *traffic == Traffic::Live);
        let mut highest: SmallVec<[_; 4]> =
            live.map(|(it, _)| limits.bytes(it.state.id, Traffic::Live).unwrap_or(u64::MAX)).collect();
        highest.sort_unstable_by(|a, b| b.cmp(a));
        let limit = highest.into_iter().take(membership.voters().count() / 2).next_back()?;
        // Entries beyond this bound would queue in the leader, where round trips do not measure the queue.
        let most = self.most_in_flight(replica.config()) / 3 * 2;
        if limit == u64::MAX {
            return limits.pacing.is_overloaded(now).then_some(most);
        }
        // A limit grows large while few shards use it. If every shard then used it at once, the tails would outlast the
        // window. So a shard is also limited to what it has lately committed.
        Some(limit.min(most).min(PACKET_BYTES + self.drained[0] as u64))
    }

    pub(super) fn traffic_to(&self, replica: &Replica, follower: &FollowerState) -> Traffic {
        let stream = self.streams.iter().find(|it| it.to == follower.id);
        let committed = stream.map_or(replica.committed_meta().last().index, |it| it.committed);
        let is_live = follower.sent >= committed || self.draining_for == Some(follower.id);
        if is_live { Traffic::Live } else { Traffic::CatchUp }
    }

    /// The timing of an append, if `follower` has just reported the append as flushed.
    pub(in crate::replica) fn take_answered(&mut self, follower: &FollowerState) -> Option<Sample> {
        let (_, sample) = self.stream_to(follower.id)?.timed.take_if(|(last, _)| *last <= follower.flushed)?;
        Some(sample)
    }

    /// Ends the timing of a round trip to `follower`, given the leader's load and the follower's.
    pub(in crate::replica) fn end_sample(
        &mut self,
        now: Time,
        follower: &FollowerState,
        sample: Sample,
        loads: [Load; 2],
    ) {
        self.samples.push((follower.id, sample.end(now, follower.round_trip, loads[0], loads[1])));
    }

    /// Notes that the node of follower `id` answered throughout `span`, so that a sleep does not pass for an outage.
    pub(in crate::replica) fn note_contact(&mut self, id: NodeId, span: std::ops::Range<Time>, lease: Duration) {
        if let Some(stream) = self.stream_to(id).filter(|it| span.start <= it.answered + lease) {
            stream.answered = stream.answered.max(span.end);
        }
    }

    /// The followers that were left out of the last round.
    pub(in crate::replica) fn left_out(&self) -> impl Iterator<Item = NodeId> {
        self.streams.iter().filter(|it| it.packets.is_paused()).map(|it| it.to)
    }

    pub(super) fn has_samples(&self) -> bool {
        !self.samples.is_empty()
    }

    /// The longest queue on the way to any follower.
    pub(in crate::replica) fn queue(&self) -> Duration {
        self.queue
    }
}

impl Stream {
    /// Whether `follower` catches up only with what live entries leave of the link. A whole zone may have returned with
    /// it, and the link may have no room for all of those to gain at once. Yielding ends if writers wait anyway, or if the
    /// follower would soon need a snapshot. Nor does a home yield to a queue that yielding does not shorten, such as one of
    /// packets: only the shard's going home will.
    fn yields(&self, now: Time, replica: &Replica, recipient: &Recipient, limits: &Limits) -> bool {
        let follower = &recipient.state;
        now < self.returned_at + replica.config().lease * LEASES_OF_YIELDING
            && !limits.pacing.is_overloaded(now)
            && !(recipient.is_home && limits.catch_up_round_trip(follower.id) > LONGEST_TRIP_OF_YIELDING)
            && follower.unsent_bytes.is_some_and(|unsent| unsent < replica.buffer_bytes() / 8 * 7)
    }

    /// Returns the bytes that `follower` may have in flight, which are at least its `share` unless it sits this round out.
    fn begin_round(
        &mut self,
        now: Time,
        replica: &Replica,
        (follower, traffic): (&FollowerState, Traffic),
        share: u64,
        limits: &mut Limits,
    ) -> Option<u64> {
        let (config, earlier) = (replica.config(), std::mem::replace(&mut self.answered, follower.answered));
        if follower.answered - earlier > config.lease {
            self.returned_at = now;
            if earlier > Time::ZERO {
                limits.slow_catch_up(follower.id, earlier..follower.answered, config.lease);
            }
        }
        self.packets.begin_round(now, follower, config);
        if self.packets.is_paused() { Some(0) } else { limits.bytes(follower.id, traffic).map(|it| it.max(share)) }
    }

    /// Drops the follower's needless messages from `out`, and times its append.
    fn end_round(
        &mut self,
        now: Time,
        replica: &Replica,
        [before, after]: [&FollowerState; 2],
        traffic: Traffic,
        out: &mut Vec<Message>,
    ) {
        out.retain(|it| it.to != after.id || self.packets.passes(now, &it.body, [before, after], replica.config()));
        if !self.packets.is_paused() {
            self.committed = replica.committed_meta().last().index;
        }
        // After a rewind, the next response would belong to a different append.
        self.timed.take_if(|(last, _)| *last > before.sent);
        if after.sent > before.sent {
            self.timed.get_or_insert((after.sent, Sample::begin(now, traffic, after.in_flight_bytes)));
        }
    }
}
