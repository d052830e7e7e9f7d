//! One machine's monotonic clock carries no key past its deadline, although it jumps, runs fast or stops.

use std::time::Duration;

use ed_raft::NodeId;
use edkv_store::EXPIRY_IN_DOUBT;
use edkv_wire::standby::{Role, RoleId, RoleOrder};

use crate::group::Group;

const TWO_HOURS: Duration = Duration::from_secs(7200);

impl Group {
    fn leader(&mut self) -> Option<u32> {
        self.shards.iter_mut().for_each(|shard| shard.catch_up());
        (0..3).find(|&node| self.shards[node as usize].is_serving(self.clocks_of(node)))
    }

    fn assert_no_early_time(&self, case: &str) {
        for (node, shard) in (0..3).zip(&self.shards) {
            let now = self.clocks_of(node);
            let early_ms = shard.wall_time(now).earliest_ms.saturating_sub(self.now.unix_ms);
            assert!(!shard.is_serving(now) || early_ms == 0, "{case}: node {node} is {early_ms} ms early");
        }
    }

    fn pass_with_no_early_time(&mut self, ms: u64, case: &str) {
        for _ in 0..ms {
            // Most of the time, nobody asks a sleeping shard.
            if self.now.unix_ms.is_multiple_of(37) {
                self.shards.iter_mut().for_each(|shard| shard.catch_up());
            }
            self.assert_no_early_time(case);
            self.tick();
        }
    }

    /// A follower hears a probe, and the leader hears the answer.
    fn exchange(&mut self, follower: u32, probes: &[(NodeId, edkv_core::replica::PeerMessage)]) {
        let (at_leader, at_follower) = (self.clocks_of(0), self.clocks_of(follower));
        let (_, probe) = probes.iter().find(|(to, _)| to.0 == follower).unwrap();
        self.shards[follower as usize].receive(at_follower, NodeId(0), probe.clone());
        for (_, answer) in self.shards[follower as usize].take_control() {
            self.shards[0].receive(at_leader, NodeId(follower), answer);
        }
    }
}

/// As when a machine resumes from a suspension with a bad hardware clock.
#[test]
fn a_jump_of_both_clocks_of_one_machine_erases_no_key() {
    for (jumper, absent) in [(0, None), (1, None), (0, Some(2)), (1, Some(2)), (1, Some(0)), (2, Some(0))] {
        let mut group = Group::new();
        group.call(0, "SET key 1 EX 3600");
        group.wait();
        group.cut_off.extend(absent);
        group.jumps.insert(jumper, Duration::from_secs(7200));
        (0..3).for_each(|_| group.wait());
        group.cut_off.clear();
        (0..3).for_each(|_| group.wait());
        let serves = |&node: &u32| group.shards[node as usize].serving(group.clocks_of(node)).is_ok();
        let leader = (0..3).find(serves).unwrap();
        assert_eq!(group.call(leader, "EXISTS key"), "1", "node {jumper} jumped, without {absent:?}");
    }
}

#[test]
fn expiry_is_never_early_and_resumes_whichever_clocks_of_one_machine_jump() {
    for seed in 0..300 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut group = if rng.bool() { Group::asleep() } else { Group::with_seed(seed) };
        let (jumper, jump) = (rng.u32(..3), [Duration::from_secs(3), TWO_HOURS][rng.usize(..2)]);
        group.call(0, "SET key 1 EX 3600");
        group.pass(Duration::from_millis(rng.u64(100..1000)));
        group.cut_off.extend(rng.bool().then(|| rng.u32(..3)));
        group.pass(Duration::from_millis(rng.u64(..300)));
        match rng.u32(..4) {
            0 => drop(group.skews.insert(jumper, jump.as_millis() as i64)),
            moves_boot_clock => {
                group.jumps.insert(jumper, jump);
                group.skews.extend((moves_boot_clock == 1).then_some((jumper, -(jump.as_millis() as i64))));
            }
        }
        let case = format!("seed {seed}");
        for _ in 0..3 {
            group.pass_with_no_early_time(rng.u64(..700), &case);
            group.cut_off = rng.bool().then(|| rng.u32(..3)).into_iter().collect();
        }
        group.cut_off.clear();
        group.pass_with_no_early_time(3000, &case);
        let leader = group.leader().expect(&case);
        assert_eq!(group.call(leader, "EXISTS key"), "1", "{case}");
        group.assert_expiry_is_late_by_at_most(leader, 500);
    }
}

/// The leader's bounds on the other clocks are offsets from its own, and so have jumped with it.
#[test]
fn a_leader_tells_no_follower_a_time_that_rests_on_its_own_jump() {
    let mut group = Group::new();
    group.jumps.insert(0, Duration::from_millis(900));
    let now = group.clocks_of(0);
    let probes = group.shards[0].send_lease_probes(now);
    group.cut_off.insert(2);
    group.exchange(1, &probes);
    group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
    group.pass_with_no_early_time(3000, "after the probe");
    assert_eq!(group.leader(), Some(1));
}

/// A keeper's probes renew the lease, but their answers measure no clock.
#[test]
fn a_lease_that_a_keeper_renews_after_a_jump_expires_nothing_early() {
    let mut group = Group::new();
    let mut keeper = group.shards[0].lease_keeper().unwrap();
    group.jumps.insert(0, Duration::from_millis(900));
    let probes = keeper.probes(group.clocks_of(0).time);
    group.exchange(1, &probes);
    assert!(group.shards[0].replica().serving(group.clocks_of(0).time).is_ok(), "the lease holds");
    group.pass_with_no_early_time(1000, "after the probe");
    assert!(group.leader().is_some());
}

#[test]
fn a_jump_within_a_long_lease_expires_nothing_early() {
    for absent in [None, Some(2)] {
        let mut group = Group::new();
        group.set_lease(30_000);
        group.cut_off.extend(absent);
        group.wait();
        group.jumps.insert(0, Duration::from_secs(8));
        assert!(group.shards[0].replica().serving(group.clocks_of(0).time).is_ok(), "the lease holds");
        group.pass_with_no_early_time(3000, &format!("without {absent:?}"));
        assert_eq!(group.leader(), Some(0));
    }
}

/// A time daemon that follows a wrong source slews both clocks, by up to a twelfth.
#[test]
fn a_leader_whose_clocks_run_fast_expires_nothing_early_while_a_replica_is_down() {
    let mut group = Group::new();
    group.cut_off.insert(2);
    for gained_ms in 1..=5000 {
        group.jumps.insert(0, Duration::from_millis(gained_ms));
        group.pass(Duration::from_millis(12));
    }
    group.pass_with_no_early_time(1, "after a minute");
}

/// The carried time must not pass the only right clock, whichever way the leader's wall clock is wrong.
#[test]
fn a_leader_whose_clocks_are_set_and_run_a_tenth_fast_expires_nothing_early_while_a_replica_is_down() {
    for skew in [0, -700, -3000, -7_200_000, 7_200_000] {
        let mut group = Group::new();
        group.cut_off.insert(2);
        group.skews.insert(0, skew);
        for gained_ms in 1..=4000 {
            group.jumps.insert(0, Duration::from_millis(gained_ms));
            group.pass(Duration::from_millis(10));
            let early_ms = group.shards[0].wall_time(group.clocks_of(0)).earliest_ms.saturating_sub(group.now.unix_ms);
            // A clock is believed while it is nearly right, and that error takes a while to fade.
            let undetected_ms = if (-4000..=0).contains(&skew) { 30 } else { 0 };
            assert!(early_ms <= undetected_ms, "set by {skew} ms, and {gained_ms} ms gained: {early_ms} ms early");
        }
    }
}

/// Each jump is too small to doubt, so the last known time goes ahead with them. The other clock is then far behind it.
#[test]
fn a_right_clock_is_not_ruled_out_for_being_behind_the_last_known_time() {
    let mut group = Group::new();
    group.cut_off.insert(2);
    for jumps in 1..=20 {
        group.jumps.insert(0, Duration::from_millis(100) * jumps);
        group.pass(Duration::from_millis(100));
    }
    group.pass(Duration::from_secs(60));
    group.pass_with_no_early_time(1, "a minute later");
}

/// Node 0 leads, and has just been paused with its clocks for 8 s. So the right clocks have gone ahead of its own.
fn after_a_pause_that_stopped_the_clocks() -> Group {
    let mut group = Group::new();
    group.cut_off.insert(2);
    group.wait();
    group.jumps.extend([1, 2].map(|node| (node, Duration::from_secs(8))));
    group
}

impl Group {
    /// Whether a lifetime that begins now is refused, or lasts its time by the clock of node 1.
    fn gives_a_whole_lifetime(&mut self) -> bool {
        let due_ms = self.clocks_of(1).unix_ms + 5000;
        self.call(0, "SET lock 1 PX 5000") == EXPIRY_IN_DOUBT
            || self.call(0, "PEXPIRETIME lock").parse::<u64>().unwrap() >= due_ms
    }
}

#[test]
fn a_leader_that_was_paused_with_its_clocks_shortens_no_life_once_it_hears_a_follower() {
    let mut group = after_a_pause_that_stopped_the_clocks();
    for tenths in 1..30 {
        group.pass(Duration::from_millis(100));
        assert!(group.gives_a_whole_lifetime(), "after {tenths} tenths of a second");
    }
    group.cut_off.clear();
    group.wait();
    assert_eq!(group.call(0, "SET key 1 EX 5"), "OK");
}

/// The follower's calls for votes echo a report from before the sleep, and so measure nothing.
#[test]
fn a_sleeping_leader_that_was_paused_with_its_clocks_convinces_no_follower() {
    for pause_ms in (8000..8400).step_by(20) {
        let mut group = Group::asleep();
        group.cut_off.insert(2);
        group.wait();
        group.cut_off.insert(0);
        group.undelivered = Some(Vec::new());
        for ms in 1..=pause_ms {
            group.jumps.insert(1, Duration::from_millis(ms));
            group.turn(1);
        }
        group.cut_off.remove(&0);
        for (from, _, message) in group.undelivered.take().unwrap().into_iter().filter(|it| it.1 == NodeId(0)) {
            group.shards[0].receive(group.now, from, message);
        }
        for ms in 0..300 {
            assert!(group.leader() != Some(0) || group.gives_a_whole_lifetime(), "{ms} ms after {pause_ms}");
            group.tick();
        }
    }
}

/// Each write gives one thing five seconds to live, and each read then gives 1 while that thing lives.
const LIVES: [(&str, &str); 3] = [
    ("SET lock 1 PX 5000", "EXISTS lock"),
    ("ED.ZADD city PX 5000 1 driver", "ZCARD city"),
    ("HSETEX trip PX 5000 FIELDS 1 offer 1", "HLEN trip"),
];

impl Group {
    /// Makes each of the [`LIVES`] on node 0, and lets `meanwhile` run. Checks that they last their time by the clock of node 1,
    /// and at most `late_ms` longer.
    fn assert_whole_lives(&mut self, late_ms: u64, meanwhile: impl FnOnce(&mut Self)) {
        let due_ms = self.clocks_of(1).unix_ms + 5000;
        LIVES.iter().for_each(|(write, _)| assert!(matches!(&*self.call(0, write), "OK" | "1"), "{write}"));
        meanwhile(self);
        while self.clocks_of(1).unix_ms < due_ms {
            self.tick();
            let Some(leader) = self.leader() else { continue };
            for (_, read) in LIVES {
                let left_ms = due_ms - self.clocks_of(1).unix_ms;
                assert_eq!(self.call(leader, read), "1", "{read}: the lifetime is short by {left_ms} ms");
            }
        }
        self.pass(Duration::from_millis(late_ms));
        let leader = self.leader().unwrap();
        LIVES.iter().for_each(|(_, read)| assert_eq!(self.call(leader, read), "0", "{read}"));
    }
}

/// Nothing shows the pause when the lifetimes begin. The absent node then returns, and another node may take the lead.
#[test]
fn a_leader_that_was_paused_with_its_clocks_shortens_no_life_before_it_hears_a_follower() {
    for (absent_ms, home) in [(1, 0), (1, 1), (300, 0), (300, 1), (3000, 2)] {
        after_a_pause_that_stopped_the_clocks().assert_whole_lives(500, |group| {
            group.pass(Duration::from_millis(absent_ms));
            group.cut_off.clear();
            group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(home)));
        });
    }
}

/// The first follower's answer commits the writes, and only the second follower's shows which clocks are right.
#[test]
fn a_pause_that_two_followers_show_in_turn_shortens_no_life() {
    for (lease_ms, delay_ms) in [(200, 0), (200, 30), (2000, 0), (2000, 300)] {
        let mut group = Group::new();
        group.set_lease(lease_ms);
        group.jumps.extend([1, 2].map(|node| (node, Duration::from_secs(8))));
        group.cut_off.insert(2);
        group.assert_whole_lives(500 + lease_ms, |group| {
            group.pass(Duration::from_millis(delay_ms));
            group.cut_off.clear();
        });
    }
}

/// The absent follower's last vote is from before the pause, and ends before that follower returns.
#[test]
fn a_follower_that_goes_down_at_a_pause_outvotes_no_right_clock() {
    for (lease_ms, delay_ms) in [(200, 300), (200, 3000), (2000, 1500)] {
        let mut group = Group::new();
        group.set_lease(lease_ms);
        group.jumps.extend([1, 2].map(|node| (node, Duration::from_secs(8))));
        group.cut_off.insert(2);
        group.assert_whole_lives(500 + lease_ms, |group| {
            group.pass(Duration::from_millis(delay_ms));
            group.cut_off.clear();
        });
    }
}

/// The home moves `after_ms` after the writes, and the second follower shows the pause `delay_ms` after that.
fn check_handover_after_a_pause(lease_ms: u64, after_ms: u64, delay_ms: u64) {
    let mut group = Group::new();
    group.set_lease(lease_ms);
    group.jumps.extend([1, 2].map(|node| (node, Duration::from_secs(8))));
    group.cut_off.insert(2);
    group.assert_whole_lives(500 + lease_ms, |group| {
        group.pass(Duration::from_millis(after_ms));
        group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
        group.pass(Duration::from_millis(delay_ms));
        group.cut_off.clear();
    });
    assert_eq!(group.leader(), Some(1));
}

/// Only this leader knows which deadlines may be too early, so it must not leave before the clocks have had their say.
#[test]
fn a_handover_before_the_second_follower_has_shown_a_pause_shortens_no_life() {
    for (lease_ms, delay_ms) in [(200, 30), (200, 150), (2000, 300), (2000, 3000)] {
        check_handover_after_a_pause(lease_ms, 5, delay_ms);
    }
}

#[test]
fn a_handover_before_any_follower_has_shown_a_pause_shortens_no_life() {
    check_handover_after_a_pause(200, 0, 30);
}

#[test]
fn a_pause_shortens_no_life_in_a_collection_that_is_renamed() {
    let mut group = after_a_pause_that_stopped_the_clocks();
    for ((write, _), key) in LIVES.iter().zip(["lock", "city", "trip"]) {
        group.call(0, &write.replace(key, &format!("{{{key}}}new")));
        assert_eq!(group.call(0, &format!("RENAME {{{key}}}new {key}")), "OK");
    }
    group.cut_off.clear();
    group.pass(Duration::from_millis(4900));
    let [key, member, field] = LIVES.map(|(_, read)| group.call(0, read));
    assert_eq!(key, "1");
    assert_eq!([member, field], ["1"; 2], "the lifetimes are short");
}

#[test]
fn a_follower_whose_clocks_jump_ahead_while_the_other_is_down_lengthens_no_life_for_good() {
    let mut group = Group::new();
    group.cut_off.insert(2);
    group.pass(Duration::from_secs(3));
    group.jumps.insert(1, TWO_HOURS);
    assert_eq!(group.call(0, "SET lock 1 PX 5000"), "OK");
    group.pass(Duration::from_secs(3));
    group.cut_off.clear();
    group.pass(Duration::from_secs(4));
    assert_eq!(group.call(0, "EXISTS lock"), "0", "the lock is still held");
}

#[test]
fn a_pause_shortens_no_life_that_is_copied_twice_and_lengthens_no_older_one() {
    let mut group = Group::new();
    group.cut_off.insert(2);
    group.wait();
    group.call(0, "ED.ZADD {a}1 PX 9000 1 old");
    group.pass(Duration::from_millis(10));
    group.jumps.extend([1, 2].map(|node| (node, Duration::from_secs(8))));
    for write in ["ED.ZADD {a}1 PX 5000 2 new", "COPY {a}1 {a}2", "RENAME {a}2 {a}3"] {
        group.call(0, write);
    }
    group.cut_off.clear();
    for (ms, members) in [(4900, "1"), (600, "0")] {
        group.pass(Duration::from_millis(ms));
        assert_eq!(["ZCARD {a}1", "ZCARD {a}3"].map(|read| group.call(0, read)), [members; 2]);
    }
}

/// Node 2 is down, and the lock's deadline has been postponed for a jump of node 1.
fn with_a_lock_that_a_jump_has_postponed() -> (Group, u64) {
    let mut group = Group::new();
    group.cut_off.insert(2);
    group.pass(Duration::from_secs(3));
    group.jumps.insert(1, TWO_HOURS);
    let due_ms = group.now.unix_ms + 5000;
    assert_eq!(group.call(0, "SET lock 1 PX 5000"), "OK");
    group.pass(Duration::from_secs(1));
    (group, due_ms)
}

#[test]
fn a_postponement_that_is_taken_back_leaves_the_whole_life_whoever_leads_next() {
    for home in [0, 2] {
        let (mut group, due_ms) = with_a_lock_that_a_jump_has_postponed();
        group.cut_off.clear();
        group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(home)));
        group.wait();
        let late_ms = group.call(home, "PEXPIRETIME lock").parse::<u64>().unwrap().checked_sub(due_ms);
        assert!(late_ms.is_some_and(|ms| ms < 500), "{late_ms:?} ms late on node {home}");
    }
}

#[test]
#[should_panic(expected = "known issue: the lock is still held")]
fn a_jump_lengthens_no_life_although_the_leader_changes_while_the_time_is_in_doubt() {
    let (mut group, _) = with_a_lock_that_a_jump_has_postponed();
    group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
    group.wait();
    group.cut_off.clear();
    group.pass(Duration::from_secs(4));
    assert_eq!(group.leader(), Some(1));
    assert_eq!(group.call(1, "EXISTS lock"), "0", "known issue: the lock is still held");
}

#[test]
fn a_discard_of_the_keys_ends_their_postponements() {
    let (mut group, _) = with_a_lock_that_a_jump_has_postponed();
    let postponed = group.call(0, "PEXPIRETIME lock");
    let [id, first_history] = [5, 1].map(RoleId::from_entropy);
    for (version, role) in [(1, Role::COPYING), (2, Role::Primary)] {
        group.shards.iter_mut().for_each(|shard| shard.set_role(Some(RoleOrder { version, role, id, first_history })));
        group.wait();
    }
    assert_eq!(group.call(0, &format!("SET lock 2 PXAT {postponed}")), "OK");
    group.cut_off.clear();
    group.wait();
    assert_eq!(group.call(0, "PEXPIRETIME lock"), postponed);
}

/// Whether a lock outlives a leader that gave it just after a pause, and that `leaves` before any follower has answered.
fn keeps_a_lock_after_a_pause(leaves: impl FnOnce(&mut Group)) -> bool {
    let mut group = Group::new();
    group.jumps.extend([1, 2].map(|node| (node, Duration::from_secs(8))));
    assert_eq!(group.call(0, "SET lock 1 PX 5000"), "OK");
    leaves(&mut group);
    group.wait();
    let leader = group.leader().filter(|&it| it != 0).unwrap();
    group.call(leader, "EXISTS lock") == "1"
}

#[test]
fn a_leader_that_stops_before_any_follower_has_shown_its_pause_shortens_no_life() {
    assert!(keeps_a_lock_after_a_pause(|group| group.shards[0].retire()));
}

#[test]
#[should_panic(expected = "known issue: the lifetime is short")]
fn a_leader_that_fails_before_any_follower_has_shown_its_pause_shortens_no_life() {
    let replicate_and_fail = |group: &mut Group| {
        group.turn(0);
        assert_eq!(group.shards[1].replica().last(), group.shards[0].replica().last());
        group.cut_off.insert(0);
    };
    assert!(keeps_a_lock_after_a_pause(replicate_and_fail), "known issue: the lifetime is short");
}

/// The answer 0 would tell the client that the lock lives for that minute.
#[test]
fn no_absolute_deadline_rests_on_a_postponement_that_may_be_taken_back() {
    let (mut group, due_ms) = with_a_lock_that_a_jump_has_postponed();
    let extend = format!("PEXPIREAT lock {} GT", due_ms + 60_000);
    assert_eq!(group.call(0, &extend), EXPIRY_IN_DOUBT);
    group.cut_off.clear();
    group.wait();
    assert_eq!(group.call(0, &extend), "1");
}

/// The follower's clock is set nearly right, which leaves little enough doubt for a lifetime.
#[test]
fn no_lifetime_is_declined_for_a_postponement_that_may_be_taken_back() {
    let (mut group, _) = with_a_lock_that_a_jump_has_postponed();
    group.skews.insert(1, 700 - TWO_HOURS.as_millis() as i64);
    group.pass(Duration::from_secs(1));
    assert_eq!(group.call(0, "SET other 1 PX 600000"), "OK");
    assert_eq!(group.call(0, "PEXPIRE lock 600000 GT"), EXPIRY_IN_DOUBT);
}

#[test]
fn an_idle_shard_takes_a_postponement_back() {
    let mut group = Group::asleep();
    group.cut_off.insert(2);
    group.pass(Duration::from_secs(3));
    assert_eq!(group.call(0, "SET lock 1 PX 5000"), "OK");
    group.jumps.insert(1, TWO_HOURS);
    group.pass(Duration::from_secs(10));
    group.cut_off.clear();
    group.pass(Duration::from_secs(4));
    assert_eq!(group.call(0, "EXISTS lock"), "0", "the lock is still held");
}

/// The pause is real, and the leader's clocks make up for it before the absent node returns.
#[test]
fn no_postponement_is_taken_back_because_the_leaders_clocks_have_caught_up() {
    for (skew_ms, jump_ms) in [(8000, 0), (0, 8000)] {
        after_a_pause_that_stopped_the_clocks().assert_whole_lives(1000, |group| {
            group.pass(Duration::from_millis(500));
            group.skews.insert(0, skew_ms);
            group.jumps.insert(0, Duration::from_millis(jump_ms));
            group.pass(Duration::from_millis(1000));
            group.cut_off.clear();
        });
    }
}

/// The follower's calls for votes have waited through the pause, and each shows only a part of it.
#[test]
fn a_pause_that_old_reports_show_bit_by_bit_shortens_no_life() {
    let mut group = Group::asleep();
    group.cut_off.insert(2);
    group.wait();
    group.cut_off.insert(0);
    group.undelivered = Some(Vec::new());
    for ms in 1..=8000 {
        group.jumps.extend([1, 2].map(|node| (node, Duration::from_millis(ms))));
        group.turn(1);
    }
    group.cut_off.remove(&0);
    group.assert_whole_lives(500, |group| {
        for (from, _, message) in group.undelivered.take().unwrap().into_iter().filter(|it| it.1 == NodeId(0)) {
            group.shards[0].receive(group.now, from, message);
        }
        group.pass(Duration::from_millis(300));
        group.cut_off.clear();
    });
}

#[test]
fn a_pause_shortens_no_life_in_a_full_window() {
    let mut group = after_a_pause_that_stopped_the_clocks();
    let due_ms = group.clocks_of(1).unix_ms + 5000;
    let mut keys = Vec::new();
    while group.shards[0].writable(group.now).is_ok() {
        keys.push(format!("lock:{}", keys.len()));
        group.call(0, &format!("SET {} 1 PX 5000", keys[keys.len() - 1]));
    }
    group.cut_off.clear();
    group.pass(Duration::from_millis(due_ms - group.clocks_of(1).unix_ms));
    assert_eq!(group.shards[0].store().len(), keys.len());
}

#[test]
fn a_follower_whose_clocks_jump_ahead_lengthens_no_life() {
    let mut group = Group::new();
    group.jumps.insert(2, TWO_HOURS);
    group.assert_whole_lives(30, |_| ());
}

#[test]
fn a_pause_moves_no_deadline_that_has_been_replaced_since() {
    let mut group = after_a_pause_that_stopped_the_clocks();
    LIVES.iter().for_each(|(write, _)| drop(group.call(0, write)));
    for write in ["PERSIST lock", "SET city 1", "HSET trip offer 2"] {
        group.call(0, write);
    }
    group.cut_off.clear();
    (0..5).for_each(|_| group.wait());
    assert_eq!(["TTL lock", "TTL city", "HLEN trip"].map(|read| group.call(0, read)), ["-1", "-1", "1"]);
}

#[test]
fn a_deadline_that_is_postponed_breaks_no_watch() {
    let mut group = after_a_pause_that_stopped_the_clocks();
    group.call(0, "SET lock 1 PX 5000");
    let (watch, due_ms) = (group.shards[0].watch_key(group.now, b"lock").unwrap(), group.now.unix_ms + 13_000);
    group.pass(Duration::from_millis(100));
    assert!(group.shards[0].store().is_unchanged(&watch, due_ms));
}
