//! How long input may have waited in the kernel, because its loop was not running.
//!
//! A loop that runs finds input at once. It also wakes at every [`TICK`], so a longer gap between two passes is a *stall*: the
//! process was paused, or the thread had no core. What the loop finds just afterwards may be as old as the stall.
//!
//! A request's budget counts from [`Pace::arrival`], which must never be too late. Its latency counts from
//! [`Pace::likely_arrival`], which also knows of long passes, and forgets a stall sooner.
//!
//! The kernel's own stamps would not do. It keeps only the time of a socket's latest bytes.

use std::time::Duration;

use ed_raft::Time;
use edkv_session::BRIEF_HOLD;

pub(super) const TICK: Duration = Duration::from_millis(100);
/// A loop has polled every socket this long after a stall, and the node has accepted the connections that came meanwhile.
const CATCHING_UP: Duration = Duration::from_millis(200);
/// A pass that takes this long has kept input waiting. The loop finds that input within as long again.
const LONG_PASS: Duration = Duration::from_millis(1);

/// What a loop knows at one pass.
#[derive(Clone, Copy, Default)]
pub(super) struct Pace {
    /// When the pass began.
    pub(super) now: Time,
    /// The start and the end of the latest stall. It includes the one before, if the loop had not caught up with that.
    stall: (Time, Time),
    /// The start of the latest stall by itself.
    stalled_at: Time,
    /// The start and the end of the latest stall or long pass.
    busy: (Time, Time),
}

impl Pace {
    /// Call at the start of each pass. A loop that `was_ticking` has had no reason to sleep for long.
    pub(super) fn advance(&mut self, now: Time, was_ticking: bool) {
        if was_ticking && now - self.now >= TICK + BRIEF_HOLD / 2 {
            let has_caught_up = self.now - self.stall.1 >= CATCHING_UP;
            // Between the two stalls before this one, the loop has polled its sockets, however briefly it ran.
            self.stall = (if has_caught_up { self.now } else { self.stalled_at }, now);
            (self.stalled_at, self.busy) = (self.now, (self.now, now));
        }
        self.now = now;
    }

    /// Call at the end of each pass.
    pub(super) fn end(&mut self, now: Time) {
        if now >= self.now + LONG_PASS {
            self.busy = (self.now, now);
        }
    }

    /// Since when input may have waited in the kernel, if this pass has found it.
    #[inline]
    pub(super) fn likely_arrival(self) -> Time {
        if self.now < self.busy.1 + LONG_PASS { self.busy.0 } else { self.now }
    }

    /// The earliest time at which input can have come, if this pass has found it. The pass at `read_at` found the
    /// connection's previous input.
    #[inline]
    pub(super) fn arrival(self, read_at: Time) -> Time {
        let (start, end) = self.stall;
        if read_at < end && self.now - end < CATCHING_UP { start.max(read_at) } else { self.now }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(10_000 + ms)
    }

    /// When the input arrived that the last of the `passes` finds.
    fn arrival(passes: &[u64], read_at: u64) -> Time {
        let mut pace = Pace::default();
        passes.iter().enumerate().for_each(|(number, &ms)| pace.advance(at(ms), number > 0));
        pace.arrival(at(read_at))
    }

    #[test]
    fn input_is_new_unless_it_is_a_connection_s_first_just_after_a_stall() {
        assert_eq!(arrival(&[0, 100, 200, 250], 0), at(250));
        assert_eq!(arrival(&[0, 100, 5000], 0), at(100));
        assert_eq!(arrival(&[0, 100, 5000, 5001, 5002], 0), at(100), "a tick can come before the sockets are polled");
        assert_eq!(arrival(&[0, 100, 5000, 5001, 5002], 5001), at(5002));
        assert_eq!(arrival(&[0, 100, 5000, 5100, 5200], 0), at(5200));
        assert_eq!(arrival(&[0, 100, 5000, 9000], 0), at(100), "the loop had not caught up with the first stall");
    }

    #[test]
    fn latency_counts_from_the_start_of_a_long_pass_or_a_stall_only_just_afterwards() {
        let likely_arrival = |passes: &[(u64, u64)], found_at| {
            let mut pace = Pace::default();
            for &(began, ended) in passes {
                pace.advance(at(began), began > 0);
                pace.end(at(ended));
            }
            pace.advance(at(found_at), true);
            pace.likely_arrival()
        };
        assert_eq!(likely_arrival(&[(0, 0)], 90), at(90), "the loop slept");
        assert_eq!(likely_arrival(&[(0, 0), (10, 50)], 50), at(10));
        assert_eq!(likely_arrival(&[(0, 0), (10, 50), (50, 50)], 50), at(10));
        assert_eq!(likely_arrival(&[(0, 0), (10, 50)], 52), at(52));
        assert_eq!(likely_arrival(&[(0, 0), (100, 100), (5000, 5000)], 5000), at(100));
        assert_eq!(likely_arrival(&[(0, 0), (100, 100), (5000, 5000)], 5002), at(5002));
    }

    /// Otherwise a write of a long idle connection would be overdue on a busy node, and its pop would fail.
    #[test]
    fn a_loop_that_stalls_again_and_again_dates_no_input_before_its_last_two_stalls() {
        let passes = Vec::from_iter((0..40).map(|number| number * 250));
        assert_eq!(arrival(&passes, 0), at(9250));
    }
}
