//! The latest slow commands, for `SLOWLOG` and `ED.SLOW`. The limits are Redis's defaults, and keep the log under 2 MiB.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

use ed_raft::Time;
use edkv_session::Subject;
use edkv_wire::slow::Parts;
use parking_lot::Mutex;

pub(crate) const MAX_ENTRIES: usize = 128;
const MAX_ARGS: usize = 32;
const MAX_ARG_BYTES: usize = 128;
pub(crate) const DEFAULT_THRESHOLD_MICROS: u64 = 10_000;
/// So much of a sync's wait does not make it slow. A healthy sync can take over the threshold, and syncs would fill the log.
const USUAL_SYNC_MICROS: u64 = 20_000;
/// Requests that are slow only by their time in the queue are logged one in this time, after a burst of [`QUEUED_BURST`].
/// Otherwise one slow command's victims would push it out of the log, and an overloaded node would log every request.
const QUEUED_INTERVAL: Duration = Duration::from_millis(100);
const QUEUED_BURST: u32 = 8;

pub(crate) struct SlowLog {
    /// `slowlog-log-slower-than`. A negative value turns the log off.
    pub(crate) threshold_micros: AtomicI64,
    /// The [`Time`] up to which logged requests have used up their [`QUEUED_INTERVAL`]s.
    queued_until: AtomicU64,
    entries: Mutex<Entries>,
}

#[derive(Default)]
struct Entries {
    /// Each with its id, newest first.
    latest: VecDeque<(u64, Arc<Entry>)>,
    next_id: u64,
}

pub(crate) struct Entry {
    pub(crate) unix_seconds: u64,
    /// When the last of `parts` ended.
    pub(crate) at: Time,
    pub(crate) parts: Parts,
    pub(crate) is_sync: bool,
    /// From [`abridge`].
    pub(crate) args: Vec<Vec<u8>>,
    pub(crate) subject: Subject,
    pub(crate) address: SocketAddr,
    pub(crate) client_name: String,
}

impl Default for SlowLog {
    fn default() -> Self {
        let threshold_micros = AtomicI64::new(DEFAULT_THRESHOLD_MICROS as i64);
        Self { threshold_micros, queued_until: AtomicU64::new(0), entries: Mutex::default() }
    }
}

impl SlowLog {
    /// The microseconds from which a command is slow. A negative setting becomes longer than any time.
    #[inline]
    pub(crate) fn threshold(&self) -> u64 {
        self.threshold_micros.load(Relaxed) as u64
    }

    /// Whether to [add](Self::add) a request that has ended at `now`.
    pub(crate) fn admits(&self, parts: &Parts, is_sync: bool, now: Time) -> bool {
        let usual = if is_sync { parts.durability_micros.min(USUAL_SYNC_MICROS) } else { 0 };
        let (micros, threshold) = (parts.total_micros() - usual, self.threshold());
        let take_turn = |until: u64| {
            let until = now.max(Time(until)) + QUEUED_INTERVAL;
            (until <= now + QUEUED_INTERVAL * QUEUED_BURST).then_some(until.0)
        };
        micros - parts.queued_micros >= threshold
            || (micros >= threshold && self.queued_until.fetch_update(Relaxed, Relaxed, take_turn).is_ok())
    }

    pub(crate) fn add(&self, entry: Entry) {
        let Entries { latest, next_id } = &mut *self.entries.lock();
        latest.truncate(MAX_ENTRIES - 1);
        latest.push_front((*next_id, Arc::new(entry)));
        *next_id += 1;
    }

    /// At most `count` entries with their ids, newest first.
    pub(crate) fn latest(&self, count: usize) -> Vec<(u64, Arc<Entry>)> {
        self.entries.lock().latest.iter().take(count).cloned().collect()
    }

    pub(crate) fn len(&self) -> usize {
        self.entries.lock().latest.len()
    }

    /// How many commands have been slow, including those that the log no longer holds.
    pub(crate) fn total(&self) -> u64 {
        self.entries.lock().next_id
    }

    pub(crate) fn reset(&self) {
        self.entries.lock().latest.clear();
    }
}

/// Copies the start of a request of `count` arguments, and says what was left out in the words that Redis's tools parse.
pub(crate) fn abridge<'a>(args: impl Iterator<Item = &'a [u8]>, count: usize) -> Vec<Vec<u8>> {
    let shorten = |arg: &[u8]| match arg.len().saturating_sub(MAX_ARG_BYTES) {
        0 => arg.to_vec(),
        more => [&arg[..MAX_ARG_BYTES], format!("... ({more} more bytes)").as_bytes()].concat(),
    };
    let kept = if count > MAX_ARGS { MAX_ARGS - 1 } else { count };
    let rest = (kept < count).then(|| format!("... ({} more arguments)", count - kept).into_bytes());
    args.take(kept).map(shorten).chain(rest).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_queued_requests_leaves_room_for_the_others() {
        let (log, now) = (SlowLog::default(), Time::ZERO + Duration::from_secs(9));
        let admitted = |parts, now| (0..1000).filter(|_| log.admits(&parts, false, now)).count();
        let queued = Parts { queued_micros: 9000, running_micros: 1000, ..Parts::default() };
        assert_eq!(admitted(Parts { running_micros: 999, ..queued }, now), 0);
        assert_eq!([admitted(queued, now), admitted(queued, now + 3 * QUEUED_INTERVAL)], [8, 3]);
        assert_eq!(admitted(Parts { held_micros: 9000, ..queued }, now), 1000);
    }

    #[test]
    fn a_sync_is_slow_only_well_over_its_usual_wait() {
        let (log, waited) = (SlowLog::default(), |durability_micros| Parts { durability_micros, ..Parts::default() });
        let verdicts = [(29_999, true), (30_000, true), (10_000, false)]
            .map(|(micros, is_sync)| log.admits(&waited(micros), is_sync, Time::ZERO));
        assert_eq!(verdicts, [false, true, true]);
    }
}
