//! Any keys, and then two splits at any slots. Each key must end up whole in the half that has its slot.

#![no_main]

mod shard;

use edkv_store::{Context, Decision, Growth, Store, lookup};
use edkv_wire::{SLOTS, Split, slot};

/// A name, how many keys to make from it, and the length of their values.
type Keys = (String, u8, u8);

libfuzzer_sys::fuzz_target!(|input: ([(u16, bool); 2], Vec<Keys>)| {
    let ((splits, keys), mut store) = (input, shard::with_feed(1));
    (1..=8).zip(keys).for_each(|(index, keys)| add(&mut store, index, keys));
    for (at, follows_child) in splits {
        let (first, last) = store.splits().slots().into_inner();
        let split = Split { parent: 0, child: 1, first, at: at % SLOTS, last, order: 1, epoch: 1, index: 9 };
        let Some(decision) = Decision::in_effect(&Decision::Split(split).to_effect()) else { continue };
        let before = shard::checked_contents(&mut store);
        let mut child = store.decide(decision).unwrap();
        let halves = (shard::checked_contents(&mut store), shard::checked_contents(&mut child));
        assert_eq!(halves, before.into_iter().partition(|(key, ..)| slot(key) < split.at));
        if follows_child {
            store = child;
        }
    }
});

fn add(store: &mut Store, index: u64, (name, count, len): Keys) {
    let (room, growth) = (usize::MAX, Growth::ANY);
    let context = Context { now_ms: 0, uncertainty_ms: 0, index, room, memory_room: room, growth };
    let outcome = store.execute_all(context, &mut Default::default(), |transaction, out| {
        for key in (0..=count).map(|number| format!("{name}{number}")) {
            transaction.run(
                lookup(b"append").unwrap(),
                &[b"append", key.as_bytes(), &[len; 8].repeat(len.into())],
                out,
            );
        }
    });
    if outcome.unwrap().has_effect {
        let effect = store.take_effect().unwrap().into_owned();
        store.commit(index, &effect).unwrap();
    }
}
