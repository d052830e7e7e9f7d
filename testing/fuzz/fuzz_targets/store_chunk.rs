//! Any bytes as the chunks of a snapshot.

#![no_main]

mod shard;

use edkv_store::Store;

libfuzzer_sys::fuzz_target!(|chunks: (&[u8], &[u8])| {
    let mut store = Store::new(1);
    for chunk in [chunks.0, chunks.1] {
        let before = shard::checked_contents(&mut store);
        let refused = store.load_chunk(chunk).is_err();
        let after = shard::checked_contents(&mut store);
        assert!(!refused || after == before);
    }
});
