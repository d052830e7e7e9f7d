//! Arbitrary bytes as a peer's frames, both raw and behind a valid frame header. Gossip about leaders and the placement
//! is then applied and used as on a real node.

#![no_main]

use std::sync::{Arc, LazyLock};

use ed_raft::NodeId;
use edkv_cluster::{ClusterFile, Placement};
use edkv_core::rebalance::{Detector, Host, Leaders};
use edkv_core::recovery::Desk;
use edkv_core::replica::{Now, Shard};
use edkv_core::{Frame, FrameReader, Packet};
use libfuzzer_sys::fuzz_target;

static FILE: LazyLock<ClusterFile> = LazyLock::new(|| {
    let node = |zone| format!("[[node]]\nid = '{zone}0'\nzone = '{zone}'\nclient = '{zone}:1'\npeer = '{zone}:2'\n");
    format!("name = 'fuzz'\nshards = 2\nreplicas = 3\n{}", ['a', 'b', 'c'].map(node).concat()).parse().unwrap()
});
static INITIAL: LazyLock<Arc<Placement>> = LazyLock::new(|| Placement::initial(&FILE).into());

/// A node of a new cluster, which holds no replica and only applies gossip.
struct Listener(Leaders, Detector, Desk);

impl Host for Listener {
    fn id(&self) -> NodeId {
        NodeId(0)
    }

    fn now(&self) -> Now {
        Now { time: Default::default(), unix_ms: 0 }
    }

    fn entropy(&self) -> u64 {
        0
    }

    fn placement(&self) -> Arc<Placement> {
        INITIAL.clone()
    }

    fn learn(&self, placement: Placement) {
        placement.groups().for_each(|(group, _)| _ = placement.home_node(group));
        placement.advance(|group, _| group == 0);
    }

    fn adopt(&self, _: Arc<Placement>) {
        unreachable!("no frame moves a node to another cluster")
    }

    fn nursery(&self) -> &Arc<edkv_core::replica::Nursery> {
        static UNUSED: std::sync::LazyLock<Arc<edkv_core::replica::Nursery>> = std::sync::LazyLock::new(Arc::default);
        &UNUSED
    }

    fn desk(&self) -> &Desk {
        &self.2
    }

    fn free_memory(&self) -> u64 {
        0
    }

    fn is_full(&self) -> bool {
        false
    }

    fn leaders(&self) -> &Leaders {
        &self.0
    }

    fn detector(&self) -> &Detector {
        &self.1
    }

    fn capacity(&self) -> u64 {
        u64::MAX
    }

    fn with_shard<T>(&self, _: u32, _: impl FnOnce(&mut Shard) -> T) -> Option<T> {
        None
    }

    fn add_replica(&self, _: Shard) {}

    fn remove_replica(&self, _: u32) {}
}

fn encoded(frame: &Frame) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame.encode(&mut bytes);
    bytes
}

fuzz_target!(|body: &[u8]| {
    let _ = FrameReader::default().decode(body);

    let header = [(body.len() as u32).to_le_bytes(), crc32fast::hash(body).to_le_bytes()];
    let bytes = [header.as_flattened(), body].concat();
    assert!(matches!(FrameReader::default().decode(&bytes[..bytes.len() - 1]), Ok(None)), "part of a frame was judged");
    let mut frames = FrameReader::default();
    let Ok(decoded) = frames.decode(&bytes) else { return };
    let (frame, size) = decoded.expect("all of the frame is there");
    let (mut packet, mut unread, mut expected) = (Packet::default(), &bytes[size..], vec![encoded(&frame)]);
    packet.push(&frame);
    while let Ok(decoded) = frames.decode(unread) {
        assert_eq!(decoded.is_none(), unread.is_empty(), "the frames' sizes do not add up to the body's");
        let Some((next, size)) = decoded else { break };
        packet.push(&next);
        expected.push(encoded(&next));
        unread = &unread[size..];
    }
    let (mut frames, mut pieces) = (FrameReader::default(), edkv_log::Pieces::default());
    packet.swap(&mut pieces);
    let mut packed = pieces.to_vec();
    for expected in expected {
        let (twin, size) = frames.decode(&packed).expect("what was packed is valid").expect("and whole");
        assert_eq!(encoded(&twin), expected);
        packed.drain(..size);
    }
    assert!(packed.is_empty());

    let again = encoded(&frame);
    let (twin, _) = FrameReader::default().decode(&again).expect("what was encoded is valid").expect("and whole");
    assert_eq!(encoded(&twin), again);

    if let Frame::Lease(message) = &frame {
        let leases = edkv_core::leases::Leases::new(0);
        for time in [0, 1 << 30].map(ed_raft::Time) {
            drop(leases.receive(Now { time, unix_ms: 0 }, NodeId(1), message.clone()));
        }
    }
    if let Frame::Gossip(gossip_update) = frame {
        gossip_update.apply(&Listener(Leaders::default(), Detector::default(), Desk::new(None, 0, 0, || {})));
    }
});
