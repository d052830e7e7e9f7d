//! Any commands with any arguments, on a leader whose effects go to a follower.
//!
//! The input is lines of words. A line's first byte picks the command, and its second the context. The store starts with
//! [a key of each type](shard::add_keys).

#![no_main]

mod shard;

use edkv_store::{COMMANDS, Context, Growth, MustWait, Store};
use edkv_wire::resp::{Reply, Writer};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    // Only a store without a feed logs patches of strings.
    let new_store = if input.len().is_multiple_of(2) { shard::with_feed } else { Store::new };
    let (mut leader, mut follower, mut log) = (new_store(1), new_store(2), Vec::new());
    let mut now_ms = 1;
    [&mut leader, &mut follower].into_iter().for_each(shard::add_keys);
    for (index, line) in (1..=32).zip(input.split(|&byte| byte == b'\n')) {
        let &[command, flags, ref words @ ..] = line else { continue };
        let spec = &COMMANDS[usize::from(command) % COMMANDS.len()];
        let args: Vec<_> = std::iter::once(spec.name.as_bytes()).chain(words.split(|&byte| byte == b' ')).collect();
        now_ms += u64::from(flags >> 2);
        let room = if flags & 1 == 0 { usize::MAX } else { usize::from(flags >> 2) };
        let (context, mut out) = (
            Context {
                now_ms,
                uncertainty_ms: 0,
                index,
                room,
                memory_room: usize::MAX,
                growth: if flags & 2 == 0 { Growth::ANY } else { Growth::Refused("OOM") },
            },
            Writer::default(),
        );
        match leader.execute(spec, &args, context, &mut out) {
            Ok(outcome) => {
                assert_eq!(Reply::parse(out.as_bytes()).unwrap().unwrap().1, out.len(), "exactly one reply");
                log.extend(
                    leader.take_effect().filter(|_| outcome.has_effect).map(|effect| (index, effect.into_owned())),
                );
            }
            Err(reason) => assert!(out.is_empty() && (room < usize::MAX || reason != MustWait::Window)),
        }
    }
    let mut committed = Store::new(3);
    let (mut snapshot, mut chunk) = (leader.snapshot(), Vec::new());
    while snapshot.next_chunk(&mut chunk) {
        committed.load_chunk(&chunk).unwrap();
    }
    assert_eq!(shard::checked_contents(&mut committed), shard::checked_contents(&mut follower), "undo is exact");
    assert!(shard::feed(&leader).is_empty(), "the feed shows no speculation");
    for (index, effect) in log {
        leader.commit(index, &effect).unwrap();
        follower.commit(index, &effect).unwrap();
    }
    assert_eq!(shard::checked_contents(&mut leader), shard::checked_contents(&mut follower));
    assert_eq!(shard::feed(&leader), shard::feed(&follower));
});
