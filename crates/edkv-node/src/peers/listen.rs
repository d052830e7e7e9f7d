//! Reading what a peer sends.

use std::io;
use std::sync::Arc;

use edkv_secure::Stream;

use super::{Caller, Frame};
use crate::buffer::ReadBuffer;
use crate::clock;
use crate::node::Node;

const READ_BYTES: usize = 256 << 10;

/// Hands each frame from `caller` to whatever it is for, until the connection ends.
pub(crate) async fn listen_to(node: Arc<Node>, caller: Caller, mut stream: Stream) -> io::Result<()> {
    stream.move_here()?;
    let mut input = ReadBuffer::new(READ_BYTES);
    while input.fill(&mut stream).await? > 0 {
        let now = clock::now();
        while let Some((frame, size)) = Frame::decode(input.unread()).map_err(io::Error::other)? {
            input.consume(size);
            match frame {
                Frame::Letter { shard, letter } => {
                    node.with_shard(shard, |shard| shard.receive(now, caller.node, letter));
                }
                Frame::Reigns(reigns) => reigns.into_iter().for_each(|reign| node.leaders.learn(reign)),
                Frame::Placement(update) => node.hear(update),
            }
        }
        // A peer with much to send must not keep the lane from answering it.
        if input.is_full() {
            tokio::task::yield_now().await;
        }
    }
    Ok(())
}
