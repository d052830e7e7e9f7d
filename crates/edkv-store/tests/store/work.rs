//! No call does more than a bounded amount of work. A command that needs more gets one error, and changes nothing.

use std::collections::BTreeSet;

use edkv_store::{DurableRule, Scan, Store, TooMuchWork, Work};

use crate::leader::{Leader, contents, split};
use crate::limits::assert_refused;

fn line(command: &str, count: usize, arguments: impl Fn(usize) -> String) -> String {
    (0..count).fold(command.to_owned(), |line, i| line + " " + &arguments(i))
}

fn fill_hash(leader: &mut Leader, key: &str, thousands: usize) {
    for batch in 0..thousands {
        assert_eq!(
            leader.run(&line(&format!("HSET {key}"), 1000, |i| format!("driver:{batch}:{i} 12.50,48.85"))),
            "1000"
        );
        leader.commit_all();
    }
}

/// The sizes that docs/guide/commands.md promises.
#[test]
fn commands_of_the_documented_sizes_run() {
    let mut leader = Leader::new();
    fill_hash(&mut leader, "hash", 100);
    leader.run("SETRANGE long 3999999 v");
    let key = |i| format!("{{driver}}:{i:020}");
    for line in [
        "HGETALL hash".into(),
        "HRANDFIELD hash 5000".into(),
        line("MSET", 5000, |i| format!("{} {i:0100}", key(i))),
        line("MGET", 25_000, key),
        line("DEL", 5000, key),
        line("HSET hash", 4000, |i| format!("{} {i:0100}", key(i))),
        line("MGET", 8, |_| "long".into()),
    ] {
        assert!(!leader.run(&line).starts_with("ERR"), "{line:.20}");
    }
    assert!(leader.exec(&(0..5000).map(|i| format!("SET {} {i:0100}", key(i))).collect::<Vec<_>>()).starts_with('['));
    assert!(leader.exec(&["HINCRBY hash count 1"; 1000]).starts_with('['));
    let mut work = Work::LIMIT;
    assert!((0..5000).all(|i| work.pay_for_watch(key(i).as_bytes()).is_ok()));
}

#[test]
fn neither_an_expiring_field_nor_a_rule_for_durable_keys_lowers_the_documented_sizes() {
    let mut leader = Leader::new();
    let patterns = "*:trip *:fare *:charge".into();
    leader.store.announce_durable_rule(&DurableRule { version: 1, patterns, ..Default::default() });
    fill_hash(&mut leader, "hash", 300);
    assert_eq!(leader.run("HEXPIRE hash 1000 FIELDS 1 driver:0:0"), "[1]");
    let key = |i| format!("{{driver}}:{i:020}");
    for line in [line("MGET", 25_000, key), line("HSET hash", 4000, |i| format!("{} {i:0100}", key(i)))] {
        assert!(!leader.run(&line).starts_with("ERR"), "{line:.20}");
    }
}

#[test]
fn every_kind_of_heavy_command_or_transaction_is_refused_whole() {
    let mut leader = Leader::new();
    leader.run("SETRANGE long 999999 v");
    leader.run(&line("HSET small", 128, |i| format!("{i} v")));
    leader.run(&format!("HSET names {} v", "a".repeat(8000)));
    let long_key = "k".repeat(60_000);
    for line in [
        line("MSET", 20_000, |i| format!("{i} v")),
        line("EXISTS", 100_000, |i| i.to_string()),
        line("EXISTS", 1000, |_| long_key.clone()),
        line("HSET new", 100_000, |i| format!("{i} v")),
        line("HMGET small", 100_000, |_| "x".into()),
        line("HDEL small", 100_000, |_| "x".into()),
        line("SET k v", 1_000_000, |_| "NX".into()),
        format!("HSCAN names 0 MATCH *{}b", "a".repeat(1000)),
        "HRANDFIELD small -1000000".into(),
    ] {
        assert_refused(&mut leader, "too much work", |leader| leader.run(&line));
    }
    for (line, times) in [
        ("GET long", 100),
        ("BITCOUNT long", 100),
        ("GET missing", 100_000),
        ("INCR counter", 20_000),
        ("INCRBYFLOAT float 1.5", 5000),
        ("HGETALL small", 5000),
        ("HSET small 1 w", 10_000),
    ] {
        let lines: Vec<_> = ["SET first 1"].into_iter().chain(vec![line; times]).collect();
        assert_refused(&mut leader, "too much work", |leader| leader.exec(&lines));
    }
}

#[test]
fn a_hash_too_large_to_list_can_be_scanned_sampled_and_renamed() {
    let mut leader = Leader::new();
    fill_hash(&mut leader, "hash", 140);
    for line in ["HGETALL hash", "HKEYS hash", "HVALS hash", "HRANDFIELD hash 100000"] {
        assert!(leader.run(line).contains("HSCAN"), "{line}");
    }
    assert!(leader.run("HSCAN hash 0 COUNT 1000").split(' ').count() > 2000);
    let sample = leader.run("HRANDFIELD hash 1000");
    assert_eq!(sample.trim_matches(['[', ']']).split(' ').collect::<BTreeSet<_>>().len(), 1000);
    assert_eq!(leader.run("HRANDFIELD hash -1000").split(' ').count(), 1000);
    assert_eq!(leader.exec(&["RENAME hash other", "HLEN other"]), "[OK 140000]");
}

#[test]
fn a_scan_of_costly_keys_takes_more_steps_and_misses_none() {
    let mut leader = Leader::new();
    (0..20).for_each(|key| _ = leader.run(&format!("SET {}b{key} v", "a".repeat(20_000))));
    let step = |near_misses: usize, cursor, found: &mut usize| {
        let options = format!("COUNT 1000 MATCH *{}b*", "a".repeat(near_misses));
        leader.store.scan(cursor, &Scan::parse(&split(&options)).unwrap(), &mut Work::default(), |_| *found += 1)
    };
    let (mut cursor, mut found, mut steps) = (0, 0, 0);
    while steps == 0 || cursor != 0 {
        (cursor, steps) = (step(40, cursor, &mut found).unwrap(), steps + 1);
    }
    assert!(found == 20 && steps >= 5, "{found} keys in {steps} steps");
    assert_eq!(step(1000, 0, &mut found), Err(TooMuchWork));
}

#[test]
fn small_entries_that_are_much_work_are_applied_and_undone_a_few_at_a_time() {
    let (mut leader, mut follower) = (Leader::new(), Store::new(2));
    leader.run("SETRANGE long 99999 v");
    (0..500).for_each(|i| _ = leader.run(&format!("EXPIRE long {}", 100 + i)));
    let (mut next, mut slices) = (Some(0), 0);
    while let Some(first) = next {
        let effects = leader.uncommitted.iter().filter(|it| it.0 >= first).map(|(index, effect)| (*index, &effect[..]));
        (next, slices) = (follower.commit_all(effects, &mut Work::new(1 << 20)).unwrap().1, slices + 1);
    }
    assert!(slices > 100);
    assert!(contents(&mut follower) == contents(&mut leader.store));

    let slices = (1..).find(|_| leader.store.undo(&mut Work::new(100 << 10)));
    assert!(slices > Some(10) && leader.store.is_empty());
}

#[test]
fn many_middling_hashes_are_freed_elsewhere_like_one_large_one() {
    let mut leader = Leader::new();
    (0..30).for_each(|key| fill_hash(&mut leader, &key.to_string(), 1));
    leader.run(&line("DEL", 30, |key| key.to_string()));
    let (index, effect) = leader.uncommitted.pop_front().unwrap();
    assert!(leader.store.commit(index, &effect).unwrap().is_large());
}

#[test]
fn a_scan_of_the_largest_values_is_not_refused() {
    let mut leader = Leader::new();
    for field in 0..9 {
        leader.run(&format!("HSET hash {field} {}", "v".repeat(edkv_wire::MAX_VALUE_BYTES)));
        leader.commit_all();
    }
    assert!(!leader.run("HSCAN hash 0 COUNT 1000").starts_with("ERR"));
}

/// Reading a number takes a thousand times longer if it lies almost halfway between two floats, far from 1.
#[test]
fn numbers_that_are_slow_to_read_are_paid_for() {
    const SLOW: &str = "7.4109846876186981626e-324";
    let mut leader = Leader::new();
    for (start, repeated) in [
        ("ZADD z", "# a"),
        ("GEOADD g", "# # a"),
        ("ZUNION 1 z", "WEIGHTS #"),
        ("GEOSEARCH g BYRADIUS 1 m", "FROMLONLAT # #"),
        ("GEOSEARCH g FROMLONLAT 0 0", "BYRADIUS # m"),
        ("GEOSEARCH g FROMLONLAT 0 0", "BYBOX # # m"),
    ] {
        let with = |number| line(start, 5000, |_| repeated.replace('#', number));
        assert_refused(&mut leader, "too much work", |leader| leader.run(&with(SLOW)));
        assert!(!leader.run(&with("52.37020000000001204")).starts_with("ERR"), "{start} {repeated}");
    }
    // The error of the second command prints both numbers in full.
    for line in [&format!("ZCOUNT z {SLOW} {SLOW}"), "GEOADD g 1e308 1e308 a"] {
        assert_refused(&mut leader, "too much work", |leader| leader.exec(&[line; 5000]));
    }
}

/// A store with the leader's uncommitted entries. Also returns, for each slice of `work`, whether it left large garbage.
fn follow(leader: &Leader, work: Work) -> (Store, Vec<bool>) {
    let (mut follower, mut next, mut slices) = (Store::new(2), Some(0), Vec::new());
    while let Some(first) = next {
        let effects = leader.uncommitted.iter().filter(|it| it.0 >= first).map(|(index, effect)| (*index, &effect[..]));
        let (garbage, first_left) = follower.commit_all(effects, &mut { work }).unwrap();
        slices.push(garbage.is_large());
        next = first_left;
    }
    (follower, slices)
}

#[test]
fn a_follower_keeps_no_version_of_a_collection_that_a_small_write_has_replaced() {
    let members = |command: &str, count: usize, round: usize, suffix: &str| {
        line(command, count, |i| format!("driver:{}{suffix}", (round * count + i) * 7919 % 20_000))
    };
    let expiry = |round| members(&format!("HEXPIRE k {} FIELDS 5", 100 + round), 5, round, "");
    let cases: [(_, _, &dyn Fn(usize) -> String); 5] = [
        ("HSET k", " free", &|round| members("HSET k", 5, round, " busy")),
        ("HSET k", " free", &expiry),
        ("SADD k", "", &|round| members("SREM k", 5, round, "")),
        ("RPUSH k", "", &|_| "LTRIM k 0 -3".to_owned()),
        ("RPUSH k", "", &|_| "LPOP k 5".to_owned()),
    ];
    for (fill, suffix, write) in cases {
        let mut leader = Leader::new();
        (0..20).for_each(|round| _ = leader.run(&members(fill, 1000, round, suffix)));
        (0..1000).for_each(|round| _ = leader.run(&write(round)));
        assert_eq!(leader.uncommitted.len(), 1020, "{}", write(0));
        let (mut follower, slices) = follow(&leader, Work::LIMIT);
        assert!(!slices.contains(&true), "{}", write(0));
        assert!(contents(&mut follower) == contents(&mut leader.store));
    }
}

#[test]
fn large_old_values_end_a_slice_and_a_replay_keeps_none() {
    let mut leader = Leader::new();
    (0..50).for_each(|batch| _ = leader.run(&line("HSET k", 1000, |i| format!("driver:{batch}:{i} 12.50,48.85"))));
    (0..100).for_each(|_| _ = leader.run("COPY k {k}copy REPLACE"));
    let slices_with_garbage = follow(&leader, Work::LIMIT).1.into_iter().filter(|&is_large| is_large).count();
    assert!(slices_with_garbage >= 5, "100 hashes of over a megabyte were left by {slices_with_garbage} slices");
    assert_eq!(follow(&leader, Work::UNLIMITED).1, [false]);
}
