//! The change feed: a copy built from it, what it keeps, and the bounds on one read.

use std::collections::BTreeMap;

use edkv_store::{COMMANDS, FeedChange, FeedKeys, FeedSetting, Prefixes, Store, Unreadable, Work};
use edkv_wire::FeedId;
use edkv_wire::resp::Writer;
use fastrand::Rng;

use crate::leader::{Leader, chunks, contents, parse};
use crate::{against_valkey, basic_types};

pub(crate) fn propose_keep(leader: &mut Leader, keep: u64) {
    let set =
        |transaction: &mut edkv_store::Transaction, _: &mut _| transaction.set_feed(FeedSetting { keep, version: 1 });
    let outcome = leader.store.execute_all(leader.context, &mut leader.out, set);
    outcome.unwrap();
    leader.append();
}

fn set_keep(leader: &mut Leader, keep: u64) {
    propose_keep(leader, keep);
    leader.commit_all();
}

pub(crate) fn keeping(keep: u64) -> Leader {
    let mut leader = Leader::new();
    set_keep(&mut leader, keep);
    leader
}

/// Reads from `id` to the end in light replies, and returns the last id. `None` if the reader is stale.
pub(crate) fn follow(store: &Store, mut id: FeedId, mut visit: impl FnMut(FeedId, FeedChange)) -> Option<FeedId> {
    loop {
        let changes = store.feed().after(id).ok()?;
        if changes.is_empty() {
            return Some(id);
        }
        for (next, change) in changes.iter().take(changes.fitting(7, Work::LIGHT).unwrap_or_else(|part| part)) {
            assert!(next > id);
            id = next;
            visit(id, change);
        }
    }
}

fn ids_after(store: &Store, id: FeedId) -> Option<Vec<FeedId>> {
    let mut ids = Vec::new();
    follow(store, id, |id, _| ids.push(id)).map(|_| ids)
}

/// A copy that is kept as the guide tells a consumer to: by the plain command for each change, with no clock.
struct Copy(Leader);

impl Copy {
    fn apply(&mut self, FeedChange { op, key, field, member, value, score, source, expires_at, .. }: FeedChange) {
        let (score, expiry) = (score.map(|it| it.to_string()), expires_at.map(|it| it.to_string()));
        let (score, expiry) = (score.as_ref().map(String::as_bytes), expiry.as_ref().map(String::as_bytes));
        let mut run = |words: &[Option<&[u8]>]| {
            let reply = self.0.run_args(&words.iter().flatten().copied().collect::<Vec<_>>());
            assert!(!reply.starts_with("ERR") && !reply.starts_with("WRONGTYPE"), "{op}: {reply}");
        };
        match op {
            "flush" => return drop(self.0.store.clear(self.0.context)),
            "expire" => {}
            "copy" => run(&[Some(b"COPY"), source, key, Some(b"REPLACE")]),
            // The copy's clock stands at 0, so a member's lifetime is its deadline.
            "zadd" => run(&[Some(b"ED.ZADD"), key, expiry.and(Some(b"PX")), expiry, score, member]),
            _ => run(&[Some(op.as_bytes()), key, field, member, value]),
        }
        if matches!(op, "set" | "expire" | "copy") {
            run(&[Some(if expiry.is_some() { b"PEXPIREAT" } else { b"PERSIST" }), key, expiry]);
        }
    }
}

fn random_line(random: &mut Rng) -> String {
    let spec = random.choice(COMMANDS).unwrap();
    match random.u8(..20) {
        0 => format!("ED.ZADD a PX {} {} m{}", random.u32(1..300), random.u8(..), random.u8(..4)),
        1 => format!("PEXPIRE {} {}", random.choice(["a", "b"]).unwrap(), random.u32(1..900)),
        2 => format!("{} h f{} f{}", random.choice(["HSET", "HDEL"]).unwrap(), random.u8(..2), random.u8(..2)),
        3 => format!("PEXPIRE h {}", random.u32(1..900)),
        4..11 => against_valkey::random_command(random),
        _ if against_valkey::is_compared_with_valkey(spec) => "DEL a".into(),
        _ => String::from_utf8_lossy(&basic_types::random_command(spec, random).join(&b' ')).into(),
    }
}

#[test]
fn a_copy_built_from_the_feed_equals_the_store_after_any_commands() {
    let (mut random, mut ops) = (Rng::with_seed(1), BTreeMap::<&str, usize>::new());
    let (mut leader, mut copy) = (keeping(1 << 20), Copy(Leader::new()));
    let mut id = leader.store.feed().end();
    copy.0.context.now_ms = 0;
    for _ in 0..20_000 {
        leader.context.now_ms += random.u64(..20);
        let lines: Vec<_> = (0..random.u8(1..4)).map(|_| random_line(&mut random)).collect();
        leader.exec(&lines);
        match random.u8(..100) {
            0 => {
                let outcome = leader.store.clear(leader.context);
                outcome.unwrap();
                leader.append();
            }
            1..10 => leader.expire_all(),
            10..15 => {
                leader.store.drop_speculation();
                leader.uncommitted.clear();
            }
            _ => {}
        }
        assert_eq!(leader.store.feed().end(), id, "the feed shows no speculation");
        leader.commit_all();
        let apply = |_, change: FeedChange| {
            *ops.entry(change.op).or_default() += 1;
            copy.apply(change);
        };
        id = follow(&leader.store, id, apply).unwrap();
        assert_eq!(contents(&mut copy.0.store), contents(&mut leader.store), "after {lines:?}");
    }
    assert!(ops.len() == 9 && ops.values().all(|&count| count > 20), "{ops:?}");
}

#[test]
fn at_least_the_setting_is_kept_and_a_gap_is_stale_on_every_replica_alike() {
    const KEEP: usize = 100_000;
    let (mut random, mut leader, mut follower) = (Rng::with_seed(2), Leader::new(), Store::new(2));
    leader.run("SET early 1");
    follower.commit(1, &leader.uncommitted[0].1).unwrap();
    set_keep(&mut leader, KEEP as u64);
    let mut entries = vec![(leader.store.feed().end(), 0)];
    for round in 0..600 {
        // A replica that has loaded a snapshot goes on like the others.
        if round % 50 == 0 {
            follower = Store::new(2);
            let (mut snapshot, mut chunk) = (leader.store.snapshot(), Vec::new());
            while snapshot.next_chunk_of(5000, &mut chunk) {
                follower.load_chunk(&chunk).unwrap();
                assert!(chunk.len() < 10_000 || !follower.is_empty(), "only a value may exceed the chunk's size");
            }
        }
        let value = "x".repeat(1 << random.u32(..16));
        leader.run(&format!("MSET a {value} b 1"));
        let (index, effect) = leader.uncommitted[0].clone();
        leader.commit_all();
        follower.commit(index, &effect).unwrap();
        entries.push((FeedId { index, place: 1 }, effect.len() + 8));

        let mut bytes_after = 0;
        for (later, &(id, bytes)) in entries.iter().rev().enumerate().take(80) {
            let ids = ids_after(&leader.store, id);
            assert_eq!(ids, ids_after(&follower, id));
            assert!(ids.as_ref().map_or(bytes_after > KEEP, |ids| ids.len() == 2 * later), "after {id}: {ids:?}");
            bytes_after += bytes;
        }
        assert!(leader.store.feed().memory() < KEEP + (64 << 10));
    }
    assert_eq!(ids_after(&leader.store, entries[0].0), None);
}

#[test]
fn a_feed_that_is_off_and_a_backup_hold_nothing_of_it() {
    let (mut plain, mut leader) = (Leader::new(), keeping(1 << 20));
    for leader in [&mut plain, &mut leader] {
        leader.run("SET a 1");
        leader.commit_all();
    }
    assert_eq!(chunks(leader.store.snapshot().keys_only()), chunks(plain.store.snapshot()));
    set_keep(&mut leader, 0);
    assert_eq!(chunks(leader.store.snapshot()), chunks(plain.store.snapshot()));
    assert_eq!(leader.store.memory(), plain.store.memory());
}

#[test]
fn a_reply_has_bounded_work_and_ends_inside_an_entry_only_if_that_entry_alone_is_too_much() {
    let mut leader = keeping(1 << 30);
    let fitting = |leader: &mut Leader, lines: &[String], work| {
        let id = leader.store.feed().end();
        lines.iter().for_each(|line| drop(leader.run(line)));
        leader.commit_all();
        let (changes, mut out) = (leader.store.feed().after(id).unwrap(), Writer::default());
        let fitting = changes.fitting(usize::MAX, work);
        changes.write(fitting.unwrap_or_else(|part| part), &mut out);
        assert!(parse(out.as_bytes()).as_array().is_some_and(|it| !it.is_empty()) && out.len() < 33 << 20);
        fitting
    };
    let triples = fitting(&mut leader, &vec!["MSET a 1 b 2 c 3".into(); 5000], Work::LIGHT);
    assert!(triples.is_ok_and(|count| count % 3 == 0 && (1000..5000).contains(&count)), "{triples:?}");

    let fields = |key: &str| [format!("HSET {key}{}", (0..6000).map(|n| format!(" {n} 1")).collect::<String>())];
    assert!(fitting(&mut leader, &fields("light"), Work::LIGHT).is_err());
    assert_eq!(fitting(&mut leader, &fields("heavy"), Work::LIMIT), Ok(6000));
    assert!(fitting(&mut leader, &fields(&"k".repeat(60_000)), Work::LIMIT).is_err_and(|part| part > 100));
}

#[test]
fn an_element_that_a_command_names_twice_is_removed_once() {
    let mut leader = keeping(1 << 20);
    leader.exec(&["HSET h f 1 g 1", "ZADD z 1 a 1 b", "ED.ZADD z PX 10 1 expired"]);
    leader.commit_all();
    leader.context.now_ms += 11;
    for line in ["HDEL h f f", "ZREM z a a", "ZMSCORE z expired expired"] {
        let id = leader.store.feed().end();
        leader.run(line);
        leader.commit_all();
        assert_eq!(ids_after(&leader.store, id).map(|ids| ids.len()), Some(1), "{line}");
    }
}

pub(crate) fn set_keys(leader: &mut Leader, prefixes: &[&str]) {
    let keys = FeedKeys { prefixes: Prefixes::new(prefixes), version: 1 };
    leader.store.execute_all(leader.context, &mut leader.out, |it, _| it.set_feed_keys(&keys)).unwrap();
    leader.append();
}

/// A store with only those committed keys of `store`.
fn narrowed(store: &Store, keys: &Prefixes) -> Store {
    let mut narrow = Store::new(1);
    for chunk in chunks(store.snapshot().keys_only()) {
        let changes = edkv_store::split_chunk(&chunk).unwrap().filter(|(key, _)| keys.has(key));
        changes.for_each(|(_, change)| narrow.load_chunk(change).unwrap());
    }
    narrow
}

#[test]
fn a_copy_of_a_few_keys_equals_those_keys_after_any_commands() {
    let few = Prefixes::new(["a", "h"]);
    for (kept, wanted) in [(&[][..], few.clone()), (&["a", "h"], Prefixes::default())] {
        let (mut random, mut ops) = (Rng::with_seed(3), BTreeMap::<&str, usize>::new());
        let (mut leader, mut copy) = (keeping(20_000), Copy(Leader::new()));
        set_keys(&mut leader, kept);
        leader.commit_all();
        let mut id = leader.store.feed().end();
        copy.0.context.now_ms = 0;
        for _ in 0..5000 {
            leader.context.now_ms += random.u64(..20);
            let crossing = ["RENAME b a", "RENAME a b", "COPY b a REPLACE", "COPY a b REPLACE", "RENAME a ab"];
            let crossing = crossing.get(random.usize(..40)).unwrap_or(&"GET a").to_string();
            leader.exec(&[random_line(&mut random), crossing, random_line(&mut random)]);
            match random.u8(..100) {
                0 => drop(leader.store.clear(leader.context).map(|_| leader.append())),
                1..10 => leader.expire_all(),
                _ => {}
            }
            leader.commit_all();
            while id < leader.store.feed().end() {
                let changes = leader.store.feed().read(id, &wanted).unwrap();
                let selection = changes.select(3, true, &mut { Work::LIMIT }, |_| true).unwrap();
                for (next, change) in changes.selected(&selection, |_| true) {
                    *ops.entry(change.op).or_default() += 1;
                    id = next;
                    if change.op == "reread" {
                        (copy.0.store, id) = (narrowed(&leader.store, &few), leader.store.feed().end());
                        copy.0.uncommitted.clear();
                        break;
                    } else if change.op != "skip" {
                        copy.apply(change);
                    }
                }
            }
            assert_eq!(contents(&mut copy.0.store), contents(&mut narrowed(&leader.store, &few)));
        }
        assert!(["reread", "copy", "flush", "del", "expire"].iter().all(|op| ops[op] > 10), "{ops:?}");
    }
}

#[test]
fn other_keys_push_no_kept_change_out_and_only_a_reader_that_may_miss_a_change_is_stale() {
    let (mut leader, mut follower) = (Leader::new(), Store::new(2));
    let mut commit = |leader: &mut Leader| {
        leader.uncommitted.iter().for_each(|(index, effect)| drop(follower.commit(*index, effect).unwrap()));
        leader.commit_all();
        leader.store.feed().end()
    };
    propose_keep(&mut leader, 20_000);
    let wide = commit(&mut leader);
    set_keys(&mut leader, &["trip:"]);
    let narrow = commit(&mut leader);
    leader.run("MSET driver:1 here trip:1 done");
    (0..100).for_each(|_| drop(leader.run(&format!("SET driver:1 {}", "x".repeat(1000)))));
    commit(&mut leader);
    assert_eq!(leader.store.feed().read(narrow, &Prefixes::new(["trip"])).err(), Some(Unreadable::NotKept));
    assert_eq!(ids_after(&leader.store, narrow).map(|ids| ids.len()), Some(1));
    set_keys(&mut leader, &[]);
    let wide_again = commit(&mut leader);

    let mut restarted = Store::new(3);
    chunks(leader.store.snapshot()).iter().for_each(|chunk| restarted.load_chunk(chunk).unwrap());
    for store in [&leader.store, &follower, &restarted] {
        let shown = |id, prefix| {
            let changes = store.feed().read(id, &Prefixes::new([prefix]));
            changes.map(|it| it.select(9, true, &mut { Work::LIGHT }, |_| true).unwrap().shown)
        };
        for id in [wide, narrow] {
            assert_eq!(shown(id, "trip:1"), Ok(1));
            assert_eq!([shown(id, ""), shown(id, "driver:")], [Err(Unreadable::OtherKeys); 2]);
        }
        assert_eq!([shown(wide_again, ""), shown(wide_again, "driver:")], [Ok(0); 2]);
    }
}

#[test]
fn skipping_is_bounded_work_and_earlier_changes_come_before_a_reread() {
    let mut leader = keeping(1 << 30);
    let mut id = leader.store.feed().end();
    (0..10_000).for_each(|_| drop(leader.run("SET other 1")));
    ["SET ours 1", "RENAME other ours"].iter().for_each(|line| drop(leader.run(line)));
    leader.commit_all();
    let replies = [(); 3].map(|()| {
        let changes = leader.store.feed().read(id, &Prefixes::new(["ours"])).unwrap();
        let selection = changes.select(usize::MAX, true, &mut { Work::LIGHT }, |_| true).unwrap();
        id = selection.last;
        Vec::from_iter(changes.selected(&selection, |_| true).map(|(_, change)| change.op)).join(" ")
    });
    assert_eq!((replies, id), (["skip", "set", "reread skip"].map(String::from), leader.store.feed().end()));
}
