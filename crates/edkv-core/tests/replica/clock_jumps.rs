//! No key is deleted or shown on a guess about which wall clock is right.

use std::time::Duration;

use ed_raft::{HistoryId, NodeId};
use edkv_core::replica::Shard;
use edkv_log::Batch;
use edkv_store::EXPIRY_IN_DOUBT;

use crate::group::{Group, log_with};

const TWO_HOURS: i64 = 7_200_000;

/// `key` has an hour to live, and `brief` five seconds.
fn after_a_jump_of_every_clock() -> Group {
    let mut group = Group::new();
    group.call(0, "SET key 1 EX 3600");
    group.call(0, "SET brief 1 EX 5");
    group.skews.extend([0, 1, 2].map(|node| (node, TWO_HOURS)));
    group.wait();
    group
}

fn with_a_wrong_clock_and_a_replica_down() -> Group {
    let mut group = Group::new();
    group.cut_off.insert(2);
    group.skews.insert(1, TWO_HOURS);
    group.pass(Duration::from_secs(60));
    group
}

#[test]
fn keys_expire_by_elapsed_time_after_a_jump_of_every_clock() {
    let mut group = after_a_jump_of_every_clock();
    assert_eq!(group.kept_in_doubt(0), 2);
    let leader = group.fail_over();
    group.pass(Duration::from_secs(3));
    assert_eq!((group.kept_in_doubt(leader), &*group.call(leader, "EXISTS brief")), (1, "0"));

    group.call(leader, &format!("SET later 1 PXAT {}", group.clocks_of(leader).unix_ms + 1000));
    group.wait();
    assert_eq!(group.call(leader, "SET later 2 NX"), EXPIRY_IN_DOUBT);
    assert_eq!(group.call(leader, "SET later 2"), "OK");
    group.skews.clear();
    group.wait();
    assert_eq!(group.call(leader, "EXISTS key"), "1");
    group.assert_expiry_is_late_by_at_most(leader, 0);
}

#[test]
fn a_jump_counts_once_an_operator_has_confirmed_any_voters_clock() {
    for node in 0..3 {
        let mut group = after_a_jump_of_every_clock();
        let now = group.clocks_of(node);
        assert!(group.shards[..3].iter().all(|shard| shard.unconfirmed_step_ms(now) > 0));
        group.shards[node as usize].confirm_clock(now);
        group.wait();
        assert!(group.shards[0].store().is_empty());
        assert!(!group.shards[..3].iter().any(|shard| shard.unconfirmed_step_ms(group.clocks_of(node)) > 0));
    }
}

#[test]
fn no_reply_shows_a_member_or_field_whose_expiry_is_in_doubt() {
    let mut group = Group::new();
    for write in ["GEOADD z 1 1 kept", "ED.GEOADD z PX 1000 1 1 gone", "HSET h kept 1", "HSETEX h EX 1 FIELDS 1 gone 1"]
    {
        assert_eq!(group.call(0, write).strip_prefix("ERR"), None, "{write}");
    }
    group.skews.extend([1, 2].map(|node| (node, TWO_HOURS)));
    group.pass(Duration::from_millis(500));
    let search = "GEOSEARCH z FROMLONLAT 1 1 BYRADIUS 9 km";
    for read in
        ["ZSCORE z gone", "ZCARD z", "ZSCAN z 0", search, "HGET h gone", "HLEN h", "HSCAN h 0", "HSETNX h gone 2"]
    {
        assert_eq!(group.call(0, read), EXPIRY_IN_DOUBT, "{read}");
    }
    assert_eq!([group.call(0, "GEOADD z 2 2 kept"), group.call(0, "HEXISTS h kept")], ["0", "1"]);
}

#[test]
fn a_lifetime_that_began_in_doubt_ends_on_time_once_the_doubt_is_over() {
    let mut group = with_a_wrong_clock_and_a_replica_down();
    group.call(0, "SET key 1 EX 1");
    group.cut_off.clear();
    group.pass(Duration::from_secs(2));
    assert_eq!(group.call(0, "EXISTS key"), "0", "the key has gained the whole doubt");
}

#[test]
fn no_lifetime_begins_while_a_jump_is_in_doubt() {
    let mut group = after_a_jump_of_every_clock();
    assert_eq!(group.call(0, "SET plain 1"), "OK");
    for write in
        ["SET new 1 EX 1", "EXPIRE plain 1", "GETEX plain PX 1", "ED.ZADD z PX 1 1 m", "HSETEX h EX 1 FIELDS 1 f 1"]
    {
        assert_eq!(group.call(0, write), EXPIRY_IN_DOUBT, "{write}");
    }
    assert_eq!([group.call(0, "TTL plain"), group.call(0, "EXPIRE plain 0")], ["-1", "1"]);
}

#[test]
fn one_wrong_clock_refuses_no_lifetime_under_any_lease() {
    for (lease_ms, node) in [(200, 0), (200, 1), (30_000, 0), (30_000, 1)] {
        let mut group = Group::new();
        group.set_lease(lease_ms);
        group.skews.insert(node, TWO_HOURS);
        for second in 0..80 {
            group.cut_off.extend((second == 5).then_some(2));
            group.pass(Duration::from_secs(1));
            assert_eq!(group.call(0, "SET key 1 EX 3600"), "OK", "lease {lease_ms}, node {node}, second {second}");
        }
    }
}

#[test]
fn no_key_is_shown_past_an_absolute_deadline_that_a_correction_has_skipped() {
    let mut group = Group::new();
    group.call(0, &format!("SET key 1 PXAT {}", group.now.unix_ms + 60_000));
    group.skews.extend([0, 1, 2].map(|node| (node, TWO_HOURS)));
    group.wait();
    assert_eq!(group.kept_in_doubt(0), 1);
}

#[test]
fn a_sleeping_shard_takes_up_a_small_step() {
    let mut group = Group::asleep();
    group.skews.extend([0, 1, 2].map(|node| (node, 3000)));
    group.pass(Duration::from_secs(3 * 16));
    assert_eq!(group.call(0, "SET key 1 PX 100"), "OK");
    group.pass(Duration::from_millis(101));
    assert_eq!(group.call(0, "EXISTS key"), "0");
}

#[test]
fn a_step_does_not_grow_while_its_shard_sleeps() {
    let mut group = Group::asleep();
    group.skews.extend([0, 1, 2].map(|node| (node, 60_000)));
    for _ in 0..200 {
        group.pass(Duration::from_secs(1));
        // As a node does for its metrics.
        group.shards.iter_mut().for_each(Shard::catch_up);
    }
    assert_eq!(group.call(0, "SET key 1 EX 600"), EXPIRY_IN_DOUBT);
    assert!((0..3).all(|node| group.shards[node].unconfirmed_step_ms(group.clocks_of(node as u32)) < 61_000));
    group.skews.clear();
    group.wait();
    assert_eq!(group.call(0, "SET key 1 EX 600"), "OK");
    group.assert_expiry_is_late_by_at_most(0, 30);
}

#[test]
fn a_follower_that_pauses_now_and_then_keeps_no_small_step_in_doubt() {
    let mut group = Group::new();
    group.skews.extend([0, 1, 2].map(|node| (node, 3000)));
    for _ in 0..7 {
        group.cut_off.insert(2);
        group.pass(Duration::from_millis(300));
        group.cut_off.clear();
        group.pass(Duration::from_secs(14));
    }
    assert_eq!(group.call(0, "SET key 1 EX 600"), "OK");
}

#[test]
fn two_small_steps_within_a_minute_need_no_operator() {
    let mut group = Group::new();
    for skew in [6000, 12_000] {
        group.skews.extend([0, 1, 2].map(|node| (node, skew)));
        group.pass(Duration::from_secs(20));
    }
    group.pass(Duration::from_secs(200));
    assert_eq!(group.call(0, "SET key 1 EX 600"), "OK");
}

#[test]
#[should_panic(expected = "known issue: the wrong clocks erase the key")]
fn clocks_that_boot_wrong_together_beside_a_steady_one_expire_nothing_early() {
    let mut group = Group { stored: Some(Batch::new()), ..Group::before_the_first_tick(0) };
    group.wait();
    group.call(0, "SET key 1 EX 3600");
    group.wait();
    group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
    group.wait();
    group.skews.extend([1, 2].map(|node| (node, TWO_HOURS)));
    let disk = log_with(HistoryId(0), &[0, 1, 2], &group.stored.take().unwrap());
    group.cut_off.extend([1, 2]);
    group.wait();
    group.cut_off.clear();
    [1, 2].into_iter().for_each(|node| group.start(node, Some(&disk)));
    (0..3).for_each(|_| group.wait());

    assert_eq!(group.shards[0].store().len(), 1, "known issue: the wrong clocks erase the key");
}
