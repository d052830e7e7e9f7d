//! Reading what a peer sends.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use ed_raft::NodeId;
use edkv_secure::Stream;

use super::Frame;
use crate::buffer::ReadBuffer;
use crate::clock;
use crate::node::Node;

const READ_BYTES: usize = 256 << 10;
/// How long one peer's letters may keep the lane from its rounds and its other peers. It is a time and not a size,
/// because a heartbeat must wait out several such turns at each end, and a lane that is short of processor reads slowly.
const TURN: Duration = Duration::from_millis(1);
/// But the clock runs on while the lane waits for a core, so a turn reads at least this much. It is the answers to a few
/// rounds: with less, a busy machine's leader would send faster than it listened, and commit later and later.
const LEAST_BYTES_IN_A_TURN: usize = 16 << 10;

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
    while input.fill(&mut stream).await? > 0 {
        let (mut now, mut read) = (clock::now(), 0);
        while let Some((frame, size)) = Frame::decode(input.unread()).map_err(io::Error::other)? {
            input.consume(size);
            read += size;
            match frame {
                Frame::Letter { shard, letter } if letter.is_express() => {
                    let answers = node.with_shard(shard, |shard| {
                        shard.receive(now, caller, letter);
                        shard.take_express()
                    });
                    node.express.send_all(shard, answers.unwrap_or_default());
                }
                Frame::Letter { shard, letter } => {
                    if let Some(lane) = lane {
                        node.note_heard_on(shard, lane);
                    }
                    node.with_shard(shard, |shard| shard.receive(now, caller, letter));
                }
                Frame::News(news) => news.tell(&*node),
            }
            if read >= LEAST_BYTES_IN_A_TURN && clock::now().time - now.time > TURN {
                tokio::task::yield_now().await;
                (now, read) = (clock::now(), 0);
            }
        }
        // A peer with much to send must not keep the lane from answering it.
        if input.is_full() {
            tokio::task::yield_now().await;
        }
    }
    Ok(())
}
