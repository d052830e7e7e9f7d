//! Reads the frames that a peer sends.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_cluster::Placement;
use edkv_core::bundle::Bundling;
use edkv_core::framing::{BadFrame, has_damaged_length};
use edkv_core::{Frame, FrameReader};
use edkv_secure::Stream;
use parking_lot::Mutex;

use super::addresses::take_announcement;
use super::bundle::Inflow;
use super::liveness::Answers;
use crate::clock;

use crate::net::buffer::ReadBuffer;
use crate::state::{LocalHost, Post, Workers};
use crate::threads::TimeSlice;

const READ_BYTES: usize = 256 << 10;
/// A frame that has been arriving for this long may have a damaged length.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);

/// How many bytes of appends and snapshots this node's workers have read from each peer. The connections are counted together, because a shard's
/// next entries may be queued on any of them.
#[derive(Default)]
pub(crate) struct ReceivedBytes(Mutex<HashMap<NodeId, Arc<AtomicU64>>>);

impl ReceivedBytes {
    pub(crate) fn counter(&self, peer: NodeId) -> Arc<AtomicU64> {
        self.0.lock().entry(peer).or_default().clone()
    }
}

/// Dispatches each frame from `caller` until the connection ends. `worker` is the reading thread, or `None` for the
/// control thread.
pub(crate) async fn receive_from(
    host: LocalHost,
    workers: &Workers,
    counters: &ReceivedBytes,
    worker: Option<usize>,
    caller: NodeId,
    stream: Stream,
) -> io::Result<()> {
    let mut stream = Inflow::new(stream)?;
    let (mut input, mut frames) = (ReadBuffer::new(READ_BYTES), FrameReader::default());
    let mut placements = host.cluster.placements();
    placements.mark_changed();
    let cluster_id = host.cluster.placement().cluster_id;
    let is_peer = |placement: &Placement| placement.cluster_id == cluster_id && placement.node(caller.0).is_some();
    let received = counters.counter(caller);
    let (mut answers, mut slice, mut overdue_at) = (Answers::default(), TimeSlice::default(), Time::NEVER);
    while let read @ 1.. = slice.wait_for(answers.read(&mut input, &mut stream)).await? {
        // A part of a frame counts, since it may be a huge entry's.
        let (now, mut uncounted) = (clock::now(), if worker.is_some() { read } else { 0 });
        // Disconnect a peer that has been removed from the cluster since its handshake, or whose cluster this node has left.
        if placements.has_changed().is_ok_and(|it| it) && !is_peer(&placements.borrow_and_update()) {
            break;
        }
        slice.note_taken(now.time, !input.is_full());
        if input.unread().len() == read {
            overdue_at = now.time + OVERDUE_AFTER;
        } else if now.time >= overdue_at {
            if has_damaged_length(input.unread()) {
                return Err(io::Error::other(BadFrame::Checksum));
            }
            overdue_at = now.time + OVERDUE_AFTER;
        }
        while let Some((frame, size)) = frames.decode(input.unread()).map_err(|bad| refuse_frame(host, caller, bad))? {
            input.consume(size);
            let counted = uncounted.min(size);
            uncounted -= counted;
            if counted > 0 && is_from_a_log(&frame) {
                received.fetch_add(counted as u64, Relaxed);
            }
            overdue_at = now.time + OVERDUE_AFTER;
            slice.pause_if_over().await;
            match frame {
                Frame::PeerMessage { shard, peer_message } => {
                    host.replicas.prefetch_next(frames.next_shard(input.unread()).into_iter());
                    let is_control = peer_message.is_control();
                    if let Some(worker) = worker.filter(|_| !is_control) {
                        workers.note_received_on(shard, worker);
                    }
                    let received = received.load(Relaxed);
                    host.replicas.submit(shard, true, move |shard| {
                        shard.note_received(received);
                        shard.receive(now, caller, peer_message);
                        if is_control { shard.take_control() } else { Vec::new() }
                    });
                }
                Frame::Lease(message) => host.replicas.carry_out(host.replicas.leases.receive(now, caller, message)),
                Frame::Sighting(sighting) => host.cluster.witnesses.note(caller, sighting),
                Frame::Paced(is_paced) => answers.set_paced(is_paced),
                Frame::Errand(letter) => host.cluster.errands.post(Post::From(caller, letter)),
                Frame::Bundling(Bundling::Join(bundle)) => return stream.join((caller, bundle)).await,
                Frame::Bundling(Bundling::Begin(bundle)) => {
                    answers.note_unread(input.unread().len());
                    stream.begin((caller, bundle), std::mem::replace(&mut input, ReadBuffer::new(READ_BYTES)))?;
                }
                Frame::Ping => answers.note_ping(),
                Frame::ClusterVersion(version) => host.cluster.raise_version(version),
                Frame::Gossip(gossip_update) => gossip_update.apply(&host),
                Frame::Served(ages) => host.cluster.availability.merge(now.time, ages),
                Frame::Watchwords(heard) => host.cluster.watchwords.merge(&host.cluster.placement(), heard),
                Frame::Addresses { entry, has_own_data } => take_announcement(host, caller, entry, has_own_data),
            }
        }
        if uncounted > 0 {
            received.fetch_add(uncounted as u64, Relaxed);
        }
        slice.pause_if_over().await;
    }
    Ok(())
}

/// Pings and responses keep arriving from a node whose entries are stuck, and must not pass for its progress.
fn is_from_a_log(frame: &Frame) -> bool {
    use edkv_core::replica::PeerMessage::{Raft, SnapshotChunk};
    match frame {
        Frame::PeerMessage { peer_message: Raft(message, _), .. } => {
            matches!(message.body, ed_raft::Body::AppendEntries(_))
        }
        Frame::PeerMessage { peer_message: SnapshotChunk { .. }, .. } => true,
        _ => false,
    }
}

/// A bad frame ends the connection. A frame from a newer build also stops the node, which could never get past it.
fn refuse_frame(host: LocalHost, caller: NodeId, bad: BadFrame) -> io::Error {
    if let BadFrame::Undecodable(_) = bad {
        let peer = host.cluster.placement().node(caller.0).map(|peer| peer.id.clone());
        host.cluster.stop_for(format!("cannot follow {}: {bad}", peer.unwrap_or_default()));
    }
    io::Error::other(bad)
}
