//! Only a write that changes nothing but durable keys may use the reserve.

use edkv_store::{Actor, DurableRule, Growth, OUT_OF_MEMORY, lookup};

use crate::leader::{Leader, split};

fn full(growth: Growth) -> Leader {
    let mut leader = Leader::new();
    leader.store.announce_durable_rule(&DurableRule {
        version: 1,
        patterns: "fare:*".into(),
        users: "billing".into(),
        is_remote: false,
    });
    leader.exec(&["SET other 1", "SET fare:0 1"]);
    leader.context.growth = growth;
    leader
}

/// Whether `user` may run `lines` as one transaction, when durable keys have `room`.
fn is_taken(leader: &mut Leader, room: usize, user: &str, lines: &[&str]) -> bool {
    let outcome = leader.store.execute_all(leader.context, &mut leader.out, |transaction, out| {
        transaction.open_reserve(room);
        transaction.act_for(Actor { name: user, is_durable: false });
        lines.iter().map(|line| split(line)).for_each(|args| transaction.run(lookup(args[0]).unwrap(), &args, out));
    });
    leader.append();
    outcome.unwrap().rollback.is_none()
}

#[test]
fn the_reserve_is_for_writes_that_change_only_durable_keys() {
    let value = "v".repeat(100_000);
    let [fare, ping] = ["fare:1", "ping"].map(|key| format!("SET {key} {value}"));
    for growth in [Growth::Refused(OUT_OF_MEMORY), Growth::UpTo(1000)] {
        let is_taken = |room, user, lines: &[&str]| is_taken(&mut full(growth), room, user, lines);
        assert!(is_taken(1 << 20, "dispatch", &[&fare]));
        assert!(is_taken(1 << 20, "dispatch", &["GET other", &fare]));
        assert!(is_taken(1 << 20, "billing", &[&ping]));

        assert!(!is_taken(1 << 20, "dispatch", &[&ping]));
        assert!(!is_taken(1 << 20, "dispatch", &["GET fare:0", &ping]));
        assert!(!is_taken(1 << 20, "dispatch", &["SET fare:0 2", &ping]));
        assert!(!is_taken(1 << 20, "dispatch", &[&fare, "SET other 2"]));
        assert!(!is_taken(50_000, "billing", &[&fare]));
    }
}

#[test]
fn an_empty_reserve_takes_nothing_and_a_full_disk_is_not_excused() {
    assert!(!is_taken(&mut full(Growth::Refused(OUT_OF_MEMORY)), 0, "billing", &["SET fare:1 1"]));
    assert!(!is_taken(&mut full(Growth::MustShrink("DISKFULL")), 1 << 20, "billing", &["SET fare:1 1"]));
}

#[test]
fn a_sample_of_the_memory_takes_each_key_at_one_chance_and_does_not_multiply_a_huge_one() {
    let mut leader = Leader::new();
    (0..5000).for_each(|key| drop(leader.run(&format!("SET k{key} v"))));
    leader.run(&format!("SET huge {}", "v".repeat(1 << 20)));
    let sampled = Vec::from_iter((0..7).flat_map(|chance| leader.store.sample_memory(7, chance)));
    let keys = std::collections::BTreeMap::from_iter(sampled.iter().copied());
    assert_eq!((sampled.len(), keys.len()), (5001, 5001));
    assert!((1 << 20..2 << 20).contains(&keys[&b"huge"[..]]));
}
