//! The two threads that touch the disk.
//!
//! The **log thread** takes whatever the workers have submitted since its last flush, and flushes it as one. The
//! **checkpoint thread** does all that is slow and can wait: checkpoints, and the log's maintenance.

pub mod backup;
pub(crate) mod space;

use std::sync::mpsc;
use std::time::{Duration, Instant};

use edkv_core::replica::{FlushToken, Shard};
use edkv_log::{Batch, Checkpoints, Log, Maintenance};
use parking_lot::{Condvar, Mutex};

use crate::state::node::Node;
use crate::storage::space::SpaceMonitor;

/// How long either thread waits after a write has found no room, even in the reserve.
const FULL_DISK_PAUSE: Duration = Duration::from_millis(100);

/// How other threads reach those two.
pub(crate) struct LogQueue {
    pending: Mutex<Pending>,
    changed: Condvar,
    jobs: mpsc::Sender<Job>,
    job_queue: Mutex<mpsc::Receiver<Job>>,
    /// The shards that most need a checkpoint, until the checkpoint thread takes the list.
    checkpoints_due: Mutex<Vec<u32>>,
}

/// Bounded by the [budget](edkv_core::replica::Budget): while the disk is behind, leaders hold writes and followers drop entries.
#[derive(Default)]
struct Pending {
    batch: Batch,
    tokens: Vec<(u32, FlushToken)>,
    /// When the first of `batch` was submitted.
    waiting_since: Option<Instant>,
    /// The same of the batch that the log thread has taken, until it is on disk.
    flushing_since: Option<Instant>,
    /// How long the last flush took, and its size.
    last_flush: (Duration, u64),
}

/// Few can wait. There is one `Checkpoint` at a time, and maintenance comes only as segments fill and checkpoints finish.
enum Job {
    Checkpoint,
    Maintenance(Maintenance),
}

impl Default for LogQueue {
    fn default() -> Self {
        let (jobs, job_queue) = mpsc::channel();
        let (pending, checkpoints_due) = Default::default();
        Self { pending, changed: Condvar::new(), jobs, job_queue: Mutex::new(job_queue), checkpoints_due }
    }
}

impl LogQueue {
    /// Takes the contents of `batch`. Each token goes back to its shard's worker once they are on disk.
    pub(crate) fn submit(&self, batch: &mut Batch, tokens: &mut Vec<(u32, FlushToken)>) {
        if !batch.is_empty() {
            let mut pending = self.pending.lock();
            pending.waiting_since.get_or_insert_with(Instant::now);
            pending.batch.append(batch);
            pending.tokens.append(tokens);
            drop(pending);
            self.changed.notify_one();
        }
    }

    /// How long the last flush took, and its size.
    pub(crate) fn last_flush(&self) -> (Duration, u64) {
        self.pending.lock().last_flush
    }

    /// The age of the oldest submission that is not on disk.
    pub(crate) fn backlog(&self) -> Option<Duration> {
        let pending = self.pending.lock();
        pending.flushing_since.or(pending.waiting_since).map(|since| since.elapsed())
    }

    fn assign(&self, job: Job) {
        self.jobs.send(job).expect("the queue owns its receiver");
    }

    /// Waits up to `max_wait` for something to flush, and swaps it for the empty `batch` and `tokens`.
    fn take(&self, batch: &mut Batch, tokens: &mut Vec<(u32, FlushToken)>, max_wait: Duration) {
        let mut pending = self.pending.lock();
        pending.flushing_since = None;
        self.changed.wait_while_for(&mut pending, |pending| pending.batch.is_empty(), max_wait);
        pending.flushing_since = pending.waiting_since.take();
        std::mem::swap(&mut pending.batch, batch);
        std::mem::swap(&mut pending.tokens, tokens);
    }
}

/// The log thread. It waits for room if the disk is full. It returns only if the disk fails, and no token
/// of that write or a later one ever comes back.
pub(crate) fn flush_for_ever(node: &Node, mut log: Log) -> edkv_log::Result<()> {
    let (mut batch, mut tokens) = (Batch::new(), Vec::new());
    let mut by_worker = vec![Vec::new(); node.workers.count()];
    let mut monitor = SpaceMonitor::new(node);
    loop {
        maintain(node, &mut log, &mut monitor, false)?;
        node.log.take(&mut batch, &mut tokens, monitor.max_wait());
        let began = Instant::now();
        while is_disk_full(log.write([&batch]))? {
            maintain(node, &mut log, &mut monitor, true)?;
            std::thread::sleep(FULL_DISK_PAUSE);
        }
        if batch.is_empty() {
            continue;
        }
        let took = began.elapsed();
        node.metrics.flushes.observe(took);
        node.log.pending.lock().last_flush = (took, batch.len() as u64);
        if took > node.settings().timing.lease / 2 {
            tracing::warn!(
                bytes = batch.len(),
                "a flush took {took:.0?}: syncs, votes and handovers wait for the disk"
            );
        }
        tokens.drain(..).for_each(|(shard, token)| by_worker[node.workers.of(shard)].push((shard, token)));
        for (worker, tokens) in by_worker.iter_mut().enumerate().filter(|(_, tokens)| !tokens.is_empty()) {
            node.workers.inbox(worker).flushed(tokens);
        }

        monitor.note_written(batch.len());
        batch.clear();
    }
}

/// Gives the checkpoint thread whatever work has come up.
fn maintain(node: &Node, log: &mut Log, monitor: &mut SpaceMonitor, is_blocked: bool) -> edkv_log::Result<()> {
    let due = monitor.review(node, log, is_blocked)?;
    // Maintenance goes first, since it frees the space that checkpoints will take.
    if let Some(maintenance) = log.maintenance() {
        node.log.assign(Job::Maintenance(maintenance));
    }
    if let Some(due) = due {
        let is_wanted = !due.is_empty();
        if std::mem::replace(&mut *node.log.checkpoints_due.lock(), due).is_empty() && is_wanted {
            node.log.assign(Job::Checkpoint);
        }
    }
    Ok(())
}

/// Tells a write that may be tried again from one that succeeded. Any other failure is the end of the node.
fn is_disk_full(outcome: edkv_log::Result<()>) -> edkv_log::Result<bool> {
    outcome.map(|()| false).or_else(|error| if error.is_disk_full() { Ok(true) } else { Err(error) })
}

/// The checkpoint thread. It returns only if the disk fails.
pub(crate) fn checkpoint_for_ever(node: &Node, checkpoints: &Checkpoints) -> edkv_log::Result<()> {
    let jobs = node.log.job_queue.lock();
    let mut last = Vec::new();
    for job in jobs.iter() {
        match job {
            Job::Maintenance(maintenance) => maintenance.run()?,
            Job::Checkpoint => {
                // The list may have been drawn up before the beginnings of the last few reached the log.
                let mut shards = std::mem::take(&mut *node.log.checkpoints_due.lock());
                shards.retain(|shard| !last.contains(shard));
                for &shard in &shards {
                    if let Some(mut checkpoint) = node.with_shard(shard, Shard::begin_checkpoint).flatten() {
                        if is_disk_full(checkpoint.write(checkpoints))? {
                            tracing::warn!(shard, "a checkpoint found no room on the disk, and will be tried again");
                            std::thread::sleep(FULL_DISK_PAUSE);
                        }
                        node.with_shard(shard, |shard| shard.finish_checkpoint(&checkpoint));
                    }
                }
                last = shards;
            }
        }
    }
    Ok(())
}
