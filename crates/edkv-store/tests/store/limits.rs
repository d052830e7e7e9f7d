//! A command that meets a limit gets one error, and changes nothing.

use edkv_store::{Growth, OUT_OF_MEMORY, Relocation};
use edkv_wire::{MAX_KEY_BYTES, MAX_VALUE_BYTES};

use crate::leader::{Leader, contents};

pub(crate) fn assert_refused(leader: &mut Leader, reason: &str, attempt: impl FnOnce(&mut Leader) -> String) {
    let before = (contents(&mut leader.store), leader.context.index);
    let reply = attempt(leader);
    assert!(reply.contains(reason) && !reply.starts_with('['), "{reply:.100}");
    assert!(before == (contents(&mut leader.store), leader.context.index));
}

#[test]
fn oversized_keys_and_values() {
    let mut leader = Leader::new();
    let (key, value) = ("k".repeat(MAX_KEY_BYTES), "v".repeat(MAX_VALUE_BYTES));
    assert_eq!(leader.run(&format!("SET {key} {value}")), "OK");
    for line in [
        format!("MSET a 1 {key}k 2"),
        format!("MSET a 1 b {value}v"),
        format!("APPEND {key} v"),
        format!("RENAME {key} {key}k"),
        format!("HSET h {key}k v"),
        format!("HSET h f {value}v"),
        format!("SETRANGE a {} v", i64::MAX),
        "SETBIT a 4000000000 1".into(),
    ] {
        assert_refused(&mut leader, "maximum allowed size", |leader| leader.run(&line));
    }
}

#[test]
fn small_requests_that_would_take_much_memory() {
    let mut leader = Leader::new();
    leader.run("SETRANGE big 4000000 v");
    for line in ["APPEND big v", "EXPIRE big 100", "COPY big other REPLACE"] {
        assert_refused(&mut leader, "one log entry", |leader| leader.exec(&[line; 5]));
    }
    assert_refused(&mut leader, "too much work", |leader| leader.run(&format!("MGET{}", " big".repeat(10_000))));
}

#[test]
fn a_full_window_stops_only_what_needs_an_entry() {
    let mut leader = Leader::new();
    leader.run("SET a 1");
    leader.context.room = 0;
    assert_refused(&mut leader, "needs window", |leader| leader.exec(&["GET a", "SET a 2"]));
    assert_eq!(leader.exec(&["GET a", "SETNX a 2", "DEL b"]), "[1 0 0]");
}

#[test]
fn a_write_that_would_overfill_the_window_is_taken_back_whole() {
    let mut leader = Leader::new();
    leader.context.room = 10;
    assert_refused(&mut leader, "needs window", |leader| leader.run("MSET a 1 b 2"));
    assert_eq!(leader.run("SET a 1"), "OK");
}

#[test]
fn the_memory_limit_stops_only_growth() {
    let mut leader = Leader::new();
    leader.exec(&["SET a 12", "SET b 12", "HSET h f 12 g 12"]);
    leader.context.growth = Growth::Refused(OUT_OF_MEMORY);
    for line in ["SET c 1", "SET a 123", "APPEND a 3", "HSET h e 1", "COPY a c", "MSET a 1 c 1"] {
        assert_refused(&mut leader, "OOM", |leader| leader.run(line));
    }
    let allowed = ["SET a 34", "INCR a", "EXPIRE a 100", "RENAME b c", "HSET h f 34", "HDEL h g", "DEL c"];
    assert_eq!(allowed.map(|line| leader.run(line)), ["OK", "35", "1", "OK", "0", "1", "1"]);
}

#[test]
fn the_memory_limit_lets_any_consumer_of_an_unread_group_drain_a_stream() {
    for consumer in ["known", "new"] {
        let mut leader = Leader::new();
        leader.exec(&["XGROUP CREATE s g 0 MKSTREAM", "XGROUP CREATECONSUMER s g known"]);
        (0..300).for_each(|it| _ = leader.run(&format!("XADD s 1700000000000-{it} f v")));
        (leader.context.growth, leader.context.now_ms) = (Growth::Refused(OUT_OF_MEMORY), 1_700_000_000_000);
        let read = |options| format!("XREADGROUP GROUP g {consumer} COUNT 1 {options} s >");
        assert_refused(&mut leader, "OOM", |leader| leader.exec(&["SET {s}a 1", &read("STREAMS")]));
        assert_refused(&mut leader, "OOM", |leader| leader.exec(&["SET {s}a 1", &read("NOACK STREAMS")]));
        for it in 0..300 {
            let reply = leader.run(&read("NOACK STREAMS"));
            assert!(reply.contains(&format!("1700000000000-{it} ")), "{reply}");
        }
        assert!(!leader.run("XINFO CONSUMERS s g").contains("new"), "names could fill a full node");
    }
}

/// A full leader whose stream `s` has `entries` entries, which the group `g` has not read.
fn full_with_a_backlog(entries: usize, growth: Growth) -> Leader {
    let mut leader = Leader::new();
    leader.run("XGROUP CREATE s g 0 MKSTREAM");
    (1..=entries).for_each(|it| _ = leader.run(&format!("XADD s 1-{it} f v")));
    leader.context.growth = growth;
    leader
}

#[test]
fn a_consumer_group_drains_a_full_node_with_acknowledgements_and_claims() {
    for growth in [Growth::Refused(OUT_OF_MEMORY), Growth::UpTo(1)] {
        let mut leader = full_with_a_backlog(30_000, growth);
        for first in (1..=30_000).step_by(500) {
            let ids = Vec::from_iter((first..first + 500).map(|it| format!("1-{it}"))).join(" ");
            let takes = [
                "XREADGROUP GROUP g a COUNT 500 STREAMS s >".to_owned(),
                "XREADGROUP GROUP g a STREAMS s 0".to_owned(),
                "XAUTOCLAIM s g longer 0 0 COUNT 500".to_owned(),
                format!("XCLAIM s g still-longer 0 {ids}"),
            ];
            for line in takes {
                let reply = leader.run(&line);
                assert!(reply.contains(&format!("1-{first} ")), "{line:.40}: {reply:.100}");
            }
            assert_eq!(leader.run(&format!("XACK s g {ids}")), "500");
        }
    }
}

#[test]
fn consumers_that_acknowledge_nothing_take_only_a_little_beyond_the_memory_limit() {
    let lines: [fn(usize) -> String; 2] = [
        |_| "XREADGROUP GROUP g a COUNT 10 STREAMS s >".to_owned(),
        |number| format!("XAUTOCLAIM s g {number:0100} 0 0"),
    ];
    for line in lines {
        let mut leader = full_with_a_backlog(30_000, Growth::Refused(OUT_OF_MEMORY));
        let before = leader.store.memory();
        let refused =
            (0..10_000).find(|&number| !leader.run(&line(number)).starts_with('[')).expect("there is a limit");
        assert!(refused > 0 && leader.store.memory() < before + before / 16 + (640 << 10));
        assert!(line(0).starts_with("XAUTO") || leader.run("XAUTOCLAIM s g heir 0 0").contains("1-1 "));
        // What a transaction frees counts only if it commits.
        assert_refused(&mut leader, "OOM", |leader| {
            leader.exec(&["XTRIM s MAXLEN 29000", &format!("SET {{s}}a {}", "x".repeat(500_000))])
        });
        assert_refused(&mut leader, "OOM", |leader| leader.run(&line(refused)));
        leader.run("XTRIM s MAXLEN 1000");
        assert!(!leader.run(&line(refused)).contains("OOM"));
    }
}

/// Each index passes 1 MiB on the way, where the allocator's overhead changes.
#[test]
fn the_memory_limit_lets_a_collection_of_any_size_be_drained() {
    const ELEMENTS: usize = 30_000;
    let queues = [
        ("ZADD k # #", "ZPOPMIN k"),
        ("ZADD k # #", "ZREM k #"),
        ("HSETEX k EX 9# FIELDS 1 # v", "HDEL k #"),
        ("HSETEX k EX 9# FIELDS 1 # v", "HPERSIST k FIELDS 1 #"),
        ("SADD k #", "SPOP k"),
        ("RPUSH k #", "LPOP k"),
        ("RPUSH k #", "LTRIM k 0 -2"),
        ("XADD k #-1 f v", "XDEL k #-1"),
        ("XADD k #-1 f v", "XTRIM k MINID #-2"),
    ];
    for (add, take) in queues {
        let mut leader = Leader::new();
        for (line, growth) in [(add, Growth::ANY), (take, Growth::Refused(OUT_OF_MEMORY))] {
            leader.context.growth = growth;
            for line in (0..ELEMENTS).map(|number| line.replace('#', &number.to_string())) {
                let reply = leader.run(&line);
                assert_eq!(leader.uncommitted.len(), 1, "{line}: {reply}");
                leader.commit_all();
            }
        }
    }
}

#[test]
fn the_memory_limit_lets_a_read_remove_expired_members_from_a_set_of_any_size() {
    let mut leader = Leader::new();
    (1..=20_000).for_each(|it| _ = leader.run(&format!("ED.ZADD k PX {it} {it} {it}")));
    leader.context.growth = Growth::Refused(OUT_OF_MEMORY);
    for left in (0..=20_000).rev() {
        leader.commit_all();
        leader.context.now_ms += 1;
        assert_eq!(leader.run("ZCARD k"), left.to_string());
    }
}

#[test]
fn the_memory_limit_lets_a_large_element_be_replaced_by_a_smaller_one() {
    let mut leader = Leader::new();
    leader.run(&format!("RPUSH k a {}", "v".repeat(1 << 20)));
    leader.context.growth = Growth::Refused(OUT_OF_MEMORY);
    assert_eq!(leader.run(&format!("LSET k 1 {}", "v".repeat((1 << 20) - 100))), "OK");
}

/// With 882 fields, the hash's only segment is full.
#[test]
fn the_memory_limit_lets_a_field_be_overwritten_in_a_hash_of_any_size() {
    for fields in (1..500).chain(810..890) {
        let mut leader = Leader::new();
        (0..fields).for_each(|field| assert_eq!(leader.run(&format!("HSET h {field} a")), "1"));
        leader.commit_all();
        leader.context.growth = Growth::Refused(OUT_OF_MEMORY);
        assert_eq!(leader.run("HSET h 0 b"), "0", "the overwrite is refused, with {fields} fields");
    }
}

#[test]
fn a_copy_of_a_hash_counts_in_full_and_a_rename_does_not() {
    let mut leader = Leader::new();
    leader.run(&format!("HSET h f {}", "v".repeat(100_000)));
    leader.context.growth = Growth::UpTo(250_000);
    assert_refused(&mut leader, "OOM", |leader| leader.exec(&["COPY h a", "COPY h b", "COPY h c"]));
    assert_eq!(leader.exec(&["COPY h a", "COPY h b", "RENAME h c"]), "[1 1 OK]");
}

#[test]
fn a_short_write_that_copies_much_waits_for_memory_and_a_delete_never_does() {
    let mut leader = Leader::new();
    leader.run("SETRANGE big 100000 v");
    (0..200).for_each(|field| _ = leader.run(&format!("HSET h {field} v")));
    leader.context.memory_room = 1000;
    for line in ["EXPIRE big 100", "COPY big other", "HSET h 0 w 1 w 2 w 3 w 4 w"] {
        assert_refused(&mut leader, "needs window", |leader| leader.run(line));
    }
    leader.context.memory_room = 0;
    assert_eq!(leader.run("DEL big h"), "2");
}

#[test]
fn the_old_versions_of_a_hash_are_counted_until_they_commit() {
    let mut leader = Leader::new();
    (0..200).for_each(|field| _ = leader.run(&format!("HSET h {field} v")));
    leader.commit_all();
    leader.run("HSET h 0 u");
    assert!(leader.store.undo_memory() < 200, "a few fields are edited in place");
    leader.commit_all();
    leader.run("HSET h 0 w 1 w 2 w 3 w 4 w");
    let one = leader.store.undo_memory();
    assert!(one > 200 * 24, "{one} bytes for a copy of a leaf");
    leader.commit_all();
    leader.exec(&["HSET h 0 x 1 x 2 x 3 x 4 x"; 100]);
    assert!(leader.store.undo_memory() < 4 * one, "one transaction keeps one version");
    leader.commit_all();
    assert_eq!(leader.store.undo_memory(), 0);
}

#[test]
fn a_full_disk_stops_overwrites_too() {
    let mut leader = Leader::new();
    leader.exec(&["SET a 12", "SET b 12", "HSET h f 12 g 12"]);
    (0..200).for_each(|field| drop(leader.run(&format!("HSET large {field} 12"))));
    leader.context.growth = Growth::MustShrink("DISKFULL");
    for line in ["SET c 1", "SET a 34", "INCR a", "RENAME b c", "HSET h f 34", "HSET large 7 34", "COPY a c"] {
        assert_refused(&mut leader, "DISKFULL", |leader| leader.run(line));
    }
    let allowed = ["SET a 3", "EXPIRE a 100", "HDEL h g", "HDEL large 7", "GETDEL a", "DEL b"];
    assert_eq!(allowed.map(|line| leader.run(line)), ["OK", "1", "1", "1", "3", "1"]);
    leader.context.room = 0;
    assert_refused(&mut leader, "DISKFULL", |leader| leader.run("SET c 1"));
    assert_refused(&mut leader, "needs window", |leader| leader.run("DEL h"));
}

#[test]
fn memory_usage_counts_one_key() {
    let mut leader = Leader::new();
    leader.run("SETRANGE a 999 v");
    assert_eq!(leader.exec(&["MEMORY USAGE a", "MEMORY usage b SAMPLES 0"]), "[1149 nil]");
}

#[test]
fn memory_follows_the_data_up_and_down() {
    // A record that shrinks in place leaves padding in its page, which only a defragmenting pass is sure to free.
    check_that_memory_follows_the_data(false, 8);
    check_that_memory_follows_the_data(true, 10);
}

fn check_that_memory_follows_the_data(defragments: bool, least_saved: usize) {
    let mut leader = Leader::new();
    let mut memory_after = |command: &dyn Fn(u32) -> String| {
        for key in 0..20_000 {
            leader.run(&command(key));
            leader.commit_all();
        }
        std::iter::successors(defragments.then(Relocation::default), |&from| leader.store.relocate(from)).count();
        leader.store.memory()
    };
    let full = memory_after(&|key| format!("SET {key:010} {key:090}"));
    assert!((20_000 * 120..20_000 * 140).contains(&full), "{full}");
    let saved = full - memory_after(&|key| format!("SET {key:010} {key:080}"));
    assert!((20_000 * least_saved..20_000 * 13).contains(&saved), "{saved}");
    assert!(memory_after(&|key| format!("DEL {key:010}")) < 1000);
}

#[test]
fn at_the_memory_limit_no_value_can_be_exchanged_for_one_that_takes_more_memory() {
    type Fill = fn(usize) -> String;
    fn repeat(start: &str, count: usize, part: fn(usize) -> String) -> String {
        (0..count).fold(start.to_owned(), |line, i| line + &part(i))
    }
    let fills: [Fill; 4] = [
        |size| format!("SETRANGE k {} v", 60 * size),
        |size| repeat("MSET k v", size, |i| format!(" {i} v")),
        |size| repeat("HSET k", size, |i| format!(" {i} v")),
        |size| repeat("ZADD k", size, |i| format!(" 1 {i}")),
    ];
    let delete = repeat("DEL k", 500, |i| format!(" {i}"));
    for (old, new) in fills.into_iter().flat_map(|old| fills.map(|new| (old, new))) {
        let outcomes = [100, 200, 400, 700, 1500, 3000].map(|size| {
            let mut leader = Leader::new();
            leader.run(&old(500));
            let before = leader.store.memory();
            leader.context.growth = Growth::Refused(OUT_OF_MEMORY);
            let reply = leader.exec(&[&delete, &new(size)]);
            let after = leader.store.memory();
            assert!(after < before + before / 4, "{:.10} took {before}, and {:.10} {after}", old(1), new(1));
            reply.starts_with("OOM")
        });
        assert!(!outcomes[0] && outcomes[5], "{:.10} for {:.10}: {outcomes:?}", old(1), new(1));
    }
}
