//! The log thread writes everything that the workers have submitted since its last flush, with one flush (group commit).

use edkv_log::{Batch, Log, Maintenance};
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use super::checkpoint_thread::Jobs;
use super::feed_space::FeedSpace;
use super::space::SpaceMonitor;
use super::{FULL_DISK_PAUSE, Storage, is_disk_full};
use crate::threads::LogLoad;

/// The most by which lagging checkpoints delay a flush. Syncs and votes wait too.
const LONGEST_BRAKING: Duration = Duration::from_millis(20);

/// Where the work goes that can wait: checkpoints, and maintenance.
type Helpers<'a> = (&'a Jobs, &'a Sender<Maintenance>);

/// Flushes for ever, and waits for space if the disk is full. Returns only if the disk fails. No token of the failed
/// write or a later one is returned, so nothing that depends on them is confirmed.
pub(super) fn run(
    storage: Storage,
    helpers @ (jobs, _): Helpers,
    mut log: Log,
    feed_space: FeedSpace,
) -> edkv_log::Result<()> {
    let (mut batch, mut tokens) = (Batch::new(), Vec::new());
    let mut by_worker = vec![Vec::new(); storage.workers.count()];
    let (mut monitor, mut load) = (SpaceMonitor::new(storage, feed_space), LogLoad::new(storage.loads));
    loop {
        load.review();
        maintain(helpers, &mut log, &mut monitor, false)?;
        storage.log.take(&mut batch, &mut tokens, monitor.max_wait());
        let began = Instant::now();
        while is_disk_full(log.write([&batch]))? {
            maintain(helpers, &mut log, &mut monitor, true)?;
            std::thread::sleep(FULL_DISK_PAUSE);
        }
        if batch.is_empty() {
            log.rest()?;
            continue;
        }
        let (took, bytes) = (began.elapsed(), batch.len());
        // Before the tokens go back, so that each shared run is freed by the thread that will need such a block again.
        batch.clear();
        storage.metrics.flushes.observe(took);
        storage.log.note_flush(took, bytes as u64);
        if took > storage.cluster.settings().timing.lease / 2 {
            tracing::warn!(bytes, "a flush took {took:.0?}: syncs, votes and handovers wait for the disk");
        }
        tokens.drain(..).for_each(|(shard, token)| by_worker[storage.workers.of(shard)].push((shard, token)));
        for (worker, tokens) in by_worker.iter_mut().enumerate().filter(|(_, tokens)| !tokens.is_empty()) {
            storage.workers.inbox(worker).flushed(tokens);
        }

        monitor.note_written(bytes);
        if let work @ 1.. = (monitor.space().work_per_byte * bytes as f64) as u64 {
            jobs.brake.await_work(work, LONGEST_BRAKING);
        }
    }
}

/// Reviews the disk's space, and gives the other threads any work that is due.
fn maintain(
    (jobs, queue): Helpers,
    log: &mut Log,
    monitor: &mut SpaceMonitor,
    is_blocked: bool,
) -> edkv_log::Result<()> {
    let is_reviewed = monitor.review(log, is_blocked)?;
    // Maintenance goes first, because it frees the space that checkpoints need.
    if let Some(maintenance) = log.maintenance() {
        // If the thread has ended, it has reported a failure of the disk.
        _ = queue.send(maintenance);
    }
    if is_reviewed {
        jobs.set_checkpoints(monitor.space());
    }
    Ok(())
}
