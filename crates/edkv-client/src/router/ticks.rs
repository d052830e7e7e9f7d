//! When the router ticks.
//!
//! A tick costs as much as several calls. So while all goes well, the router ticks only when a node could have become
//! suspect, or a call could have expired. It ticks often while any call is hindered, and never while it has no calls.

use std::time::{Duration, Instant};

use super::Router;
use super::queue::QueueId;
use super::watch::DEPOSED_TIMEOUT_FACTOR;

/// How often the router ticks while a call is hindered. A call that can be sent never waits for a tick.
pub(super) const TICK: Duration = Duration::from_millis(5);
/// The same for the refused calls of a [light](super::weight) client, which gets no fast retries.
const LIGHT_TICK: Duration = Duration::from_millis(10);
/// The same while calls wait only for the end of a silent leader's lease.
const SLOW_TICK: Duration = Duration::from_millis(20);
/// The interval of a queue's fast retries. Ticks would be too coarse: a whole leader transfer takes only two or three.
pub(crate) const RETRY: Duration = Duration::from_millis(1);
/// With any options, a router that has calls ticks this often, and so notices that a dropped client's last call has ended.
const LONGEST_CALM: Duration = Duration::from_millis(50);

impl Router {
    pub(crate) fn next_tick(&self) -> Option<Instant> {
        self.next_tick
    }

    pub(super) fn tick_by(&mut self, at: Instant) {
        if self.next_tick.is_none_or(|next| at < next) {
            self.next_tick = Some(at);
            self.wakeup.notify_one();
        }
    }

    /// Not at once, since a redirected call has its answer by then, and needs no refresh.
    pub(super) fn tick_soon(&mut self, now: Instant) {
        self.tick_by(now + TICK);
    }

    pub(super) fn tick_for_call(&mut self, deadline: Instant, now: Instant) {
        if self.next_tick.is_none_or(|next| deadline < next) {
            self.tick_by(deadline.min(now + self.harmless_silence()).max(now + TICK));
        }
    }

    /// Ends a tick.
    pub(super) fn plan_next_tick(&mut self, queues: &[QueueId], now: Instant) {
        let silences = self.links.all().map(|link| link.silence(now));
        let silence = silences.filter(|&silence| silence <= self.harmless_silence()).max().unwrap_or_default();
        let calm_until = now + self.harmless_silence() - silence;
        let in_use = queues.iter().filter(|&&id| !self.queues[id].is_empty());
        self.next_tick = in_use.map(|&id| self.tick_for(id, calm_until, now)).min();
    }

    /// When a queue next needs a tick.
    pub(super) fn tick_for(&self, id: QueueId, calm_until: Instant, now: Instant) -> Instant {
        let queue = &self.queues[id];
        let at = match queue.is_hindered() || self.is_in_doubt(id.shard(), now) {
            true if queue.was_refused() && self.weight.is_light() => now + LIGHT_TICK,
            true if queue.has_setback() => now,
            true => now + self.lease_left(id.shard(), now).unwrap_or_default().min(SLOW_TICK),
            false => calm_until,
        };
        queue.first_deadline().map_or(at, |deadline| deadline.min(at)).max(now + TICK)
    }

    /// For how long a silent leader will probably keep the others from electing its successor.
    fn lease_left(&self, shard: u32, now: Instant) -> Option<Duration> {
        let silence = self.links.silence_of(self.map.suspect_leader(shard)?, now)?;
        (DEPOSED_TIMEOUT_FACTOR * self.options.suspect_after).checked_sub(silence)
    }

    fn harmless_silence(&self) -> Duration {
        self.options.suspect_after.min(self.options.reply_timeout).min(LONGEST_CALM)
    }
}
