//! Reading what a peer sends.

use std::io;
use std::sync::Arc;

use ed_raft::NodeId;
use edkv_secure::Stream;

use super::addresses::take_announcement;
use super::{Frame, Hearing};
use crate::buffer::ReadBuffer;
use crate::clock;
use crate::node::Node;

const READ_BYTES: usize = 256 << 10;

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
                    node.post(shard, true, move |shard| {
                        shard.receive(now, caller, letter);
                        if is_express { shard.take_express() } else { Vec::new() }
                    });
                }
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
        // After a full buffer, the next read will probably not wait.
        unfinished = input.is_full().then_some(hearing);
    }
    Ok(())
}
