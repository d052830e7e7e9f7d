//! No failover, restart or power cut moves a deadline, although a clock is wrong.

use std::time::Duration;

use ed_raft::{HistoryId, NodeId};
use edkv_log::Batch;

use crate::group::{Group, first_log, log_with};

const TWO_HOURS: i64 = 7_200_000;

fn leader(group: &mut Group) -> u32 {
    loop {
        group.tick();
        let serves = |&node: &u32| group.shards[node as usize].is_serving(group.clocks_of(node));
        if let Some(node) = (0..3).filter(|node| !group.cut_off.contains(node)).find(serves) {
            return node;
        }
    }
}

fn late_ms(group: &mut Group, due_ms: u64) -> i64 {
    let node = leader(group);
    group.call(node, "PTTL key").parse::<i64>().unwrap() - (due_ms as i64 - group.now.unix_ms as i64)
}

/// A thousand times, the leader is cut off and then starts again. Node 2's wall clock has each of these errors in turn.
fn late_after_a_thousand_failovers(errors: &[i64]) -> i64 {
    let mut group = Group::new();
    let due_ms = group.now.unix_ms + 86_400_000;
    group.call(0, "SET key 1 EX 86400");
    group.wait();
    for round in 0..1000 {
        group.skews.insert(2, errors[round % errors.len()]);
        let old = leader(&mut group);
        group.cut_off.insert(old);
        let new = leader(&mut group);
        group.start(old, None);
        group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(new)));
        group.cut_off.clear();
        while !group.shards[old as usize].replica().status().is_verified() {
            group.tick();
        }
        group.pass(Duration::from_millis(100));
    }
    check_lives_until_its_deadline(&mut group, due_ms);
    late_ms(&mut group, due_ms)
}

/// `PTTL` alone could hide a deadline that has moved a little, or a time that is a little ahead.
fn check_lives_until_its_deadline(group: &mut Group, due_ms: u64) {
    let node = leader(group);
    assert_eq!(group.call(node, "PEXPIRETIME key"), due_ms.to_string());
    group.call(node, &format!("SET brief 1 PXAT {}", group.now.unix_ms + 2000));
    for ms in 0..2000 {
        assert_eq!(group.call(node, "EXISTS brief"), "1", "after {ms} ms");
        group.tick();
    }
    group.pass(Duration::from_millis(150));
    assert_eq!(group.call(node, "EXISTS brief"), "0");
}

#[test]
fn a_thousand_failovers_and_restarts_make_no_key_late() {
    let late = [&[0][..], &[-100], &[-TWO_HOURS], &[0, 20, -20]].map(late_after_a_thousand_failovers);
    // While the leader's clock is overruled, `PTTL` gives the least time that may remain.
    assert!(late.iter().all(|ms| (-150..=0).contains(ms)), "late by {late:?} ms");
}

/// Both clocks of node 2 run a hundredth slow, and node 1 is down for ten minutes.
#[test]
fn one_slow_clock_makes_no_key_late_for_good() {
    let mut group = Group::new();
    group.jumps.insert(2, Duration::from_secs(10));
    group.wait();
    let due_ms = group.now.unix_ms + 86_400_000;
    group.call(0, "SET key 1 EX 86400");
    group.cut_off.insert(1);
    for lost_ms in 0..6000 {
        group.jumps.insert(2, Duration::from_millis(10_000 - lost_ms));
        group.pass(Duration::from_millis(100));
    }
    group.cut_off.clear();
    group.wait();
    assert_eq!(late_ms(&mut group, due_ms), 0);
}

#[test]
fn a_long_power_cut_expires_a_login() {
    let kept = [0, -TWO_HOURS].map(|error| {
        let mut group = Group { stored: Some(Batch::new()), ..Group::before_the_first_tick(0) };
        group.wait();
        group.call(0, "SET login 1 EX 3600");
        group.wait();
        group.now.unix_ms += TWO_HOURS as u64;
        group.skews.insert(2, error);
        let disk = log_with(HistoryId(0), &[0, 1, 2], &group.stored.take().unwrap());
        group.start(0, Some(&disk));
        [1, 2].into_iter().for_each(|node| group.start(node, Some(&first_log(HistoryId(0), &[0, 1, 2]))));
        (0..3).for_each(|_| group.wait());
        group.shards[0].store().len()
    });
    assert_eq!(kept, [0, 0], "with right clocks, and with one that stood still");
}

#[test]
fn a_jump_of_most_clocks_erases_no_key_with_an_absolute_deadline() {
    let mut group = Group::new();
    group.skews.extend([1, 2].map(|node| (node, TWO_HOURS)));
    group.wait();
    group.call(0, &format!("SET key 1 PXAT {}", group.now.unix_ms + 3_600_000));
    group.wait();
    assert_eq!(group.shards[0].store().len(), 1);
}
