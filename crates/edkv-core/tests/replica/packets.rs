//! Frames that share a packet arrive exactly as they would alone.

use edkv_core::framing::BadFrame;
use edkv_core::replica::Shortage;
use edkv_core::{Frame, FrameReader, Packet};

use crate::group::Group;

/// What a leader sends to one follower, while its load, its shortage, its size and its clock change now and then.
fn frames(rng: &mut fastrand::Rng) -> Vec<Frame> {
    let mut group = Group::new();
    (group.cut_off, group.undelivered) = ([2].into(), Some(Vec::new()));
    for key in 0..20 {
        let busy = std::time::Duration::from_millis(rng.u64(..2));
        group.shards[0].set_load(edkv_core::flow::Load::new(busy, busy, 0));
        group.shards[0].set_shortage(Shortage { replicas: rng.u64(..2), ..Shortage::default() });
        group.set(0, &[key], &vec![key; 1 << rng.u32(..15)]).unwrap();
        group.wait();
    }
    let messages = group.undelivered.into_iter().flatten().filter(|(from, ..)| from.0 == 0);
    let frame = |(_, _, peer_message)| match rng.u32(..100) {
        0 => Frame::Ping,
        shard => Frame::PeerMessage { shard, peer_message },
    };
    messages.map(frame).collect()
}

fn packed(frames: &[Frame]) -> Vec<u8> {
    let (mut packet, mut bytes) = (Packet::default(), edkv_log::Pieces::default());
    frames.iter().for_each(|frame| packet.push(frame));
    packet.swap(&mut bytes);
    bytes.to_vec()
}

#[test]
fn a_packet_gives_back_its_frames_however_its_bytes_arrive() {
    let mut rng = fastrand::Rng::with_seed(1);
    let frames = frames(&mut rng);
    let (bytes, mut reader, mut unread, mut alone) = (packed(&frames), FrameReader::default(), 0..0, Vec::new());
    for sent in &frames {
        let (frame, size) = loop {
            match reader.decode(&bytes[unread.clone()]).unwrap() {
                Some(decoded) => break decoded,
                None => unread.end += rng.usize(1..=300.min(bytes.len() - unread.end)),
            }
        };
        assert_eq!(format!("{frame:?}"), format!("{sent:?}"));
        unread.start += size;
        sent.encode(&mut alone);
    }
    assert_eq!(unread.start, bytes.len());
    assert!(bytes.len() + 20 * frames.len() < alone.len(), "nothing was shared");
}

#[test]
fn no_frame_is_read_if_a_later_one_under_its_checksum_is_damaged() {
    let mut frames = frames(&mut fastrand::Rng::with_seed(2));
    frames.retain(|frame| matches!(frame, Frame::PeerMessage { peer_message, .. } if peer_message.is_control()));
    let mut bytes = packed(&frames[..3]);
    *bytes.last_mut().unwrap() ^= 1;
    assert!(matches!(FrameReader::default().decode(&bytes), Err(BadFrame::Checksum)));
}
