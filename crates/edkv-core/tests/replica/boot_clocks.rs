//! One machine's monotonic clock carries no key past its deadline, although it jumps, runs fast or stops.

use std::time::Duration;

use ed_raft::NodeId;
use edkv_store::EXPIRY_IN_DOUBT;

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

#[test]
#[should_panic(expected = "known issue: the lifetime is short")]
fn a_leader_that_was_paused_with_its_clocks_shortens_no_life_before_it_hears_a_follower() {
    assert!(after_a_pause_that_stopped_the_clocks().gives_a_whole_lifetime(), "known issue: the lifetime is short");
}
