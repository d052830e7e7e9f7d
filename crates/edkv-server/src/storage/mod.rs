//! The three threads that write to the data directory, and the format of backup files.

pub mod backup;
mod brake;
mod checkpoint_thread;
mod feed_space;
mod log_thread;
mod space;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use edkv_log::{Log, Maintenance};
use tokio::sync::mpsc;

use self::checkpoint_thread::Jobs;
use self::feed_space::FeedSpace;
use crate::observe::metrics::Metrics;
use crate::state::{Cluster, DiskSpace, LogQueue, Replicas, Workers};
use crate::threads::{self, Loads, Slice};

/// The pause before retrying a write that did not fit on the disk, even with the reserved space.
const FULL_DISK_PAUSE: Duration = Duration::from_millis(100);

/// The shared state that the storage threads use.
#[derive(Clone, Copy)]
pub(crate) struct Storage {
    pub(crate) cluster: &'static Cluster,
    pub(crate) replicas: &'static Replicas,
    pub(crate) workers: &'static Workers,
    pub(crate) log: &'static LogQueue,
    pub(crate) disk: &'static DiskSpace,
    pub(crate) metrics: &'static Metrics,
    pub(crate) loads: &'static Loads,
}

impl Storage {
    /// Starts the threads. Returns the channel on which they report a failure of the disk. `is_blank` means that
    /// the directory held no replica.
    pub(crate) fn start(self, log: Log, is_blank: bool) -> io::Result<mpsc::Receiver<edkv_log::Error>> {
        let (report, failures) = mpsc::channel(1);
        let report = move |outcome: edkv_log::Result<()>| drop(outcome.map_err(|error| report.try_send(error)));
        let (jobs, checkpoints) = (Arc::new(Jobs::default()), log.checkpoints());
        let feed_space = FeedSpace::load(log.reserve(), is_blank);
        // The queue stays short: there is maintenance only when a segment fills or a checkpoint finishes.
        let (maintenance, queue) = std::sync::mpsc::channel();
        let (jobs_too, report_too, report_maintenance) = (jobs.clone(), report.clone(), report.clone());
        threads::spawn("log".into(), Slice::BACKGROUND, move || {
            report(log_thread::run(self, (&jobs, &maintenance), log, feed_space))
        })?;
        threads::spawn("maintenance".into(), Slice::BACKGROUND, move || {
            report_maintenance(queue.iter().try_for_each(Maintenance::run))
        })?;
        threads::spawn("checkpoint".into(), Slice::BACKGROUND, move || {
            report_too(checkpoint_thread::run(&jobs_too, self.replicas, &checkpoints))
        })?;
        Ok(failures)
    }
}

/// Returns true for a full disk, which can be retried, and false for success. Any other error stops the node.
fn is_disk_full(outcome: edkv_log::Result<()>) -> edkv_log::Result<bool> {
    outcome.map(|()| false).or_else(|error| if error.is_disk_full() { Ok(true) } else { Err(error) })
}
