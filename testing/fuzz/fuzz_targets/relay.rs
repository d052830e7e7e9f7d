//! Any bytes, as a relay's messages, and as the entries that a standby's shard commits.

#![no_main]

use edkv_core::framing::decode;
use edkv_core::standby::relay::{Reply, Request};
use edkv_store::Store;
use edkv_wire::standby::{Role, RoleId, RoleOrder};

fn change(kind: u8, body: &[u8]) -> Vec<u8> {
    [&[kind, 0, 0][..], &postcard::to_stdvec(body).unwrap()].concat()
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(request) = decode::<Request>(bytes) {
        assert_eq!(decode(&postcard::to_stdvec(&request).unwrap()).ok(), Some(request));
    }
    _ = decode::<Reply>(bytes);

    let (mut store, mut copy, mut chunk) = (Store::new(1), Store::new(2), Vec::new());
    let link = RoleId::from_entropy(1);
    let order = RoleOrder { version: 1, role: Role::COPYING, id: link, first_history: link };
    store.commit(1, &change(40, &postcard::to_stdvec(&order).unwrap())).unwrap();
    for (index, piece) in (2..).zip(bytes.split(|&byte| byte == 0xfe)) {
        let Some((first, rest)) = piece.split_first() else { continue };
        let effect = change(41 + first % 2, &[&postcard::to_stdvec(&link).unwrap(), rest].concat());
        assert_eq!(store.commit(index, &effect).is_ok(), edkv_store::validate(&effect).is_ok());
    }
    let mut snapshot = store.snapshot();
    while snapshot.next_chunk(&mut chunk) {
        copy.load_chunk(&chunk).unwrap();
    }
    assert_eq!((copy.progress(), copy.len()), (store.progress(), store.len()));
});
