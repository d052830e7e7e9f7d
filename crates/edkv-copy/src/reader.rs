//! Reading one shard's stream from one replica into one sink.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use edkv_core::backup::{Changes, TrailEnd};
use edkv_wire::Receipt;
use futures_util::future::{AbortHandle, AbortRegistration, Abortable, select};
use futures_util::stream;
use tokio::sync::{Mutex, Notify};

use crate::{Clock, ShardStream, Sink};

/// A source whose stream does not advance for this long is replaced, even if the command would wait longer for a leader.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(5);
/// How often a stream is read while the reader waits for it to reach a point.
const HURRIED_POLL: Duration = Duration::from_millis(10);

pub(crate) struct Reader<S, K> {
    /// The node that the stream is from.
    pub(crate) source: String,
    /// The snapshot's receipt.
    pub(crate) as_of: Receipt,
    shared: Rc<Shared<S, K>>,
    has_snapshot: bool,
    follower: AbortHandle,
}

/// The half of a reader that fetches the writes. It must be [run](Self::run) beside the reader, and ends with it.
pub(crate) struct Follower<S, K> {
    shared: Rc<Shared<S, K>>,
    following: Following,
    abort: AbortRegistration,
}

struct Shared<S, K> {
    /// The lock is fair, so chunks of the snapshot and reads of the writes take turns.
    stream: Mutex<S>,
    sink: Rc<K>,
    /// The sink has every write up to this index.
    position: Cell<u64>,
    /// Set once the position will advance no further.
    end: RefCell<Option<End>>,
    hurry: Notify,
}

/// Why a copy can be brought to no later point.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum End {
    #[error("{}", TrailEnd::Overflowed)]
    TooManyWrites,
    #[error("{0}")]
    Failed(String),
}

/// How to read the writes.
#[derive(Clone, Copy)]
pub(crate) struct Following {
    pub(crate) poll_every: Duration,
    /// The stream is given up once its writes take this much of the sink.
    pub(crate) max_bytes: u64,
}

/// Keeps all the snapshots together to a rate.
pub(crate) struct Pacer {
    bytes_per_second: u64,
    /// When the bytes so far have been paid for.
    due: Cell<Duration>,
}

impl<S: ShardStream, K: Sink> Reader<S, K> {
    /// Reads `stream`, which begins with a snapshot `as_of` that receipt.
    pub(crate) fn new(
        source: String,
        (stream, as_of): (S, Receipt),
        sink: K,
        following: Following,
    ) -> (Self, Follower<S, K>) {
        let (stream, sink, position) = (stream.into(), sink.into(), as_of.index.into());
        let shared = Rc::new(Shared { stream, sink, position, end: None.into(), hurry: Notify::new() });
        let (follower, abort) = AbortHandle::new_pair();
        let reader = Self { source, as_of, shared: shared.clone(), has_snapshot: false, follower };
        (reader, Follower { shared, following, abort })
    }

    pub(crate) fn end(&self) -> Option<End> {
        self.shared.end.borrow().clone()
    }

    /// Closes the stream.
    pub(crate) fn into_sink(self) -> Rc<K> {
        self.shared.sink.clone()
    }

    /// Saves the snapshot, unless that has been done. If it `needs_writes`, stops once those end.
    pub(crate) async fn fetch_keys(&mut self, clock: &impl Clock, pacer: &Pacer, needs_writes: bool) -> Result<()> {
        let reader = &*self;
        let next_chunk = |due: Duration| async move {
            if let Some(wait) = due.checked_sub(clock.now()) {
                clock.sleep(wait).await;
            }
            let Some(chunk) = reader.shared.stream.lock().await.next_chunk().await? else { return Ok(None) };
            if let Some(end) = reader.end().filter(|_| needs_writes) {
                bail!(end);
            }
            let due = pacer.charge(clock.now(), chunk.len());
            Ok(Some((chunk, due)))
        };
        if !self.has_snapshot {
            self.shared.sink.save_snapshot(stream::try_unfold(Duration::ZERO, next_chunk)).await?;
        }
        self.has_snapshot = true;
        Ok(())
    }

    /// Waits until the sink has every write up to `point`, for as long as the position advances within `patience`.
    pub(crate) async fn reach(&self, clock: &impl Clock, point: Receipt, patience: Duration) -> Result<()> {
        let Self { source, as_of, shared, .. } = self;
        ensure!(as_of.history == point.history && as_of.index <= point.index, "{source} has another history");
        let (mut seen, mut since) = (0, clock.now());
        while shared.position.get() < point.index && !mutant::on("copy-stops-short-of-its-point") {
            if shared.position.get() > seen {
                (seen, since) = (shared.position.get(), clock.now());
            }
            self.end().map_or(Ok(()), Err)?;
            ensure!(clock.now() - since < patience.min(LONGEST_STANDSTILL), "{source} is behind its leader");
            shared.hurry.notify_one();
            clock.sleep(HURRIED_POLL).await;
        }
        Ok(())
    }
}

impl<S, K> Drop for Reader<S, K> {
    fn drop(&mut self) {
        self.follower.abort();
    }
}

impl<S: ShardStream, K: Sink> Follower<S, K> {
    pub(crate) async fn run(self, clock: &impl Clock) {
        let Self { shared, following, abort } = self;
        let follow = async {
            shared.end.replace(Some(shared.follow(clock, following).await));
            // The snapshot may still be needed, so the stream stays.
            shared.stream.lock().await.unfollow().await;
        };
        _ = Abortable::new(follow, abort).await;
    }
}

impl<S: ShardStream, K: Sink> Shared<S, K> {
    async fn follow(&self, clock: &impl Clock, following: Following) -> End {
        loop {
            match self.read_writes(following.max_bytes).await {
                Ok(true) => {}
                Ok(false) => _ = select(pin!(clock.sleep(following.poll_every)), pin!(self.hurry.notified())).await,
                Err(error) if error.downcast_ref() == Some(&TrailEnd::Overflowed) => return End::TooManyWrites,
                Err(error) if mutant::on("copy-reads-past-a-gap") && !error.is::<TrailEnd>() => {}
                // The reply that was lost may have held writes.
                Err(error) => return End::Failed(format!("{error:#}")),
            }
        }
    }

    /// Returns whether more writes are waiting.
    async fn read_writes(&self, max_bytes: u64) -> Result<bool> {
        let Changes { writes, through, has_more } = self.stream.lock().await.changes().await??;
        let bytes = if writes.is_empty() { 0 } else { self.sink.save_writes(writes).await? };
        self.position.set(through);
        ensure!(bytes <= max_bytes, TrailEnd::Overflowed);
        Ok(has_more)
    }
}

impl Pacer {
    pub(crate) fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, due: Duration::ZERO.into() }
    }

    /// Returns when `bytes` will have been paid for.
    fn charge(&self, now: Duration, bytes: usize) -> Duration {
        // Timers are coarse, so a little unused time is kept. A long pause earns no burst.
        let earliest = now.saturating_sub(HURRIED_POLL);
        self.due.update(|due| due.max(earliest) + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64));
        self.due.get()
    }
}
