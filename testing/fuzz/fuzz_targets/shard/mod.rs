//! What the store's fuzzers share.

use edkv_store::{Context, FeedSetting, Growth, Scan, Store, Work, lookup};
use edkv_wire::FeedId;
use edkv_wire::resp::{Reply, Writer};

/// Every key with its expiry, its string, its members and its fields, in an order that does not depend on the hash seed.
pub type Contents = Vec<(Vec<u8>, Reply, Reply, Reply, Vec<[Vec<u8>; 2]>)>;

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
        let [expiry, string, hash] = [&b"PEXPIRETIME"[..], b"GET", b"HGETALL"].map(|name| read(store, &[name, &key]));
        let members = read(store, &[b"ZRANGE", &key, b"0", b"-1", b"WITHSCORES"]);
        let pair = |pair: &[Reply]| [0, 1].map(|at| pair[at].as_bytes().unwrap().to_vec());
        let mut fields: Vec<_> = hash.as_array().unwrap_or_default().chunks(2).map(pair).collect();
        fields.sort();
        (key, expiry, string, members, fields)
    };
    keys.into_iter().map(entry).collect()
}

/// Reads at time zero, when nothing has expired.
fn read(store: &mut Store, args: &[&[u8]]) -> Reply {
    let (context, mut out) = (
        Context { now_ms: 0, uncertainty_ms: 0, index: 0, room: 0, memory_room: 0, growth: Growth::ANY },
        Writer::default(),
    );
    store.execute(lookup(args[0]).unwrap(), args, context, &mut out).unwrap();
    Reply::parse(out.as_bytes()).unwrap().unwrap().0
}
