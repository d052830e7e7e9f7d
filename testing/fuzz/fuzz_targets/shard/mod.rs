//! What the store's fuzzers share.

use edkv_store::{Context, Growth, Scan, Store, lookup};
use edkv_wire::resp::{Reply, Writer};

/// Every key with its expiry, its string, its members and its fields, in an order that does not depend on the hash seed.
pub type Contents = Vec<(Vec<u8>, Reply, Reply, Reply, Vec<[Vec<u8>; 2]>)>;

/// Reads the whole store, and checks that a snapshot holds the same. The store must have no speculative writes.
pub fn checked_contents(store: &mut Store) -> Contents {
    let (mut snapshot, mut chunk, mut copy) = (store.snapshot(), Vec::new(), Store::new(99));
    while snapshot.next_chunk(&mut chunk) {
        copy.load_chunk(&chunk).expect("a store loads what a store wrote");
    }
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
