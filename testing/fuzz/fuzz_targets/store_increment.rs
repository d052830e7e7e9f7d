//! Any effects after a base, and any edits to the increment's list of changed keys. An intact increment restores the store.

#![no_main]

mod shard;

use edkv_store::{Snapshot, Store};

type Input<'a> = (Vec<&'a [u8]>, Vec<(u8, u8)>, bool);

libfuzzer_sys::fuzz_target!(|input: Input| {
    let ((effects, edits, has_other_seed), mut store) = (input, shard::with_feed(1));
    shard::add_keys(&mut store);
    let mut loaded = Store::new(1 + u64::from(has_other_seed));
    store.track_changes(7);
    load(&mut loaded, store.snapshot());
    (1..).zip(effects).for_each(|(index, effect)| _ = store.commit(index, effect));

    let Some((mut changed, snapshot)) = store.increment(7).map(|increment| increment.open()) else { return };
    let len = changed.len();
    edits.iter().for_each(|&(at, byte)| changed[usize::from(at) % len] = byte);
    let Ok(mut loaded) = loaded.into_unchanged(&changed) else { return assert!(!edits.is_empty()) };
    load(&mut loaded, snapshot);
    let contents = shard::checked_contents(&mut loaded);
    assert!(!edits.is_empty() || contents == shard::checked_contents(&mut store));
});

fn load(store: &mut Store, mut snapshot: Snapshot) {
    let mut chunk = Vec::new();
    while snapshot.next_chunk(&mut chunk) {
        store.load_chunk(&chunk).expect("a store loads what a store wrote");
    }
}
