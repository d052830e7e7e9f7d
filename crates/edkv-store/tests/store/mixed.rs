//! Every data type at every size, while undos, snapshots, expiry, defragmentation and the feed all meet.

use std::collections::BTreeMap;

use edkv_store::{Feed, FeedKeys, Fetches, Prefixes, Relocation, Snapshot, Store, Work, lookup};
use edkv_wire::resp::{Reply, Writer};
use fastrand::Rng;

use crate::feed::propose_keep;
use crate::increments::load_increment;
use crate::leader::{Leader, chunks, keys, parse, show, split};

/// A leader, and a follower that sees only what commits.
struct Pair {
    leader: Leader,
    follower: Store,
    relocation: Relocation,
    rng: Rng,
}

/// A length near one of the limits at which a record changes its form.
fn text(rng: &mut Rng) -> String {
    let len = [1, 8, 60, 120, 400, 860][rng.usize(..6)] + rng.usize(..50);
    rng.alphabetic().to_string().repeat(len)
}

fn any_write(rng: &mut Rng) -> String {
    let (key, name, ms) = (format!("{{{}}}{}", rng.u8(..2), rng.u8(..3)), rng.u32(..900), rng.u32(1..3000));
    let count = if rng.u8(..8) == 0 { rng.usize(1..70) } else { 1 };
    let many = |rng: &mut Rng, item: fn(&mut Rng) -> String| Vec::from_iter((0..count).map(|_| item(rng))).join(" ");
    let (names, of_any_type) =
        (many(rng, |rng| rng.u32(..900).to_string()), rng.choice("hzlxsb".chars().collect::<Vec<_>>()));
    let any = format!("{}{key}", of_any_type.unwrap());
    match rng.u8(..42) {
        0..8 => format!("SET k{} {}", rng.u32(..2000), text(rng)),
        8..12 => format!("SET {{0}}{name} {} PX {ms}", text(rng)),
        12..14 => format!("DEL k{}", rng.u32(..2000)),
        14 => format!("APPEND {{0}}{name} {}", text(rng)),
        15 => format!("SETRANGE b{key} {ms} {name}"),
        16 => format!("BITFIELD b{key} INCRBY u9 {ms} {name}"),
        17..19 => format!("HSET h{key} {}", many(rng, |rng| format!("{} {}", rng.u32(..900), text(rng)))),
        19 => format!("HPEXPIRE h{key} {ms} FIELDS {count} {names}"),
        20 => format!("HDEL h{key} {names}"),
        21 => format!("HSETEX p{name} PX {ms} FIELDS 1 {} {}", rng.u8(..9), rng.u32(..)),
        22..24 => format!("ZADD z{key} {}", many(rng, |rng| format!("{} {}", rng.i8(-9..9), rng.u32(..900)))),
        24..26 => format!("ED.ZADD z{key} PX {ms} {} {name}", rng.i8(-9..9)),
        26 => format!("ZREM z{key} {names}"),
        27 => format!("ZPOPMIN z{key} {count}"),
        28..30 => format!("RPUSH l{key} {names}"),
        30 => format!("LINSERT l{key} BEFORE {name} {}", text(rng)),
        31 => format!("LTRIM l{key} {} -{count}", rng.u8(..3)),
        32..34 => format!("XADD x{key} {}-{} f {}", ms / 1000, rng.u64(..) >> rng.u8(40..64), text(rng)),
        34..36 => format!("XADD x{key} MAXLEN {} 9-* f {name}", 40 + name),
        36..38 => format!("SADD s{key} {names}"),
        38 => format!("SREM s{key} {names}"),
        39 => format!("COPY {any} {}3 REPLACE", &any[..any.len() - 1]),
        40 => format!("PEXPIRE {any} {}", 3 * ms),
        _ => format!("PERSIST {any}"),
    }
}

/// What a reader sees of each key at `now_ms`.
fn dump(store: &mut Store, now_ms: u64) -> BTreeMap<String, Vec<String>> {
    let all = keys(store, "COUNT 100");
    assert_eq!(all.len(), store.len());
    let mut read = |line: String| {
        let (args, mut out) = (split(&line), Writer::default());
        store.read_only((now_ms, 0), &mut out, |keys, out| keys.run(lookup(args[0]).unwrap(), &args, out)).unwrap();
        parse(out.as_bytes())
    };
    let entry = |key: String| {
        let (line, is_unordered) = match &show(&read(format!("TYPE {key}")))[..] {
            "none" => return None,
            "string" => (format!("MGET {key}"), false),
            "hash" => (format!("HKEYS {key}"), true),
            "set" => (format!("SMEMBERS {key}"), true),
            "zset" => (format!("ZRANGE {key} 0 -1 WITHSCORES"), false),
            "list" => (format!("LRANGE {key} 0 -1"), false),
            _ => (format!("XRANGE {key} - +"), false),
        };
        let is_hash = line.starts_with("HKEYS");
        let Reply::Array(items) = read(line) else { panic!("{key} cannot be read") };
        let mut items = Vec::from_iter(items.iter().map(show));
        is_unordered.then(|| items.sort());
        if is_hash {
            let (count, names) = (items.len(), items.join(" "));
            let lines = [format!("HMGET {key} {names}"), format!("HPEXPIRETIME {key} FIELDS {count} {names}")];
            items.extend(lines.map(|line| show(&read(line))));
        }
        let expires_at = read(format!("PEXPIRETIME {key}"));
        assert!(expires_at.as_int::<u64>().is_none_or(|at| at >= now_ms), "{key} has outlived its expiry");
        items.push(show(&expires_at));
        Some((key, items))
    };
    all.into_iter().filter_map(entry).collect()
}

/// Loads chunks of any size, in order.
fn load(mut snapshot: Snapshot, rng: &mut Rng) -> Store {
    let (mut store, mut chunk) = (Store::new(rng.u64(..)), Vec::new());
    while snapshot.next_chunk_of(1 << rng.u8(8..20), &mut chunk) {
        store.load_chunk(&chunk).unwrap();
    }
    store
}

impl Pair {
    /// Prefetches for one write, and runs some, in a window that may be too small for them.
    fn write(&mut self) {
        let Self { leader, rng, .. } = self;
        let lines = Vec::from_iter((0..rng.u8(1..4)).map(|_| any_write(rng)));
        let args = split(&lines[0]);
        let key = leader.store.hash_key(args[1], edkv_wire::slot(args[1]));
        let (mut way, fetches) = (key.to_prefetch(), &mut Fetches::default());
        let element = leader.store.element_to_prefetch(&key, lookup(args[0]).unwrap(), &args);
        (0..rng.u8(..4)).for_each(|_| _ = leader.store.prefetch(&mut way, fetches));
        leader.context.room = if rng.u8(..10) == 0 { rng.usize(1..500) } else { usize::MAX };
        leader.exec(&lines);
        leader.store.expire(leader.context, rng.usize(..3));
        leader.append();
        leader.context.room = usize::MAX;
        while leader.store.prefetch(&mut way, fetches) {}
        element.into_iter().for_each(|mut it| while leader.store.prefetch_element(&mut it, fetches) {});
    }

    /// Commits some of the oldest entries. The follower applies them in several turns.
    fn commit(&mut self) {
        let count = self.rng.usize(self.leader.uncommitted.len() / 2..=self.leader.uncommitted.len());
        let entries = Vec::from_iter(self.leader.uncommitted.drain(..count));
        let from = |first| entries.iter().filter(move |it| it.0 >= first).map(|(index, effect)| (*index, &effect[..]));
        self.leader.store.commit_speculation(entries.last().map_or(0, |it| it.0), from(0)).unwrap();
        let mut next = Some(0);
        while let Some(first) = next {
            next = self.follower.commit_all(from(first), &mut { Work::LIGHT }).unwrap().1;
        }
        // A feed that is off shows no end to a consumer, and has none in a snapshot.
        let shown = |feed: &Feed| (feed.is_on().then(|| feed.end()), feed.keys().clone());
        assert_eq!(shown(self.follower.feed()), shown(self.leader.store.feed()));
    }

    fn set_feed_keys(&mut self) {
        let Self { leader, rng, .. } = self;
        let keys =
            FeedKeys { prefixes: Prefixes::new(["b", "k1", "z"].into_iter().filter(|_| rng.bool())), version: 1 };
        leader.store.execute_all(leader.context, &mut leader.out, |it, _| it.set_feed_keys(&keys)).unwrap();
        leader.append();
    }

    fn step(&mut self) {
        self.leader.context.now_ms += 1;
        match self.rng.u16(..1000) {
            0 => propose_keep(&mut self.leader, if self.rng.bool() { 50_000 } else { 0 }),
            1 => self.set_feed_keys(),
            2..5 => {
                self.leader.store.drop_speculation();
                self.leader.uncommitted.clear();
            }
            5..25 => self.commit(),
            25..50 => self.relocation = self.leader.store.relocate(self.relocation).unwrap_or_default(),
            _ => self.write(),
        }
    }
}

#[test]
fn a_leader_its_follower_and_their_snapshots_agree() {
    for seed in 1..4 {
        let (leader, follower, rng) = (Leader::new(), Store::new(2), Rng::with_seed(seed));
        let mut pair = Pair { leader, follower, relocation: Relocation::default(), rng };
        for round in 0..8 {
            let (snapshot, expected) = (pair.leader.store.snapshot(), dump(&mut pair.follower, 0));
            (0..2500).for_each(|_| pair.step());
            assert!(dump(&mut load(snapshot, &mut pair.rng), 0) == expected, "round {round}");
            if round % 3 == 2 {
                pair.follower = load(pair.follower.snapshot(), &mut pair.rng);
            }
        }
        pair.leader.store.drop_speculation();
        for now_ms in [0, pair.leader.context.now_ms] {
            let seen = dump(&mut pair.leader.store, now_ms);
            assert!(seen.len() > 1000 && seen == dump(&mut pair.follower, now_ms));
        }
    }
}

#[test]
fn a_base_and_an_increment_hold_what_has_committed() {
    let (leader, follower, rng) = (Leader::new(), Store::new(2), Rng::with_seed(edkv_seeds::seed!()));
    let mut pair = Pair { leader, follower, relocation: Relocation::default(), rng };
    (0..6000).for_each(|_| pair.step());
    for round in 0..8 {
        let bases = [&mut pair.leader.store, &mut pair.follower].map(|store| {
            store.track_changes(round);
            chunks(store.snapshot())
        });
        for _ in 0..2 {
            (0..100).for_each(|_| pair.step());
            let increments = [&pair.leader.store, &pair.follower].map(|store| store.increment(round).unwrap());
            let (expected, feed) = (dump(&mut pair.follower, 0), pair.follower.feed().clone());
            (0..20).for_each(|_| pair.step());
            for (base, increment) in bases.iter().zip(increments) {
                // The seed is the leader's, the follower's, or neither's.
                let mut loaded = load_increment(base, increment, pair.rng.u64(1..4));
                assert!(dump(&mut loaded, 0) == expected, "round {round}");
                let shown = |feed: &Feed| (feed.is_on().then(|| feed.end()), feed.keys().clone());
                assert_eq!(shown(loaded.feed()), shown(&feed));
            }
        }
    }
}
