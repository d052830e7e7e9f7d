//! Reading what a peer sends.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ed_raft::NodeId;
use edkv_secure::Stream;
use parking_lot::Mutex;

use super::addresses::take_announcement;
use super::{Frame, Hearing};
use crate::buffer::ReadBuffer;
use crate::clock;
use crate::node::Node;

const READ_BYTES: usize = 256 << 10;
/// An unfinished frame of which this much has come is taken to carry data.
const LARGER_THAN_A_HEARTBEAT: usize = 1 << 10;

/// How many bytes of entries and snapshots have been read from each peer, on all of its connections.
#[derive(Default)]
pub(crate) struct ReceivedBytes(Mutex<HashMap<NodeId, Arc<AtomicU64>>>);

/// Hands each frame from `caller` to whatever it is for, until the connection ends. `lane` is the thread that
/// listens, unless that is the express one.
pub(crate) async fn listen_to(
    node: Arc<Node>,
    lane: Option<usize>,
    caller: NodeId,
    mut stream: Stream,
) -> io::Result<()> {
    stream.move_here()?;
    let mut input = ReadBuffer::new(READ_BYTES);
    let mut unfinished = None;
    let mut placements = node.placements();
    placements.mark_changed();
    let received = node.received.0.lock().entry(caller).or_default().clone();
    // This connection's bytes of data in whole frames, and how many it has added to `received`.
    let (mut in_whole_frames, mut counted) = (0, 0);
    while input.fill(&mut stream).await? > 0 {
        // A caller that has been removed since its handshake takes no further part.
        if placements.has_changed().is_ok_and(|it| it) && placements.borrow_and_update().node(caller.0).is_none() {
            break;
        }
        let mut now = clock::now();
        let mut hearing = unfinished.unwrap_or_else(|| Hearing::begin(now.time));
        while let Some((frame, size)) = Frame::decode(input.unread()).map_err(io::Error::other)? {
            input.consume(size);
            match frame {
                Frame::Letter { shard, letter } => {
                    let is_express = letter.is_express();
                    if let Some(lane) = lane.filter(|_| !is_express) {
                        node.lanes.note_heard_on(shard, lane);
                    }
                    in_whole_frames += if letter.carries_data() { size } else { 0 };
                    let received = received.load(Relaxed);
                    node.post(shard, true, move |shard| {
                        shard.note_received(received);
                        shard.receive(now, caller, letter);
                        if is_express { shard.take_express() } else { Vec::new() }
                    });
                }
                Frame::Padding(_) => {}
                Frame::News(news) => news.tell(&*node),
                Frame::Served(ages) => node.availability.merge(now.time, ages),
                Frame::Addresses(entry) => take_announcement(&node, caller, entry),
            }
            if hearing.ends_with(size, || clock::now().time) {
                tokio::task::yield_now().await;
                now = clock::now();
                hearing = Hearing::begin(now.time);
            }
        }
        let arriving = Some(input.unread().len()).filter(|&bytes| bytes >= LARGER_THAN_A_HEARTBEAT).unwrap_or(0);
        let new = (in_whole_frames + arriving).saturating_sub(counted);
        counted += new;
        received.fetch_add(new as u64, Relaxed);
        // After a full buffer, the next read will probably not wait.
        unfinished = input.is_full().then_some(hearing);
    }
    Ok(())
}
