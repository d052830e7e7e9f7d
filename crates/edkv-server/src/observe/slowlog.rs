//! The latest slow commands, for `SLOWLOG`. The limits are Redis's defaults, and keep the log under 2 MiB.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use edkv_session::Subject;
use parking_lot::Mutex;

pub(crate) const MAX_ENTRIES: usize = 128;
const MAX_ARGS: usize = 32;
const MAX_ARG_BYTES: usize = 128;
pub(crate) const DEFAULT_THRESHOLD: Duration = Duration::from_millis(10);

pub(crate) struct SlowLog {
    /// `slowlog-log-slower-than`. A negative value turns the log off.
    pub(crate) threshold_micros: AtomicI64,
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
    pub(crate) took: Duration,
    /// From [`abridge`].
    pub(crate) args: Vec<Vec<u8>>,
    pub(crate) subject: Subject,
    pub(crate) address: SocketAddr,
    pub(crate) client_name: String,
}

impl Default for SlowLog {
    fn default() -> Self {
        Self { threshold_micros: AtomicI64::new(DEFAULT_THRESHOLD.as_micros() as i64), entries: Mutex::default() }
    }
}

impl SlowLog {
    /// The time from which a command is slow.
    #[inline]
    pub(crate) fn threshold(&self) -> Duration {
        u64::try_from(self.threshold_micros.load(Relaxed)).map_or(Duration::MAX, Duration::from_micros)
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
