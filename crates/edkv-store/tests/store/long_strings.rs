//! Writes to parts of long strings log only those parts, unless the feed needs the whole.

use edkv_store::{Store, Work, validate};
use fastrand::Rng;

use crate::feed::{follow, keeping, propose_keep, set_keys};
use crate::leader::{Leader, chunks};

/// The committed keys, byte for byte. There must be only one.
fn committed(store: &Store) -> Vec<u8> {
    chunks(store.snapshot().keys_only()).concat()
}

fn any_write(rng: &mut Rng) -> String {
    let [near, far] = [rng.u32(..20_000), rng.u32(..40_000)];
    match rng.u8(..60) {
        0 => "DEL a".into(),
        1 => format!("PEXPIRE a {}", 1 + far),
        2..10 => format!("APPEND a {far}"),
        10..25 => format!("SETRANGE a {} {near}", far / 8),
        25..40 => format!("SETBIT a {far} {}", near % 2),
        40..50 => format!("BITFIELD a INCRBY i17 {near} {far} GET u9 {far}"),
        _ => format!("BITFIELD a GET u33 {near} SET u13 {far} {near} GET i64 {}", far + 5),
    }
}

#[test]
fn patches_give_what_whole_strings_do_on_a_follower_in_a_snapshot_and_after_an_undo() {
    let (mut patching, mut whole, mut follower) = (Leader::new(), keeping(1), Store::new(2));
    let (rng, mut logged, mut snapshots) = (&mut Rng::with_seed(1), [0; 2], Vec::new());
    for _ in 0..5000 {
        let lines: Vec<_> = (0..rng.u8(1..3)).map(|_| any_write(rng)).chain(["GET a".into()]).collect();
        assert_eq!(patching.exec(&lines), whole.exec(&lines), "{lines:?}");
        assert_eq!(committed(&patching.store), committed(&whole.store));
        match rng.u8(..12) {
            0 => [&mut patching, &mut whole].into_iter().for_each(|leader| {
                leader.store.drop_speculation();
                leader.uncommitted.clear();
            }),
            1 => snapshots.extend([&patching.store, &follower].map(|it| (it.snapshot(), committed(&whole.store)))),
            2..5 => {
                patching.uncommitted.iter().for_each(|(index, effect)| drop(follower.commit(*index, effect).unwrap()));
                for (leader, logged) in [&mut patching, &mut whole].into_iter().zip(&mut logged) {
                    *logged += leader.uncommitted.iter().map(|(_, effect)| effect.len()).sum::<usize>();
                    leader.commit_all();
                }
                assert_eq!(committed(&follower), committed(&whole.store));
            }
            _ => {}
        }
    }
    assert!(snapshots.into_iter().all(|(snapshot, expected)| chunks(snapshot).concat() == expected));
    assert!(4 * logged[0] < logged[1], "{logged:?}");
}

#[test]
fn a_dense_hyperloglog_logs_little_and_is_counted_afresh_after_each_change() {
    let (mut patching, mut whole) = (Leader::new(), keeping(1));
    for line in (0..4000).map(|element| format!("PFADD a {element}")) {
        assert_eq!(patching.run(&line), whole.run(&line));
        // A count of two keys is never remembered.
        assert_eq!(patching.run("PFCOUNT a"), whole.run("PFCOUNT a a"));
    }
    assert!(patching.uncommitted.iter().rev().take(100).all(|(_, effect)| effect.len() < 200));
    [&mut patching, &mut whole].into_iter().for_each(Leader::commit_all);
    assert_eq!(committed(&patching.store), committed(&whole.store));
}

#[test]
fn a_bit_operation_logs_only_what_it_changes_if_that_is_little() {
    let (mut patching, mut whole, rng) = (Leader::new(), keeping(1), &mut Rng::with_seed(1));
    for _ in 0..2000 {
        let other = match rng.u8(..20) {
            0 => "BITOP NOT b a".into(),
            1 => "PEXPIRE b 1000".into(),
            2 => format!("SETRANGE a 4999 {}", rng.alphabetic()),
            _ => any_write(rng),
        };
        let lines = [&other, "BITOP OR b a", "GET b", "PTTL b"];
        assert_eq!(patching.exec(&lines), whole.exec(&lines), "{other}");
    }
    let [little, much] =
        [patching, whole].map(|it| it.uncommitted.iter().map(|(_, effect)| effect.len()).sum::<usize>());
    assert!(3 * little < much, "{little} against {much}");
}

#[test]
fn the_feed_has_whole_strings_from_its_first_entry_on() {
    let mut leader = Leader::new();
    leader.run("SETRANGE a 4999 x");
    leader.commit_all();
    let start = edkv_wire::FeedId { index: leader.context.index, place: 0 };
    propose_keep(&mut leader, 1 << 20);
    for _ in 0..2 {
        leader.run("APPEND a y");
        leader.commit_all();
    }
    let mut lengths = Vec::new();
    follow(&leader.store, start, |_, change| lengths.push((change.op, change.value.unwrap().len())));
    assert_eq!(lengths, [("set", 5001), ("set", 5002)]);
}

#[test]
fn a_key_is_patched_only_while_the_feed_leaves_it_out() {
    let mut leader = keeping(1 << 20);
    leader.exec(&["SETRANGE a 4999 x", "SETRANGE b 4999 x"]);
    let are_patched = |leader: &mut Leader| {
        ["APPEND a y", "APPEND b y"].map(|line| {
            leader.run(line);
            leader.uncommitted.back().unwrap().1.len() < 5000
        })
    };
    for (kept, expected) in [("a", [false, true]), ("b", [true, false])] {
        set_keys(&mut leader, &[kept]);
        assert_eq!(are_patched(&mut leader), [false; 2]);
        leader.commit_all();
        assert_eq!(are_patched(&mut leader), expected);
    }
}

#[test]
fn a_damaged_patch_is_refused_or_applies_without_a_panic() {
    let (mut leader, mut rng, mut refused) = (Leader::new(), Rng::with_seed(1), 0);
    leader.run("SETRANGE a 4999 x");
    leader.run("SETRANGE a 4998 yz");
    let [(_, first), (_, patch)] = leader.uncommitted.make_contiguous() else { panic!() };
    for _ in 0..3000 {
        let (mut damaged, mut follower) = (patch.to_vec(), Store::new(2));
        damaged[rng.usize(1..patch.len())] = rng.u8(..);
        follower.commit(1, first).unwrap();
        assert_eq!(follower.commit(2, &damaged).is_ok(), validate(&damaged).is_ok());
        refused += usize::from(validate(&damaged).is_err());
    }
    assert!((500..2500).contains(&refused), "{refused}");
}

/// How many bytes a replay copies for each byte of the log, if `lines` copy the string at `long` once.
fn copied_for_a_logged_byte(lines: &[&str]) -> usize {
    const LEN: usize = 100_000;
    const TIMES: usize = 2000;
    let mut leader = Leader::new();
    leader.run(&format!("SETRANGE long {LEN} x"));
    leader.run("SETRANGE short 1000 x");
    leader.commit_all();
    lines.iter().cycle().take(TIMES * lines.len()).for_each(|line| _ = leader.run(line));
    TIMES * LEN / leader.uncommitted.iter().map(|(_, effect)| effect.len()).sum::<usize>()
}

/// The bytes that a follower copies for `lines`, going by the work that each entry takes, and the bytes that they log.
fn copied_and_logged(lines: impl Iterator<Item = String>) -> (usize, usize) {
    let (mut leader, mut follower, mut copied, mut logged) = (Leader::new(), Store::new(2), 0, 0);
    for (number, line) in
        ["SETRANGE long 100000 x".into(), "SETRANGE short 1000 x".into()].into_iter().chain(lines).enumerate()
    {
        let (len, mut work) = (leader.run(&line).parse().unwrap(), Work::LIMIT);
        let (index, effect) = leader.uncommitted[0].clone();
        follower.commit_all([(index, &*effect)].into_iter(), &mut work).unwrap();
        leader.commit_all();
        if number >= 2 {
            copied += if Work::LIMIT.left() - work.left() > (8 << 10) + 2 * len { len } else { 0 };
            logged += effect.len();
        }
    }
    (copied, logged)
}

/// Checkpoints are paced by the log's bytes, so those must bound the time that a start takes.
#[test]
fn appends_log_enough_to_bound_their_replay() {
    for lines in [&["APPEND long y"][..], &["APPEND long y", "APPEND short y"]] {
        let (copied, logged) = copied_and_logged(lines.iter().cycle().take(20_000).map(|&line| line.into()));
        assert!((100_000..5 * logged).contains(&copied) && logged < 20_000 * 20, "{copied} for {logged}");
    }
    // Each of these outgrows the string's room.
    let leaps = || (0..60).map(|leap| format!("SETRANGE leaps {} x", (1000.0 * 1.1f64.powi(leap)) as usize));
    let (copied, logged) = copied_and_logged((0..100).flat_map(|_| leaps().chain(["DEL leaps".into()])));
    assert!((100..200).contains(&(copied / logged)), "{copied} for {logged}");
}

#[test]
fn a_string_that_grows_in_place_has_zeros_where_an_undone_append_was() {
    // The second length comes to need another byte in the record.
    for len in [5000, 16_375] {
        let mut leader = Leader::new();
        leader.exec(&[format!("SETRANGE a {} x", len - 2), "APPEND a y".into()]);
        leader.commit_all();
        let memory = leader.store.memory();
        leader.run("APPEND a 12345678");
        leader.store.drop_speculation();
        assert_eq!(leader.store.memory(), memory);
        let lines = [format!("SETRANGE a {} z", len + 3), "APPEND a 12345678".into(), "GETRANGE a -14 -1".into()];
        assert_eq!(leader.exec(&lines), format!("[{} {} xy\0\0\0z12345678]", len + 4, len + 12));
    }
}

#[test]
fn new_expiries_of_a_long_string_log_enough_to_bound_their_replay() {
    let copied = copied_for_a_logged_byte(&["EXPIRE long 100", "PERSIST long"]);
    assert!(copied < 200, "a short log takes long to replay");
}

#[test]
fn copies_and_renames_of_a_long_string_log_enough_to_bound_their_replay() {
    for lines in [&["COPY long other REPLACE"][..], &["RENAME long other", "RENAME other long"]] {
        let copied = lines.len() * copied_for_a_logged_byte(lines);
        assert!((100..200).contains(&copied), "{copied}");
    }
}
