//! What peers send each other after the handshake. [`framing`] delimits each [`Frame`], or several in a [`Packet`].

use edkv_cluster::NodeEntry;
use edkv_log::{Pieces, Sighting};
use edkv_wire::Version;
use serde::{Deserialize, Serialize};

use crate::bootstrap::Watchword;
use crate::bundle::Bundling;
use crate::errand::Letter;
use crate::framing::{self, BadFrame, HEADER_BYTES, Header, Undecodable};
use crate::leases::LeaseMessage;
use crate::rebalance::{Ages, GossipUpdate};
use crate::replica::{PeerMessage, Report};

/// Twice the largest entry.
const MAX_BODY_BYTES: usize = 2 * edkv_store::MAX_EFFECT_BYTES;
/// About the most that messages under one checksum take. None can be read until all have arrived, however slow the link.
const SHARED_BYTES: usize = 8 << 10;

/// One message from a node to another node. The encoding is part of the [cluster version](Version).
#[derive(Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every one is a peer message")]
pub enum Frame {
    /// From one replica of a shard to another.
    PeerMessage {
        /// The shard.
        shard: u32,
        /// The message.
        peer_message: PeerMessage,
    },
    /// Updates about leaders, the placement and node liveness.
    Gossip(GossipUpdate),
    /// How recently each shard has served.
    Served(Ages),
    /// The sender's own addresses, for the meta group's leader.
    Addresses {
        /// The sender, with those addresses.
        entry: NodeEntry,
        /// Whether the sender [has its node's data](crate::rebalance::has_own_data).
        has_own_data: bool,
    },
    /// The sender's cluster version. A recovered meta group may have gone on from a placement of before the finalizing.
    ClusterVersion(Version),
    /// Asks the listener to answer what it reads from now on, and gives an idle connection something to answer.
    Ping,
    /// Whether the sender [paces](crate::flow::Pacer) the frames that follow, and so needs prompt answers.
    Paced(bool),
    /// A step of `SCAN` for the receiver's shard, or the answer to one.
    Errand(Letter),
    /// The sender's latest flush of data, for the listener to [remember](crate::witnesses).
    Sighting(Sighting),
    /// New [watchwords](crate::bootstrap::Watchwords), by node number.
    Watchwords(Vec<(u32, Watchword)>),
    /// A heartbeat for all the shards that the sender leads, or the grant that answers one.
    Lease(LeaseMessage),
    /// Makes this connection a strand of a [bundle](crate::bundle).
    Bundling(Bundling),
}

impl Frame {
    /// Appends this frame to `bytes`, under a checksum of its own.
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        framing::encode(self, bytes);
    }
}

/// The frames that wait to be sent to one peer. A round's messages share a checksum, and describe their node once.
///
/// A Raft message with a report may be followed by others under its header. Each of those is only a shard, a message, and
/// how its report differs from the one before. Long runs of entries are not copied.
#[derive(Default)]
pub struct Packet {
    bytes: Pieces,
    /// Where the body starts whose header has yet to be filled in: among the copied bytes, and among all.
    open_at: Option<(usize, usize)>,
    last_report: Option<Report>,
}

impl Packet {
    /// The size so far.
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Whether there is no frame.
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Adds a frame.
    pub fn push(&mut self, frame: &Frame) {
        let Frame::PeerMessage { shard, peer_message: PeerMessage::Raft(message, Some(report)) } = frame else {
            self.close();
            return frame.encode(self.bytes.copied());
        };
        let (size, runs) = message.body.entries().map(|it| (it.size() as usize, it.runs())).unwrap_or_default();
        if self.open_at.is_some_and(|(_, start)| self.len() - start + size > SHARED_BYTES) {
            self.close();
        }
        match self.last_report.replace(*report) {
            Some(last) => framing::append_sharing(&(shard, message, report.change_from(&last)), runs, &mut self.bytes),
            None => {
                self.open_at = Some((framing::begin(self.bytes.copied()), self.len()));
                framing::append_sharing(frame, runs, &mut self.bytes);
            }
        }
    }

    fn close(&mut self) {
        self.last_report = None;
        self.open_at.take().inspect(|&(start, _)| framing::finish(&mut self.bytes, start));
    }

    /// Swaps the frames' bytes for an `empty` buffer.
    pub fn swap(&mut self, empty: &mut Pieces) {
        self.close();
        std::mem::swap(&mut self.bytes, empty);
    }
}

/// Decodes the frames of one connection.
#[derive(Default)]
pub struct FrameReader {
    /// How many of the next bytes are under the last header, whose checksum they have passed, and the last report.
    rest: Option<(usize, Report)>,
}

impl FrameReader {
    /// The first frame in `bytes` and its size, or `None` if more bytes are needed. Begin the next call after that frame.
    pub fn decode(&mut self, bytes: &[u8]) -> Result<Option<(Frame, usize)>, BadFrame> {
        let Some((checked, last_report)) = self.rest.as_mut().filter(|(checked, _)| *checked > 0) else {
            return self.decode_first(bytes);
        };
        let Some(body) = bytes.get(..*checked) else { return Ok(None) };
        let ((shard, message, change), rest) = postcard::take_from_bytes(body).or(Err(Undecodable))?;
        last_report.apply(&change);
        *checked = rest.len();
        let peer_message = PeerMessage::Raft(message, Some(*last_report));
        Ok(Some((Frame::PeerMessage { shard, peer_message }, body.len() - rest.len())))
    }

    /// The shard of the message that the next call would return, if that shares the last one's checksum.
    pub fn next_shard(&self, bytes: &[u8]) -> Option<u32> {
        let (checked, _) = self.rest.as_ref()?;
        postcard::from_bytes(bytes.get(..*checked)?).ok()
    }

    fn decode_first(&mut self, bytes: &[u8]) -> Result<Option<(Frame, usize)>, BadFrame> {
        let Some((&header, rest)) = bytes.split_first_chunk() else { return Ok(None) };
        let header = Header::decode(header, MAX_BODY_BYTES)?;
        let Some(body) = rest.get(..header.body_bytes) else { return Ok(None) };
        header.check(body)?;
        let (frame, rest) = postcard::take_from_bytes(body).or(Err(Undecodable))?;
        self.rest = match &frame {
            _ if rest.is_empty() => None,
            Frame::PeerMessage { peer_message: PeerMessage::Raft(_, Some(report)), .. } => Some((rest.len(), *report)),
            _ => return Err(Undecodable.into()),
        };
        Ok(Some((frame, HEADER_BYTES + body.len() - rest.len())))
    }
}
