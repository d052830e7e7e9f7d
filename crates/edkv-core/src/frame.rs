//! What peers say to each other, once they have shaken hands. `framing` tells one [`Frame`] from the next.

use edkv_cluster::NodeEntry;
use serde::{Deserialize, Serialize};

use crate::framing::{self, BadFrame, HEADER_BYTES, Header};
use crate::rebalance::{Ages, GossipUpdate};
use crate::replica::PeerMessage;

/// Raised whenever a frame's encoding changes. Nodes of different versions refuse each other.
pub const VERSION: u32 = 8;
/// Room for the largest entry, twice over.
const MAX_BODY_BYTES: usize = 2 * edkv_store::MAX_EFFECT_BYTES;

/// One thing that a node says to another.
#[derive(Debug, Serialize, Deserialize)]
pub enum Frame {
    /// From one replica of a shard to another.
    PeerMessage {
        /// The shard.
        shard: u32,
        /// What it says.
        peer_message: PeerMessage,
    },
    /// Of leaders and of the placement.
    Gossip(GossipUpdate),
    /// How lately each shard has served.
    Served(Ages),
    /// The sender's own addresses, for the meta group's leader.
    Addresses(NodeEntry),
    /// Makes the [probes](PeerMessage::is_health_probe) behind it as hard to deliver as entries are.
    Padding(Vec<u8>),
}

impl Frame {
    /// Appends this frame to `bytes`.
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        framing::encode(self, bytes);
    }

    /// The first frame in `bytes` and its size, if all of it is there.
    pub fn decode(bytes: &[u8]) -> Result<Option<(Self, usize)>, BadFrame> {
        let Some((&header, rest)) = bytes.split_first_chunk() else { return Ok(None) };
        let header = Header::decode(header, MAX_BODY_BYTES)?;
        let Some(body) = rest.get(..header.body_bytes) else { return Ok(None) };
        Ok(Some((header.decode_body(body)?, HEADER_BYTES + body.len())))
    }
}
