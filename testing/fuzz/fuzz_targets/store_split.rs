//! Any keys, and then any bytes as decisions about splits. Each key must end up whole in the half that has its slot.

#![no_main]

mod shard;

use edkv_store::{Context, Decision, Growth, Store, lookup};
use edkv_wire::slot;

/// A name, how many keys to make from it, and the length of their values.
type Keys = (String, u8, u8);

libfuzzer_sys::fuzz_target!(|input: ([(Vec<u8>, bool); 2], Vec<Keys>)| {
    let ((decisions, keys), mut store) = (input, shard::with_feed(1));
    (1..=8).zip(keys).for_each(|(index, keys)| add(&mut store, index, keys));
    for (body, follows_child) in decisions {
        let effect = postcard::to_stdvec(&(Decision::Decline(0).to_effect()[0], "", None::<u64>, body)).unwrap();
        let Some(decision) = Decision::in_effect(&effect) else { continue };
        let before = shard::checked_contents(&mut store);
        let (Some(mut child), Decision::Split(split)) = (store.decide(decision), decision) else { continue };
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
