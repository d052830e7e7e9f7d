//! No key is deleted or shown on a guess about which wall clock is right.

use std::time::Duration;

use edkv_store::EXPIRY_IN_DOUBT;

use crate::group::Group;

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

/// Either of the two clocks may be the right one, and the doubt has grown to some seconds.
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
    assert_eq!(group.call(0, "EXISTS key brief"), "2");
    let leader = group.fail_over();
    group.pass(Duration::from_secs(3));
    assert_eq!([group.call(leader, "EXISTS key"), group.call(leader, "EXISTS brief")], ["1", "0"]);

    group.call(leader, "SET later 1 EX 1");
    group.wait();
    assert_eq!(group.call(leader, "SET later 2 NX"), EXPIRY_IN_DOUBT);
    assert_eq!(group.call(leader, "SET later 2 EX 1"), "OK");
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
    let mut group = with_a_wrong_clock_and_a_replica_down();
    for write in ["GEOADD z 1 1 kept", "ED.GEOADD z PX 1000 1 1 gone", "HSET h kept 1", "HSETEX h EX 1 FIELDS 1 gone 1"]
    {
        assert_eq!(group.call(0, write).strip_prefix("ERR"), None, "{write}");
    }
    group.pass(Duration::from_secs(2));
    let search = "GEOSEARCH z FROMLONLAT 1 1 BYRADIUS 9 km";
    for read in
        ["ZSCORE z gone", "ZCARD z", "ZSCAN z 0", search, "HGET h gone", "HLEN h", "HSCAN h 0", "HSETNX h gone 2"]
    {
        assert_eq!(group.call(0, read), EXPIRY_IN_DOUBT, "{read}");
    }
    assert_eq!([group.call(0, "GEOADD z 2 2 kept"), group.call(0, "HEXISTS h kept")], ["0", "1"]);
}

#[test]
#[should_panic(expected = "known issue: the key has gained the whole doubt")]
fn a_lifetime_that_began_in_doubt_ends_on_time_once_the_doubt_is_over() {
    let mut group = with_a_wrong_clock_and_a_replica_down();
    group.call(0, "SET key 1 EX 1");
    group.cut_off.clear();
    group.pass(Duration::from_secs(2));
    assert_eq!(group.call(0, "EXISTS key"), "0", "known issue: the key has gained the whole doubt");
}
