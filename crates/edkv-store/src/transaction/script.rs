//! What a script needs of its transaction. A script does work of its own between commands, and takes their replies back.

use edkv_wire::resp::Writer;

use super::Transaction;
use crate::work::Work;

/// How far [`Transaction::distinct_time_us`] may run ahead of the shard's time.
const MOST_AHEAD_US: u64 = 10_000;

impl Transaction<'_> {
    /// The work that is left.
    #[inline]
    pub fn work_left(&self) -> Work {
        self.work
    }

    /// The size of the effect so far, which grows with every change.
    #[inline]
    pub fn effect_bytes(&self) -> usize {
        self.scratch.effect.len()
    }

    /// Goes on with `work` left, and with all of `out` paid for. Aborts if no work is left, or if `out` has overflowed.
    #[inline]
    pub fn resume(&mut self, work: Work, out: &Writer) {
        (self.work, self.reply_paid) = (work, out.len());
        self.abort = self.abort.or(self.check_reply(out).err());
    }

    /// The time from which lifetimes count, in Unix microseconds. The shard's clock has only milliseconds, but scripts
    /// use the time to name things, such as the requests in a sliding window. So the microseconds count the calls.
    pub fn distinct_time_us(&mut self) -> u64 {
        let (now, next) = (self.latest_ms().saturating_mul(1000), self.scratch.last_time_us.saturating_add(1));
        self.scratch.last_time_us = if next.wrapping_sub(now) < MOST_AHEAD_US { next } else { now };
        self.scratch.last_time_us
    }
}
