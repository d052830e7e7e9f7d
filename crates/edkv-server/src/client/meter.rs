//! Measures how much of a loop one connection needs.

use std::time::Duration;

use ed_raft::Time;
use edkv_core::flow::Scaler;
use edkv_core::flow::tuning::{LONGEST_POLL, MOST_RUNNING, SHORTEST_BATCH};

use super::connection::Turn;
use crate::threads::ClientTime;

pub(super) struct Meter {
    /// When the connection last ran a request.
    served_at: Time,
    since: Time,
    /// The estimated time since then, if requests were batched. A few clients that pipeline keep a loop busy with system
    /// calls, and would gain nothing from a second loop.
    needed: Duration,
}

impl Meter {
    pub(super) fn new(now: Time) -> Self {
        Self { served_at: now, since: now, needed: Duration::ZERO }
    }

    /// Counts a `turn`, here and in the loop's `total`.
    pub(super) fn count(&mut self, turn: &Turn, took: Duration, ended: Time, total: &mut ClientTime) {
        let [worked, running] = [took, turn.running].map(|time| time.min(LONGEST_POLL).subsec_nanos() as f32);
        let batched = (ended - self.served_at).div_duration_f32(SHORTEST_BATCH);
        let needed = (worked * batched).max(running / MOST_RUNNING).min(worked);
        let [worked, needed] = [worked, needed].map(|nanos| Duration::from_nanos(nanos as u64));
        if !turn.running.is_zero() {
            self.served_at = ended;
        }
        self.needed += needed;
        total.avoidable += worked - needed;
        total.unhurried += if turn.is_hurried { Duration::ZERO } else { worked };
    }

    /// Once in each [`Scaler::REPORT_EVERY`], returns the share of a loop that the connection has needed.
    pub(super) fn take_share(&mut self, now: Time) -> Option<f32> {
        let span = now - self.since;
        (span >= Scaler::REPORT_EVERY).then(|| {
            self.since = now;
            std::mem::take(&mut self.needed).div_duration_f32(span)
        })
    }
}
