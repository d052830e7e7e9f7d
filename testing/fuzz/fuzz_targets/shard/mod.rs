//! What the store's fuzzers share.

use std::sync::LazyLock;

use edkv_store::{Context, Effect, FeedSetting, Growth, Scan, Store, Work, lookup};
use edkv_wire::FeedId;
use edkv_wire::resp::{Reply, Writer};

/// Every key with what each type's reads say of it, in an order that does not depend on the hash seed.
pub type Contents = Vec<(Vec<u8>, Vec<Reply>, Vec<Vec<Vec<u8>>>)>;

/// Reads whose order is fixed, with `KEY` for the key.
const ORDERED_READS: [&str; 8] = [
    "HPEXPIRETIME KEY FIELDS 4 f 0 1 2",
    "PEXPIRETIME KEY",
    "GET KEY",
    "ZRANGE KEY 0 -1 WITHSCORES",
    "LRANGE KEY 0 -1",
    "ED.LSCAN KEY 0 COUNT 1000",
    "XINFO STREAM KEY FULL COUNT 0",
    "XINFO GROUPS KEY",
];
/// Reads in any order, and how many words an element takes in each reply.
const UNORDERED_READS: [(&str, usize); 2] = [("HGETALL KEY", 2), ("SMEMBERS KEY", 1)];

/// Commits one effect that makes a key of each type, named by a letter, since random words seldom make large ones or a
/// stream's groups. A capital letter names a value that is too large to be packed. The members of `z`, and the
/// fields of `e` and `E`, expire in turn.
#[allow(dead_code, reason = "not every fuzzer starts with keys")]
pub fn add_keys(store: &mut Store) {
    static KEYS: LazyLock<Effect> = LazyLock::new(first_keys);
    store.commit(0, &KEYS).unwrap();
}

fn first_keys() -> Effect {
    let words = |count: usize| String::from_iter((0..count).map(|n| format!(" {n}")));
    let mut lines = vec![
        "SET a v EX 9".to_owned(),
        // This has room to grow, is long enough to be padded, and its length soon needs another byte.
        "SETRANGE A 16378 x".into(),
        "APPEND A y".into(),
        "PFADD p 1 2 3".into(),
        format!("PFADD P{}", words(3000)),
        "MSET {l}1 5 {l}2 4".into(),
        "HSET h f v".into(),
        format!("HSET H f {}", "v".repeat(9000)),
        format!("HSETEX E PX 900 FIELDS 1 f {}", "v".repeat(9000)),
        "SADD s 1 2".into(),
        format!("SADD S{}", words(130)),
        "RPUSH l 1 2 1".into(),
        format!("RPUSH L{}", words(60)),
    ];
    lines.extend((0..60).map(|n| format!("ED.GEOADD z PX {} {} {} {n}", 1 + 20 * n, n % 9, n / 9)));
    // One more member converts this set.
    lines.push((0..128).fold("ZADD Z".into(), |line, n| format!("{line} {:e} {n}", (-2f64).powi(n / 2 - 1))));
    lines.extend((0..8).flat_map(|n| ["e", "E"].map(|key| format!("HSETEX {key} PX {} FIELDS 1 {n} 7", 1 + 60 * n))));
    for (key, entries) in [("x", 3), ("X", 50)] {
        lines.extend((1..=entries).map(|ms| format!("XADD {key} {ms} f v")));
        lines.push(format!("XGROUP CREATE {key} g 0"));
        lines.push(format!("XREADGROUP GROUP g c COUNT 2 STREAMS {key} >"));
    }
    let (room, growth) = (usize::MAX, Growth::ANY);
    let context = Context { now_ms: 0, uncertainty_ms: 0, index: 0, room, memory_room: room, growth };
    let mut store = Store::new(0);
    let outcome = store.execute_all(context, &mut Writer::default(), |transaction, out| {
        for line in lines {
            let args: Vec<_> = line.split(' ').map(str::as_bytes).collect();
            transaction.try_run(lookup(args[0]).unwrap(), &args, out).unwrap();
        }
    });
    outcome.unwrap();
    store.take_effect().unwrap().into()
}

/// An empty store whose feed is on.
#[allow(dead_code, reason = "not every fuzzer starts with a feed")]
pub fn with_feed(seed: u64) -> Store {
    let mut store = Store::new(seed);
    store.load_chunk(&FeedSetting { keep: 1 << 20, version: 0 }.first_chunk()).unwrap();
    store
}

/// The replies that a consumer gets from `0-0` on. Each must be well formed, and the last must reach the feed's end.
pub fn feed(store: &Store) -> Vec<Reply> {
    let (mut id, mut replies) = (FeedId::default(), Vec::new());
    while let Some(changes) = store.feed().after(id).ok().filter(|changes| !changes.is_empty()) {
        let (count, mut out) = (changes.fitting(5, Work::LIMIT).unwrap_or_else(|part| part), Writer::default());
        changes.write(count, &mut out);
        let (reply, len) = Reply::parse(out.as_bytes()).unwrap().unwrap();
        let last = changes.iter().nth(count - 1).unwrap().0;
        assert!(len == out.len() && last > id);
        id = last;
        replies.push(reply);
    }
    assert!(replies.is_empty() || id == store.feed().end());
    replies
}

/// Reads the whole store, and checks that a snapshot holds the same keys and the same feed. The store must have no speculative writes.
pub fn checked_contents(store: &mut Store) -> Contents {
    let (mut snapshot, mut chunk, mut copy) = (store.snapshot(), Vec::new(), Store::new(99));
    while snapshot.next_chunk(&mut chunk) {
        copy.load_chunk(&chunk).expect("a store loads what a store wrote");
    }
    assert_eq!(feed(store), feed(&copy));
    let original = contents(store);
    assert_eq!(original, contents(&mut copy));
    original
}

fn contents(store: &mut Store) -> Contents {
    let (scan, mut keys) = (Scan { pattern: None, type_name: None, count: 100 }, Vec::new());
    let mut step = |cursor| {
        Some(store.scan(cursor, &scan, &mut Default::default(), |key| keys.push(key.to_vec())).unwrap())
            .filter(|&next| next != 0)
    };
    std::iter::successors(step(0), |&cursor| step(cursor)).for_each(drop);
    assert_eq!(keys.len(), store.len());
    keys.sort();
    let entry = |key: Vec<u8>| {
        let sorted = |(line, width)| {
            let (reply, bytes) = (read(store, line, &key), |word: &Reply| word.as_bytes().unwrap().to_vec());
            let elements = reply.as_array().unwrap_or_default().chunks(width);
            let mut elements = Vec::from_iter(elements.map(|words| Vec::from_iter(words.iter().map(bytes))));
            elements.sort();
            elements
        };
        let unordered = UNORDERED_READS.map(sorted).concat();
        let ordered = ORDERED_READS.map(|line| read(store, line, &key)).into();
        (key, ordered, unordered)
    };
    keys.into_iter().map(entry).collect()
}

/// Reads at time zero, when nothing has expired.
fn read(store: &mut Store, line: &str, key: &[u8]) -> Reply {
    let args = Vec::from_iter(line.split(' ').map(|word| if word == "KEY" { key } else { word.as_bytes() }));
    let (context, mut out) = (
        Context { now_ms: 0, uncertainty_ms: 0, index: 0, room: 0, memory_room: 0, growth: Growth::ANY },
        Writer::default(),
    );
    store.execute(lookup(args[0]).unwrap(), &args, context, &mut out).unwrap();
    Reply::parse(out.as_bytes()).unwrap().unwrap().0
}
