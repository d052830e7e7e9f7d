//! Spacing the writes of a busy client's links, so that more calls share each packet. A packet costs both ends far more
//! than a call.
//!
//! No portable timer is fine enough to end such a short wait. So links hold calls only while the client gets so many that
//! its next call, to whichever node, will end the wait in time. If none does, perhaps because every caller is waiting for
//! its answer, the router's next fast retry ends the wait, and no call is held for a while.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::{Duration, Instant};

/// A client is busy if it gets this many calls in each `batch_time`, on average.
const LEAST_CALLS: u32 = 4;
/// The link of a [lane](super::lanes) waits so many times as long, or two lanes would double the packets.
const LANE_FACTOR: u32 = 2;
/// The calls are counted over this long.
const WINDOW: Duration = Duration::from_millis(20);
/// After a wait has run over, no call is held for this many times the excess. So callers that wait for each other lose
/// at most one part in this many of their time.
const REST_FACTOR: u32 = 200;
const LONGEST_REST: Duration = Duration::from_secs(1);

/// The pace of all of a client's links.
pub(super) struct Pace {
    batch_time: Duration,
    window_began: Option<Instant>,
    /// The calls that have been made in this window, and whether any was in flight together with another.
    calls: u32,
    have_overlapped: bool,
    /// Whether the last window was busy.
    is_busy: bool,
    /// When each wait should end, with the place of its link.
    waits: BinaryHeap<Reverse<(Instant, usize)>>,
    /// By how much a wait has run over since the last write, and how many calls have come since.
    overrun: Option<(Duration, u32)>,
    rests_until: Option<Instant>,
}

/// One link's part of the [`Pace`].
pub(super) struct Spacing {
    place: usize,
    last_write: Instant,
    is_holding: bool,
    pub(super) is_of_a_lane: bool,
}

impl Spacing {
    pub(super) fn new(place: usize, now: Instant) -> Self {
        Self { place, last_write: now, is_holding: false, is_of_a_lane: false }
    }
}

impl Pace {
    pub(super) fn new(batch_time: Duration) -> Self {
        let (window_began, calls, have_overlapped, is_busy, waits, overrun, rests_until) = Default::default();
        Self { batch_time, window_began, calls, have_overlapped, is_busy, waits, overrun, rests_until }
    }

    pub(super) fn note_call(&mut self, now: Instant) {
        self.calls += 1;
        // Calls have piled up, so nobody was waiting: the thread was held up. More packets would put it further behind.
        self.overrun = self.overrun.map(|(excess, calls)| (excess, calls + 1)).filter(|it| it.1 < LEAST_CALLS);
        let window = now - *self.window_began.get_or_insert(now);
        if window >= WINDOW {
            self.is_busy = self.have_overlapped && self.batch_time * self.calls >= window * LEAST_CALLS;
            (self.window_began, self.calls, self.have_overlapped) = (Some(now), 0, false);
        }
    }

    /// The place of a link whose wait is over.
    pub(super) fn take_ended(&mut self, now: Instant) -> Option<usize> {
        let &Reverse((end, place)) = self.waits.peek().filter(|Reverse((end, _))| *end <= now)?;
        self.waits.pop();
        self.overrun = self.overrun.or((now - end).checked_sub(self.batch_time).map(|excess| (excess, 0)));
        Some(place)
    }

    /// Whether a `link` should hold back the calls that are due now.
    pub(super) fn should_hold(&mut self, link: &mut Spacing, now: Instant) -> bool {
        let end = link.last_write + self.batch_time * if link.is_of_a_lane { LANE_FACTOR } else { 1 };
        let holds = self.is_busy && now < end && Some(now) >= self.rests_until;
        if holds && !std::mem::replace(&mut link.is_holding, true) {
            self.waits.push(Reverse((end, link.place)));
        }
        holds
    }

    /// Notes that a `link` has taken calls, and now awaits `in_flight` replies.
    pub(super) fn note_write(&mut self, link: &mut Spacing, in_flight: usize, now: Instant) {
        if let Some((excess, _)) = self.overrun.take() {
            self.rests_until = Some(now + LONGEST_REST.min(excess * REST_FACTOR));
        }
        (link.last_write, link.is_holding) = (now, false);
        // A lone call may have one of the link's own requests beside it.
        self.have_overlapped |= in_flight > 2;
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use super::*;

    const BATCH_TIME: Duration = Duration::from_micros(250);
    const SECOND: Duration = Duration::from_secs(1);

    /// The number of writes and the longest wait, given calls at these microseconds, which go to the `links` in turn.
    fn writes(times: impl Iterator<Item = u64>, links: usize) -> (usize, Duration) {
        let (start, mut pace) = (Instant::now(), Pace::new(BATCH_TIME));
        let (mut places, mut writes, mut longest) = ((0..links).cycle(), 0, Duration::ZERO);
        let mut links = Vec::from_iter((0..links).map(|place| (Spacing::new(place, start), None)));
        for together in Vec::from_iter(times).chunk_by(u64::eq) {
            let (now, mut woken) = (start + Duration::from_micros(together[0]), Vec::new());
            for place in places.by_ref().take(together.len()) {
                pace.note_call(now);
                woken.extend(from_fn(|| pace.take_ended(now)).chain([place]));
                links[place].1.get_or_insert(now);
            }
            for place in woken {
                let (link, due_since) = &mut links[place];
                if let Some(since) = due_since.take_if(|_| !pace.should_hold(link, now)) {
                    pace.note_write(link, 5, now);
                    (writes, longest) = (writes + 1, longest.max(now - since));
                }
            }
        }
        (writes, longest)
    }

    /// A second's calls, with a `gap` of microseconds after each.
    fn every(gap: usize) -> impl Iterator<Item = u64> {
        (0..1_000_000).step_by(gap)
    }

    /// The round trips of 20 µs that `callers` make in a second, if each waits for its answer before its next call.
    fn round_trips(callers: usize) -> usize {
        let (start, mut count) = (Instant::now(), 0);
        let (mut pace, mut link, mut now) = (Pace::new(BATCH_TIME), Spacing::new(0, start), start);
        while now < start + SECOND {
            (0..callers).for_each(|_| pace.note_call(now));
            if pace.should_hold(&mut link, now) {
                now += 2 * crate::router::RETRY;
                assert_eq!(pace.take_ended(now), Some(0));
            }
            pace.note_write(&mut link, callers, now);
            (now, count) = (now + Duration::from_micros(20), count + 1);
        }
        count
    }

    #[test]
    fn only_a_busy_client_spaces_its_writes() {
        assert!((4000..6000).contains(&writes(every(10), 1).0), "{:?}", writes(every(10), 1));
        assert_eq!(writes(every(100), 1).0, 10_000);
    }

    #[test]
    fn a_call_to_any_node_ends_a_wait_in_time() {
        let (writes, longest) = writes(every(10), 9);
        assert!(writes < 40_000 && longest <= BATCH_TIME, "{writes} writes, and a wait of {longest:?}");
    }

    #[test]
    fn a_thread_that_was_held_up_goes_on_spacing_its_writes() {
        let stalling_for_2_ms_in_100 = every(10).map(|time| time.max(time / 100_000 * 100_000 + 2000));
        let (writes, _) = writes(stalling_for_2_ms_in_100, 1);
        assert!(writes < 6000, "{writes}");
    }

    #[test]
    fn callers_that_wait_for_their_answers_are_hardly_slowed() {
        assert_eq!(round_trips(1), 50_000);
        assert!(round_trips(16) > 49_500, "{}", round_trips(16));
    }
}
