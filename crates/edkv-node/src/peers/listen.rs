//! Reading what a peer sends.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use edkv_secure::Stream;

use super::{Caller, Frame};
use crate::buffer::ReadBuffer;
use crate::clock;
use crate::node::Node;

const READ_BYTES: usize = 256 << 10;
/// How long one peer's letters may keep the lane from its rounds and its other peers. It is a time and not a size,
/// because a pulse must wait out several such turns at each end, and a lane that is short of processor reads slowly.
const TURN: Duration = Duration::from_millis(1);

/// Hands each frame from `caller` to whatever it is for, until the connection ends.
pub(crate) async fn listen_to(node: Arc<Node>, caller: Caller, mut stream: Stream) -> io::Result<()> {
    stream.move_here()?;
    let mut input = ReadBuffer::new(READ_BYTES);
    while input.fill(&mut stream).await? > 0 {
        let mut now = clock::now();
        while let Some((frame, size)) = Frame::decode(input.unread()).map_err(io::Error::other)? {
            input.consume(size);
            match frame {
                Frame::Letter { shard, letter } => {
                    node.with_shard(shard, |shard| shard.receive(now, caller.node, letter));
                }
                Frame::News(news) => news.tell(&*node),
            }
            if clock::now().time - now.time > TURN {
                tokio::task::yield_now().await;
                now = clock::now();
            }
        }
        // A peer with much to send must not keep the lane from answering it.
        if input.is_full() {
            tokio::task::yield_now().await;
        }
    }
    Ok(())
}
