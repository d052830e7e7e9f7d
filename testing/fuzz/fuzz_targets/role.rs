//! Any bytes, as a shard's role in its log, and as the id of a link.

#![no_main]

use edkv_store::Store;
use edkv_wire::standby::RoleId;

/// The code of a role's change, an empty key, and no expiry.
const HEADER: [u8; 3] = [40, 0, 0];

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(id) = str::from_utf8(bytes).ok().and_then(|text| text.parse::<RoleId>().ok()) {
        assert_eq!(id.to_string().parse(), Ok(id));
    }

    let (mut store, mut copy, mut chunk) = (Store::new(1), Store::new(2), Vec::new());
    let effect = [&HEADER[..], &postcard::to_stdvec(bytes).unwrap()].concat();
    assert_eq!(store.commit(1, &effect).is_ok(), store.role().is_some());
    let mut snapshot = store.snapshot();
    while snapshot.next_chunk(&mut chunk) {
        copy.load_chunk(&chunk).unwrap();
    }
    assert!(copy.role() == store.role() && copy.is_empty());
});
