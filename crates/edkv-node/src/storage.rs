//! The two threads that touch the disk.
//!
//! The **log thread** takes whatever the lanes have submitted since its last flush, and flushes it as one. The
//! **checkpoint thread** does all that is slow and can wait: checkpoints, and the log's chores.

use std::sync::atomic::Ordering;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use edkv_log::{Batch, Checkpoints, Chores, Log};
use parking_lot::{Condvar, Mutex};

use crate::node::Node;
use crate::shard::{FlushToken, Shard};

/// How often the log is asked which shards should be checkpointed, while it is being written to.
const SURVEY_EVERY: Duration = Duration::from_millis(20);

/// How other threads reach those two.
pub(crate) struct LogQueue {
    pending: Mutex<Pending>,
    changed: Condvar,
    jobs: mpsc::Sender<Job>,
    job_queue: Mutex<mpsc::Receiver<Job>>,
    /// The shards that most need a checkpoint, until the checkpoint thread takes the list.
    in_the_way: Mutex<Vec<u32>>,
}

/// Bounded by the [budget](crate::shard::Budget): while the disk is behind, leaders hold writes and followers drop entries.
#[derive(Default)]
struct Pending {
    batch: Batch,
    tokens: Vec<(u32, FlushToken)>,
    /// When the first of `batch` was submitted.
    waiting_since: Option<Instant>,
    /// The same of the batch that the log thread has taken, until it is on disk.
    flushing_since: Option<Instant>,
}

/// Few can wait. There is one `Checkpoint` at a time, and chores come only as segments fill and checkpoints finish.
enum Job {
    Checkpoint,
    Chores(Chores),
}

impl Default for LogQueue {
    fn default() -> Self {
        let (jobs, job_queue) = mpsc::channel();
        let (pending, in_the_way) = Default::default();
        Self { pending, changed: Condvar::new(), jobs, job_queue: Mutex::new(job_queue), in_the_way }
    }
}

impl LogQueue {
    /// Takes the contents of `batch`. Each token goes back to its shard's lane once they are on disk.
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

    /// The age of the oldest submission that is not on disk.
    pub(crate) fn backlog(&self) -> Option<Duration> {
        let pending = self.pending.lock();
        pending.flushing_since.or(pending.waiting_since).map(|since| since.elapsed())
    }

    fn assign(&self, job: Job) {
        self.jobs.send(job).expect("the queue owns its receiver");
    }

    /// Waits for something to flush, and swaps it for the empty `batch` and `tokens`.
    fn take(&self, batch: &mut Batch, tokens: &mut Vec<(u32, FlushToken)>) {
        let mut pending = self.pending.lock();
        pending.flushing_since = None;
        self.changed.wait_while(&mut pending, |pending| pending.batch.is_empty());
        pending.flushing_since = pending.waiting_since.take();
        std::mem::swap(&mut pending.batch, batch);
        std::mem::swap(&mut pending.tokens, tokens);
    }
}

/// The log thread. It returns only if the disk fails, and no token of that write or a later one ever comes back.
pub(crate) fn flush_for_ever(node: &Node, mut log: Log) -> edkv_log::Result<()> {
    let (mut batch, mut tokens) = (Batch::new(), Vec::new());
    let mut by_lane = vec![Vec::new(); node.lanes.count()];
    let mut surveyed = Instant::now();
    loop {
        node.log.take(&mut batch, &mut tokens);
        let began = Instant::now();
        log.write([&batch])?;
        let took = began.elapsed();
        node.metrics.flushes.observe(took);
        if took > node.settings().timing.lease / 2 {
            tracing::warn!(
                bytes = batch.len(),
                "a flush took {took:.0?}: syncs, votes and handovers wait for the disk"
            );
        }
        tokens.drain(..).for_each(|(shard, token)| by_lane[node.lanes.of(shard)].push((shard, token)));
        for (lane, tokens) in by_lane.iter_mut().enumerate().filter(|(_, tokens)| !tokens.is_empty()) {
            node.lanes.inbox(lane).flushed(tokens);
        }

        batch.clear();
        if let Some(chores) = log.chores() {
            node.log.assign(Job::Chores(chores));
        }
        if surveyed.elapsed() >= SURVEY_EVERY {
            surveyed = Instant::now();
            node.metrics.log_bytes.store(log.log_bytes(), Ordering::Relaxed);
            node.metrics.checkpoint_bytes.store(log.checkpoint_bytes(), Ordering::Relaxed);
            let in_the_way = log.in_the_way();
            let is_wanted = !in_the_way.is_empty();
            if std::mem::replace(&mut *node.log.in_the_way.lock(), in_the_way).is_empty() && is_wanted {
                node.log.assign(Job::Checkpoint);
            }
        }
    }
}

/// The checkpoint thread. It returns only if the disk fails.
pub(crate) fn checkpoint_for_ever(node: &Node, checkpoints: &Checkpoints) -> edkv_log::Result<()> {
    let jobs = node.log.job_queue.lock();
    let mut last = Vec::new();
    for job in jobs.iter() {
        match job {
            Job::Chores(chores) => chores.run()?,
            Job::Checkpoint => {
                // The list may have been drawn up before the beginnings of the last few reached the log.
                let mut shards = std::mem::take(&mut *node.log.in_the_way.lock());
                shards.retain(|shard| !last.contains(shard));
                for &shard in &shards {
                    if let Some(mut checkpoint) = node.with_shard(shard, Shard::begin_checkpoint).flatten() {
                        checkpoint.write(checkpoints)?;
                        node.with_shard(shard, |shard| shard.finish_checkpoint(&checkpoint));
                    }
                }
                last = shards;
            }
        }
    }
    Ok(())
}
