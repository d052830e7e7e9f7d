//! Any bytes, as what a peer sends: as they are, and behind a header that vouches for them. News of the placement is
//! then taken in, and used as a node would use it.

#![no_main]

use std::sync::LazyLock;

use edkv_cluster::{Placement, Update};
use edkv_node::peers::Frame;
use libfuzzer_sys::fuzz_target;

static FOUNDING: LazyLock<Placement> = LazyLock::new(|| {
    let node = |zone| format!("[[node]]\nid = '{zone}0'\nzone = '{zone}'\nclient = '{zone}:1'\npeer = '{zone}:2'\n");
    let file = format!("name = 'fuzz'\nshards = 2\nreplicas = 3\n{}", ['a', 'b', 'c'].map(node).concat());
    Placement::founding(&file.parse().unwrap())
});

fn hear(update: Update) {
    let Some(placement) = FOUNDING.updated(update) else { return };
    placement.groups().for_each(|(group, _)| _ = placement.home_node(group));
    placement.advance(|group, _| group == 0);
}

fn encoded(frame: &Frame) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame.encode(&mut bytes);
    bytes
}

fuzz_target!(|body: &[u8]| {
    let _ = Frame::decode(body);

    let header = [(body.len() as u32).to_le_bytes(), crc32fast::hash(body).to_le_bytes()];
    let bytes = [header.as_flattened(), body].concat();
    assert!(matches!(Frame::decode(&bytes[..bytes.len() - 1]), Ok(None)), "part of a frame was judged");
    let Ok(decoded) = Frame::decode(&bytes) else { return };
    let (frame, size) = decoded.expect("all of the frame is there");
    assert_eq!(size, bytes.len());

    let again = encoded(&frame);
    let (twin, _) = Frame::decode(&again).expect("what was encoded is valid").expect("and whole");
    assert_eq!(encoded(&twin), again);

    if let Frame::Placement(update) = frame {
        hear(update);
    }
});
