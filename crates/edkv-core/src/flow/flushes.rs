//! When a replication thread gives its records to the log.
//!
//! A flush costs as much processor time as a few hundred puts. So a busy node whose records nobody waits for, here or at
//! their leaders, gathers them for a few [beats](super::Beat). See journal/955-what-a-flush-costs.md.

use std::time::Duration;

use ed_raft::Time;

use super::tuning::{AWAITED_AGAIN_WITHIN, UNAWAITED_BEATS, UNAWAITED_BYTES};

/// Who may be waiting for a shard's flushes, apart from this node's clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Haste {
    /// Nobody.
    None,
    /// Somebody on the leader's node.
    Leader,
    /// The replica itself, as in an election, a handover or a snapshot.
    Replica,
}

/// The times of one replication thread's flushes.
#[derive(Debug, Default)]
pub(super) struct Flushes {
    awaited_here_until: Time,
    /// Kept apart and not reported, or two nodes would keep each other in haste for ever.
    is_awaited_by_leader: bool,
    put_off_until: Option<Time>,
}

impl Flushes {
    /// Notes that somebody on this node has waited at `time`.
    pub(super) fn note_wait(&mut self, time: Time) {
        self.awaited_here_until = self.awaited_here_until.max(time + AWAITED_AGAIN_WITHIN);
    }

    /// Notes the `haste` of a shard that was just polled.
    #[inline]
    pub(super) fn note(&mut self, now: Time, haste: Haste) {
        match haste {
            Haste::None => {}
            Haste::Leader => self.is_awaited_by_leader = true,
            Haste::Replica => self.note_wait(now),
        }
    }

    /// See [`Load::is_unawaited`](super::Load::is_unawaited).
    pub(super) fn is_unawaited(&self, now: Time) -> bool {
        now >= self.awaited_here_until
    }

    /// See [`Flow::put_off_flush`](super::Flow::put_off_flush).
    pub(super) fn put_off(&mut self, now: Time, bytes: usize, beat: Duration) -> Option<Time> {
        let is_unawaited = !std::mem::take(&mut self.is_awaited_by_leader) && self.is_unawaited(now);
        // On a multiple, so that all of a node's threads share the flush.
        let until = self.put_off_until.unwrap_or_else(|| now.next_multiple_of(beat * UNAWAITED_BEATS));
        let may_wait = is_unawaited && !beat.is_zero() && (1..UNAWAITED_BYTES).contains(&bytes);
        self.put_off_until = (may_wait && now < until).then_some(until);
        self.put_off_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BEAT: Duration = Duration::from_millis(2);

    fn at(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(millis)
    }

    #[test]
    fn records_wait_only_for_a_while_only_up_to_a_size_and_only_on_a_busy_node() {
        let mut flushes = Flushes::default();
        assert_eq!([1, 5, 7].map(|now| flushes.put_off(at(now), 9, BEAT)), [Some(at(6)), Some(at(6)), None]);
        assert_eq!(
            [0, 9, UNAWAITED_BYTES].map(|bytes| flushes.put_off(at(8), bytes, BEAT)),
            [None, Some(at(12)), None]
        );
        assert_eq!(flushes.put_off(at(9), 9, Duration::ZERO), None);
    }

    #[test]
    fn any_waiter_ends_the_delay_but_a_leaders_haste_is_not_passed_on() {
        for (haste, is_passed_on) in [(Haste::Leader, false), (Haste::Replica, true)] {
            let mut flushes = Flushes::default();
            assert!(flushes.put_off(at(1), 9, BEAT).is_some());
            flushes.note(at(2), haste);
            assert_eq!(flushes.put_off(at(2), 9, BEAT), None);
            assert_eq!(flushes.is_unawaited(at(1000)), !is_passed_on);
            assert!(flushes.put_off(at(3001), 9, BEAT).is_some());
        }
    }
}
