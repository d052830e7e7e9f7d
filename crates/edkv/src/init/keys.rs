//! Sending a backup's keys to the nodes of a new cluster, several files at once.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result};
use edkv_core::bootstrap::Resharder;
use edkv_server::backup::Reader;
use indicatif::{ProgressBar, ProgressStyle};

use super::nodes::Nodes;
use crate::backup::Directory;

/// How many files are sent at once. Each waits for its nodes' disks, so there are more than a machine has cores.
const STREAMS_PER_NODE: usize = 6;
const MAX_STREAMS: usize = 64;

/// Returns false if a node has stopped answering. This blocks.
pub(super) fn send_all(backup: &Directory, resharder: &Resharder, nodes: &Nodes) -> Result<bool> {
    let style = ProgressStyle::with_template("{wide_bar} {bytes}/{total_bytes}, {eta} left")?;
    let (progress, is_answering) = (ProgressBar::new(backup.bytes).with_style(style), AtomicBool::new(true));
    let send_file = |(shard, path): (u32, &Path)| {
        let unusable = || format!("cannot use {}", path.display());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (mut file, mut stream) = (Reader::open(path).with_context(unusable)?, resharder.stream(shard));
        let mut nodes = nodes.on_new_connections();
        while is_answering.load(Relaxed)
            && let Some(chunk) = file.next_chunk().with_context(unusable)?
        {
            let requests = stream.split(&chunk)?;
            let (count, replies) = (requests.len(), runtime.block_on(nodes.send(requests)));
            is_answering.fetch_and(replies.as_ref().is_ok_and(|replies| replies.len() == count), Relaxed);
            replies?;
            progress.inc(chunk.len() as u64);
        }
        Ok(())
    };
    let streams = MAX_STREAMS.min(STREAMS_PER_NODE * nodes.count());
    let send =
        || edkv_log::parallel::map(streams, &Vec::from_iter(backup.files()), |&file, (): &mut ()| send_file(file));
    // A single file would be sent on this thread, where the caller's event loop forbids a second.
    let sent = std::thread::scope(|scope| scope.spawn(send).join().expect("a panic ends the process"));
    progress.finish_and_clear();
    sent.map(|_| is_answering.into_inner())
}
