//! Keys expire by the majority's wall clock.

use std::time::Duration;

use ed_raft::{HistoryId, NodeId, Refusal};
use edkv_core::replica::WallTime;
use edkv_log::Batch;
use edkv_store::EXPIRY_IN_DOUBT;
use edkv_wire::resp::Writer;

use crate::group::{Group, first_log, log_with};

const TWO_HOURS: i64 = 7_200_000;
/// Twice the width of the bounds on a clock: a heartbeat, and a quarter of the lease.
const SLACK_MS: u64 = 160;

impl Group {
    /// The reply of `node` to a command whose arguments are separated by spaces.
    pub(crate) fn call(&mut self, node: u32, line: &str) -> String {
        let args: Vec<&[u8]> = line.split(' ').map(str::as_bytes).collect();
        let (spec, now, mut out) = (edkv_store::lookup(args[0]).unwrap(), self.clocks_of(node), Writer::default());
        self.shards[node as usize].catch_up();
        self.shards[node as usize].execute(now, &mut out, |keys, out| keys.run(spec, &args, out)).unwrap();
        String::from_utf8_lossy(&out.as_bytes()[1..]).trim_end().to_owned()
    }

    /// How many keys `node` has kept, while it refuses to say whether `key` has expired.
    pub(crate) fn kept_in_doubt(&mut self, node: u32) -> usize {
        assert_eq!(self.call(node, "EXISTS key"), EXPIRY_IN_DOUBT);
        self.shards[node as usize].store().len()
    }

    pub(crate) fn pass(&mut self, time: Duration) {
        (0..time.as_millis()).for_each(|_| self.tick());
    }

    pub(crate) fn set_lease(&mut self, ms: u64) {
        let config = ed_raft::Config { lease: Duration::from_millis(ms), ..self.shards[0].replica().config().clone() };
        self.shards.iter_mut().for_each(|shard| shard.configure(config.clone()));
        self.pass(Duration::from_millis(200));
    }

    /// Ticks until node 1 or 2 serves, and no further.
    pub(crate) fn fail_over(&mut self) -> u32 {
        self.cut_off.insert(0);
        loop {
            self.tick();
            if let Some(node) = [1, 2].into_iter().find(|&node| self.shards[node as usize].serving(self.now).is_ok()) {
                return node;
            }
        }
    }

    pub(crate) fn assert_expiry_is_late_by_at_most(&mut self, leader: u32, slack_ms: u64) {
        let at = self.now.unix_ms + 500;
        assert_eq!(self.call(leader, "SET relative 1 PX 500"), "OK");
        assert_eq!(self.call(leader, &format!("SET absolute 1 PXAT {at}")), "OK");
        self.pass(Duration::from_millis(500));
        assert_eq!(self.call(leader, "EXISTS relative absolute"), "2");
        let before = self.shards[leader as usize].store().len();
        self.pass(Duration::from_millis(1 + slack_ms));
        assert_eq!(self.shards[leader as usize].store().len(), before - 2);
    }
}

#[test]
fn with_right_clocks_a_key_expires_in_its_very_millisecond_though_a_follower_is_down() {
    let mut group = Group::new();
    group.assert_expiry_is_late_by_at_most(0, 0);
    let leader = group.fail_over();
    group.assert_expiry_is_late_by_at_most(leader, 0);
}

#[test]
fn one_clock_that_jumps_either_way_moves_no_deadline() {
    for (node, skew) in [(0, TWO_HOURS), (0, -TWO_HOURS), (1, TWO_HOURS), (1, -TWO_HOURS)] {
        let mut group = Group::new();
        group.call(0, "SET before 1 EX 3600");
        group.skews.insert(node, skew);
        group.call(0, "SET at-once 1 EX 3600");
        assert_eq!(group.call(0, "TTL before"), "3600");
        group.wait();
        group.assert_expiry_is_late_by_at_most(0, SLACK_MS);
        for node in 0..3 {
            let time = group.shards[node as usize].shard_time(group.clocks_of(node)).unwrap();
            assert!(time.abs_diff(group.now.unix_ms) <= SLACK_MS);
        }
        group.skews.clear();
        assert_eq!([group.call(0, "TTL before"), group.call(0, "TTL at-once")], ["3597", "3597"]);
    }
}

#[test]
fn a_wrong_clock_and_a_dead_leader_expire_nothing_early_and_nothing_late_once_that_node_is_back() {
    for (node, skew) in [(1, TWO_HOURS), (1, -TWO_HOURS), (2, TWO_HOURS), (2, -TWO_HOURS)] {
        let mut group = Group::new();
        group.skews.insert(node, skew);
        group.call(0, "SET before 1 EX 3600");
        group.pass(Duration::from_millis(100));
        let leader = group.fail_over();
        let time = group.shards[leader as usize].wall_time(group.clocks_of(leader));
        assert!((time.earliest_ms..=time.latest_ms).contains(&group.now.unix_ms));
        assert!(time.latest_ms - time.earliest_ms <= skew.unsigned_abs() + SLACK_MS);
        assert_eq!(group.call(leader, "EXISTS before"), "1");

        group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(leader)));
        group.cut_off.clear();
        group.pass(Duration::from_millis(100));
        assert_eq!(group.call(leader, "TTL before"), "3600");
        group.assert_expiry_is_late_by_at_most(leader, SLACK_MS);
    }
}

/// The last report of the first clock is still wrong, and still has its vote.
#[test]
fn a_clock_that_goes_wrong_just_as_another_is_corrected_moves_no_deadline() {
    for (first, second) in [(1, 0), (2, 0), (1, 2), (2, 1), (0, 1)] {
        for (skew, is_cut_off) in [(TWO_HOURS, false), (-TWO_HOURS, false), (TWO_HOURS, true), (-TWO_HOURS, true)] {
            let mut group = Group::new();
            group.call(0, "SET before 1 EX 3600");
            group.skews.insert(first, skew);
            group.pass(Duration::from_millis(300));
            group.cut_off.extend(Some(first).filter(|&node| is_cut_off && node != 0));
            group.skews = [(second, skew)].into();
            for ms in 0..300 {
                let time = group.shards[0].wall_time(group.clocks_of(0));
                let case = format!("node {first}, then {second}, skew {skew}, cut off: {is_cut_off}, after {ms} ms");
                assert!((time.earliest_ms..=time.latest_ms).contains(&group.now.unix_ms), "{case}");
                assert!(is_cut_off || time.latest_ms - time.earliest_ms <= SLACK_MS, "{case}");
                group.tick();
            }
            assert_eq!(group.call(0, "EXISTS before"), "1");
        }
    }
}

/// Node 1 leads, and has no earlier report of node 2 to compare its first one with. Among five, its own clock is wrong too.
#[test]
fn a_wrong_clock_that_is_first_heard_just_as_another_is_corrected_moves_no_deadline() {
    for (voters, skew) in [(3, TWO_HOURS), (3, -TWO_HOURS), (5, TWO_HOURS), (5, -TWO_HOURS)] {
        let mut group = Group::new();
        group.start(4, None);
        while group.voters().len() < voters as usize {
            group.set_target(&Vec::from_iter(0..voters), &[]);
        }
        group.cut_off.insert(2);
        group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
        (0..2).for_each(|_| group.wait());
        group.call(1, "SET before 1 EX 3600");
        group.skews = [(0, skew), (1, if voters == 5 { skew } else { 0 })].into();
        group.pass(Duration::from_millis(300));
        group.cut_off = [0].into();
        group.skews.extend([(0, 0), (2, skew)]);
        for ms in 0..300 {
            let time = group.shards[1].wall_time(group.clocks_of(1));
            let case = format!("{voters} voters, skew {skew}, after {ms} ms");
            assert!((time.earliest_ms..=time.latest_ms).contains(&group.now.unix_ms), "{case}");
            group.tick();
        }
        assert_eq!(group.call(1, "EXISTS before"), "1");
    }
}

/// The voter's clock has no vote at first. The leader must wait for that too.
#[test]
fn a_new_leader_with_a_wrong_clock_sets_no_late_deadline_when_it_first_hears_a_voter() {
    for delay in 0..50 {
        let mut group = Group::new();
        group.skews.insert(1, TWO_HOURS);
        group.wait();
        group.cut_off.insert(2);
        group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
        while group.shards[1].replica().leading().is_none() {
            group.tick();
        }
        group.pass(Duration::from_millis(delay));
        group.cut_off.clear();
        while group.serving() != [1] {
            group.tick();
        }
        let time = group.shards[1].wall_time(group.clocks_of(1));
        assert!(time.latest_ms - time.earliest_ms <= SLACK_MS, "after {delay} ms: {time:?}");
    }
}

/// A leader that waits for clocks takes no calls, so only its heartbeats bring reports.
#[test]
fn a_new_leader_with_slow_heartbeats_sets_no_late_deadline_beside_a_wrong_clock() {
    let mut group = Group::new();
    let config =
        ed_raft::Config { lease: Duration::from_secs(10), heartbeat: Duration::from_secs(2), ..Default::default() };
    group.shards.iter_mut().for_each(|shard| shard.configure(config.clone()));
    group.skews.insert(1, TWO_HOURS);
    group.pass(Duration::from_secs(30));
    group.cut_off.insert(2);
    group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
    while group.shards[1].replica().leading().is_none() {
        group.tick();
    }
    group.pass(Duration::from_millis(20));
    group.cut_off.clear();
    while group.serving() != [1] {
        group.tick();
    }
    let time = group.shards[1].wall_time(group.clocks_of(1));
    assert!(time.latest_ms - time.earliest_ms < 10_000, "{time:?}");
}

/// Only one clock is wrong at a time: that of node 2 is corrected while the node is away.
#[test]
fn a_clock_that_is_no_longer_heard_shortens_no_life() {
    for (lease, silence) in [(200, 250), (30_000, 1100)] {
        for (node, skew) in [(0, TWO_HOURS), (0, -TWO_HOURS), (1, TWO_HOURS), (1, -TWO_HOURS)] {
            let mut group = Group::new();
            group.set_lease(lease);
            group.call(0, "SET before 1 EX 3600");
            group.skews.insert(2, skew);
            group.pass(Duration::from_millis(100));
            group.cut_off.insert(2);
            group.skews.clear();
            group.pass(Duration::from_millis(silence));

            group.skews.insert(node, skew);
            group.pass(Duration::from_millis(100));
            group.call(0, "SET during 1 EX 3600");
            group.skews.clear();
            group.cut_off.clear();
            group.wait();
            assert_eq!(group.call(0, "EXISTS before during"), "2", "lease {lease}, node {node}, skew {skew}");
        }
    }
}

#[test]
fn a_leader_that_hears_nobody_under_a_long_lease_shortens_no_life() {
    for skew in [TWO_HOURS, -TWO_HOURS] {
        let mut group = Group::new();
        group.set_lease(30_000);
        group.skews.insert(2, skew);
        group.pass(Duration::from_millis(100));
        group.cut_off.insert(0);
        group.skews.clear();
        group.wait();
        group.skews.insert(0, skew);
        let time = group.shards[0].wall_time(group.clocks_of(0));
        assert!((time.earliest_ms..=time.latest_ms).contains(&group.now.unix_ms));
    }
}

/// Only one clock is wrong at a time. But the only other clock that the leader knows was wrong when it was last heard.
#[test]
fn a_leader_that_hears_nobody_and_never_heard_one_voter_expires_nothing_early() {
    let mut group = Group::new();
    group.cut_off.insert(2);
    group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
    (0..2).for_each(|_| group.wait());
    group.set_lease(30_000);
    assert_eq!(group.call(1, "SET before 1 EX 3600"), "OK");
    group.skews.insert(0, TWO_HOURS);
    group.pass(Duration::from_millis(100));
    group.cut_off.insert(0);
    group.skews.clear();
    group.wait();
    assert_eq!(group.call(1, "EXISTS before"), "1");
    group.skews.insert(1, TWO_HOURS);
    assert_eq!(group.call(1, "EXISTS before"), "1");
}

#[test]
fn a_leader_that_wakes_under_a_long_lease_shortens_no_life() {
    for skew in [TWO_HOURS, -TWO_HOURS] {
        let mut group = Group::new();
        group.set_lease(30_000);
        group.skews.insert(2, skew);
        group.pass(Duration::from_millis(100));
        group.skews.clear();
        // The leader is paused, and a command is the first thing that it runs.
        group.now.time = group.now.time + Duration::from_secs(10);
        group.now.unix_ms += 10_000;
        group.skews.insert(0, skew);
        assert_eq!(group.shards[0].serving(group.now), Err(Refusal::Settling), "the pause may be a jump");
        for _ in 0..100 {
            let time = group.shards[0].wall_time(group.clocks_of(0));
            assert!((time.earliest_ms..=time.latest_ms).contains(&group.now.unix_ms), "skew {skew}");
            group.tick();
            assert!(group.shards[0].is_serving(group.now));
        }
    }
}

#[test]
fn a_report_that_waited_out_a_pause_under_a_long_lease_shortens_no_life() {
    for skew in [TWO_HOURS, -TWO_HOURS] {
        let mut group = Group::new();
        group.set_lease(30_000);
        group.skews.insert(2, skew);
        let (_, probe) = group.delayed_probes().into_iter().find(|(to, _)| *to == NodeId(2)).unwrap();
        let now = group.clocks_of(2);
        group.shards[2].receive(now, NodeId(0), probe);
        let (_, answer) = group.shards[2].send_lease_probes(now).pop().unwrap();
        group.skews.clear();
        group.now.time = group.now.time + Duration::from_secs(10);
        group.now.unix_ms += 10_000;
        group.skews.insert(0, skew);
        let now = group.clocks_of(0);
        group.shards[0].receive(now, NodeId(2), answer);
        assert!(group.shards[0].is_serving(now));
        let time = group.shards[0].wall_time(now);
        assert!((time.earliest_ms..=time.latest_ms).contains(&group.now.unix_ms), "skew {skew}");
    }
}

#[test]
fn no_node_gives_an_early_time_while_the_leader_cannot_tell_which_clock_is_wrong() {
    for (node, skew) in [(0, TWO_HOURS), (0, -TWO_HOURS), (1, TWO_HOURS), (1, -TWO_HOURS)] {
        let mut group = Group::new();
        group.cut_off.insert(2);
        group.wait();
        group.skews.insert(node, skew);
        group.wait();
        for asked in [0, 1] {
            let time = group.shards[asked as usize].shard_time(group.clocks_of(asked)).unwrap();
            assert!(time >= group.now.unix_ms, "node {asked} is early when node {node} is off by {skew}");
        }
    }
}

#[test]
fn a_leader_that_knows_only_two_clocks_which_differ_expires_nothing_early() {
    for (node, skew) in [(1, TWO_HOURS), (1, -TWO_HOURS), (2, TWO_HOURS), (2, -TWO_HOURS)] {
        let mut group = Group::new();
        group.call(0, "SET before 1 EX 3600");
        group.wait();
        // While node 1 follows node 2, it forgets the clock of node 0.
        for home in [2, 1] {
            group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(home)));
            group.wait();
            group.cut_off.insert(0);
        }
        group.skews.insert(node, skew);
        group.wait();
        let time = group.shards[1].wall_time(group.clocks_of(1));
        assert!((time.earliest_ms..=time.latest_ms).contains(&group.now.unix_ms));
        assert!(time.latest_ms - time.earliest_ms <= SLACK_MS);
        group.call(1, "MSET during 1 doomed 1");
        group.call(1, "EXPIRE during 3600");
        group.call(1, "EXPIRE doomed 0");
        assert_eq!(group.call(1, "EXISTS before during doomed"), "2");

        group.skews.clear();
        group.wait();
        assert_eq!(group.call(1, "EXISTS before during"), "2");
    }
}

#[test]
fn drift_since_a_follower_was_last_heard_expires_nothing_early() {
    // A monotonic clock that gains on the wall clocks carries a silent follower's clock ahead, and one that loses, behind.
    for (drift, skew) in [(-1, TWO_HOURS), (1, -TWO_HOURS)] {
        let mut group = Group::new();
        group.cut_off.insert(2);
        group.skews.insert(0, skew);
        for _ in 0..500 {
            group.pass(Duration::from_millis(20));
            group.now.unix_ms = group.now.unix_ms.saturating_add_signed(drift);
        }
        let time = group.shards[0].wall_time(group.clocks_of(0));
        assert!((time.earliest_ms..=time.latest_ms).contains(&group.now.unix_ms), "{time:?} at {:?}", group.now);
    }
}

#[test]
#[should_panic(expected = "known issue: the step erases the key")]
fn a_small_step_of_every_clock_expires_nothing_early() {
    let mut group = Group::new();
    group.call(0, "SET key 1 EX 6");
    group.skews.extend([0, 1, 2].map(|node| (node, 8000)));
    group.pass(Duration::from_millis(5500));
    assert_eq!(group.shards[0].store().len(), 1, "known issue: the step erases the key");
}

#[test]
fn a_small_step_forward_is_believed_once_every_voter_has_made_it() {
    for order in [[0, 1, 2], [1, 2, 0], [2, 0, 1]] {
        let mut group = Group::new();
        group.call(0, "SET key 1 EX 6");
        for node in order {
            assert_eq!(group.shards[0].store().len(), 1, "{order:?}, before node {node}");
            group.skews.insert(node, 8000);
            group.pass(Duration::from_millis(500));
        }
        assert!(group.shards[0].store().is_empty());

        // The steps are confirmed for good, so they no longer need every voter.
        let leader = group.fail_over();
        group.call(leader, "SET later 1 PX 500");
        group.wait();
        assert!(group.shards[leader as usize].store().is_empty());
    }
}

#[test]
fn a_step_forward_is_not_believed_by_the_next_leader_or_while_a_voter_is_down() {
    for is_before_the_failover in [true, false] {
        let mut group = Group::new();
        group.call(0, "SET key 1 EX 3600");
        group.call(0, "SET brief 1 EX 6");
        group.skews.extend([(1, TWO_HOURS), (2, TWO_HOURS)].into_iter().filter(|_| is_before_the_failover));
        group.wait();
        let leader = group.fail_over();
        group.skews.extend([(1, TWO_HOURS), (2, TWO_HOURS)]);
        group.wait();
        assert_eq!(group.kept_in_doubt(leader), 2);
        (0..2).for_each(|_| group.wait());
        assert_eq!((group.kept_in_doubt(leader), &*group.call(leader, "EXISTS brief")), (1, "0"));
    }
}

/// Only one node starts with a clock that is ahead. Its new process has seen no step.
#[test]
fn one_restart_confirms_no_step() {
    for stepped in [0, 1] {
        let mut group = Group::new();
        group.call(0, "SET key 1 EX 3600");
        group.call(0, "SET brief 1 EX 6");
        group.skews.extend([(stepped, TWO_HOURS), (2, TWO_HOURS)]);
        group.wait();
        group.start(2, None);
        group.wait();
        assert_eq!(group.kept_in_doubt(0), 2);
        (0..2).for_each(|_| group.wait());
        assert_eq!((group.kept_in_doubt(0), &*group.call(0, "EXISTS brief")), (1, "0"));
    }
}

/// A move makes a new replica, in a process that has seen the step.
#[test]
fn new_replicas_on_running_nodes_confirm_no_step() {
    let mut group = Group::asleep();
    group.call(0, "SET key 1 EX 3600");
    group.skews.extend([(1, TWO_HOURS), (2, TWO_HOURS)]);
    group.wait();
    for node in [1, 2] {
        group.start(node as u32, None);
        group.shards[node].share_leases(group.leases[node].0.clone());
        (0..2).for_each(|_| group.wait());
        assert!(group.shards[node].replica().status().is_verified());
    }
    assert_eq!(group.kept_in_doubt(0), 1);
}

/// A longer lease gives the silent clocks their votes back, and the leader then waits for them to report again.
#[test]
fn a_time_that_rests_on_silent_clocks_does_not_outlast_its_allowance_for_drift() {
    let mut group = Group::new();
    for (cut_off, ms) in [(&[2][..], 500), (&[1], 90), (&[1, 2], 220)] {
        group.cut_off = cut_off.iter().copied().collect();
        group.pass(Duration::from_millis(ms));
    }
    group.shards[0].configure(ed_raft::Config { lease: Duration::from_secs(2), ..Default::default() });
    for drift in 1..40 {
        group.skews.extend([0, 1, 2].map(|node| (node, drift)));
        group.pass(Duration::from_millis(17));
        let now = group.clocks_of(0);
        assert!(group.shards[0].replica().leading().is_some());
        assert_eq!(group.shards[0].wall_time(now).earliest_ms, now.unix_ms);
    }
}

/// The leader's doubt has grown to the follower's whole error. Its first report after its own step must not end that doubt.
#[test]
fn a_leader_s_step_does_not_confirm_a_follower_s_while_a_voter_is_down() {
    for delay in [0, 7] {
        let mut group = Group::new();
        group.cut_off.insert(1);
        group.skews.insert(2, 2000);
        group.pass(Duration::from_millis(35_000 + delay));
        group.call(0, &format!("SET key 1 PXAT {}", group.now.unix_ms + 1500));
        group.skews.insert(0, TWO_HOURS);
        group.pass(Duration::from_millis(500));
        assert_eq!(group.call(0, "EXISTS key"), EXPIRY_IN_DOUBT);
        assert_eq!(group.shards[0].store().len(), 1);
    }
}

/// The only voter that could confirm the step is down, and the other one's clock has been right all along.
#[test]
fn a_clock_that_is_corrected_forward_delays_no_expiry() {
    let mut group = Group::before_the_first_tick(0);
    group.skews.insert(1, -TWO_HOURS);
    group.wait();
    group.cut_off.insert(2);
    group.skews.clear();
    group.wait();
    group.assert_expiry_is_late_by_at_most(0, 0);
}

#[test]
fn a_wrong_clock_hardly_lengthens_a_life_that_begins_after_the_leader_has_died() {
    for (node, skew) in [(1, TWO_HOURS), (1, -TWO_HOURS), (2, TWO_HOURS), (2, -TWO_HOURS)] {
        let mut group = Group::new();
        group.skews.insert(node, skew);
        group.wait();
        let leader = group.fail_over();
        group.assert_expiry_is_late_by_at_most(leader, 4 * SLACK_MS);
    }
}

#[test]
fn members_expire_by_the_majority_when_the_leader_s_clock_jumps() {
    for skew in [TWO_HOURS, -TWO_HOURS] {
        let mut group = Group::new();
        assert_eq!(group.call(0, "ZADD city 1 parked"), "1");
        assert_eq!(group.call(0, "ED.ZADD city PX 500 2 moving"), "1");
        group.skews.insert(0, skew);
        group.pass(Duration::from_millis(500));
        assert_eq!(group.call(0, "ZCARD city"), "2");
        let follower_has_it = |group: &Group| {
            let mut chunk = Vec::new();
            group.shards[1].store().snapshot().next_chunk(&mut chunk);
            chunk.windows(6).any(|name| name == b"moving")
        };
        assert!(follower_has_it(&group));
        group.pass(Duration::from_millis(2 * SLACK_MS));
        assert!(!follower_has_it(&group), "the leader logs the expiry unasked");
        assert_eq!(group.call(0, "ZCARD city"), "1");
    }
}

#[test]
fn a_count_waits_for_a_mass_expiry_and_puts_do_not() {
    let mut group = Group::new();
    group.call(0, "ZADD city 1 parked");
    let members: String = (0..5000).map(|member| format!(" 2 {member}")).collect();
    group.call(0, &format!("ED.ZADD city PX 100{members}"));
    group.pass(Duration::from_millis(100));
    let (zcard, mut refusals) = (edkv_store::lookup(b"zcard").unwrap(), 0);
    loop {
        group.tick();
        let (now, mut out) = (group.now, Writer::default());
        if group.shards[0].execute(now, &mut out, |keys, out| keys.run(zcard, &[b"", b"city"], out)).is_ok() {
            break assert_eq!(out.as_bytes(), b":1\r\n");
        }
        refusals += 1;
        assert!(refusals < 100);
        assert_eq!(group.call(0, &format!("ZADD city {refusals} parked")), "0");
    }
    assert!(refusals > 0);
}

/// The wall time of node 0 at a clock reading that is `ms` from now, if its monotonic clock is a twentieth slow.
fn assert_exact_after(group: &Group, ms: i64) {
    let time = ed_raft::Time(group.now.time.0.saturating_add_signed(ms * 1_000_000));
    let now = edkv_core::replica::Now { time, unix_ms: group.now.unix_ms.saturating_add_signed(ms + ms / 20) };
    assert!(group.shards[0].is_serving(now));
    let wall_time = group.shards[0].wall_time(now);
    assert_eq!((wall_time.earliest_ms, wall_time.latest_ms), (now.unix_ms, now.unix_ms));
}

#[test]
fn right_clocks_agree_for_a_thread_that_read_them_long_ago() {
    let mut group = Group::new();
    group.pass(Duration::from_secs(3));
    assert_exact_after(&group, -2000);
}

#[test]
fn right_clocks_agree_while_a_longer_lease_than_the_configured_one_runs_out() {
    let mut group = Group::new();
    group.set_lease(3000);
    // The followers' answers to the shorter lease would replace their longer grants.
    group.cut_off.insert(0);
    group.set_lease(200);
    for drift in 1..=100 {
        group.skews.extend([0, 1, 2].map(|node| (node, drift)));
        group.pass(Duration::from_millis(20));
        let now = group.clocks_of(0);
        assert!(group.shards[0].is_serving(now));
        assert_eq!(group.shards[0].wall_time(now), WallTime { earliest_ms: now.unix_ms, latest_ms: now.unix_ms });
    }
}

impl Group {
    /// Messages of node 0 that the network has delayed.
    fn delayed_probes(&mut self) -> Vec<(NodeId, edkv_core::replica::PeerMessage)> {
        self.now.time = self.now.time + Duration::from_millis(100);
        self.now.unix_ms += 100;
        let probes = self.shards[0].send_lease_probes(self.now);
        assert!(!probes.is_empty());
        probes
    }
}

#[test]
fn old_messages_do_not_stop_a_leader_from_measuring_clocks() {
    let mut group = Group::new();
    group.call(0, "SET key 1 EX 3600");
    let old = group.delayed_probes();
    group.wait();
    group.skews.extend([(1, TWO_HOURS), (2, TWO_HOURS)]);
    for _ in 0..100 {
        group.now.time = group.now.time + Duration::from_millis(1);
        group.turn(0);
        for (to, message) in old.clone() {
            let now = group.clocks_of(to.0);
            group.shards[to.0 as usize].receive(now, NodeId(0), message);
        }
        (1..3).for_each(|node| group.turn(node));
    }
    assert!(group.shards[0].wall_time(group.now).latest_ms > group.now.unix_ms + 3_600_000);
}

/// Such a report may echo the clock of an earlier process, which would give false bounds.
#[test]
fn a_report_of_an_earlier_term_is_ignored() {
    let mut group = Group::new();
    let old = group.delayed_probes();
    let leader = group.fail_over();
    group.pass(Duration::from_millis(50));
    let (_, message) = old.into_iter().find(|(to, _)| to.0 == leader).unwrap();
    let (now, shard) = (group.now, &mut group.shards[leader as usize]);
    shard.receive(now, NodeId(0), message);
    assert!(shard.shortages(now).all(|(from, _, age)| from != NodeId(0) || !age.is_zero()));
}

#[test]
fn a_majority_of_wrong_clocks_expires_nothing_early() {
    let mut group = Group::new();
    group.call(0, "SET key 1 EX 3600");
    group.skews.extend([(1, TWO_HOURS), (2, TWO_HOURS)]);
    group.wait();
    group.skews.clear();
    group.wait();
    assert_eq!(group.call(0, "EXISTS key"), "1", "the wrong clocks erase the key");
}

#[test]
fn a_wrong_clock_delays_no_expiry_while_a_replica_is_down() {
    let mut group = Group::new();
    group.call(0, "SET key 1 EX 3");
    group.cut_off.insert(2);
    group.skews.insert(1, -TWO_HOURS);
    group.pass(Duration::from_secs(4));
    assert_eq!(group.call(0, "EXISTS key"), "0", "the key outlives its deadline");
}

/// Node 2 is only further away, so its first report comes after the new leader could have begun to serve. A wrong clock
/// on the old leader also seems to jump then, since a leader reports the majority's time.
#[test]
fn a_new_leader_beside_a_wrong_clock_waits_for_a_late_voter_before_it_sets_a_deadline() {
    for wrong in [0, 1] {
        let mut group = Group::new();
        group.skews.insert(wrong, TWO_HOURS);
        group.wait();
        group.cut_off.insert(2);
        group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
        group.undelivered = Some(Vec::new());
        let (mut delayed, mut claims) = (Vec::new(), 0);
        for ms in 0..20_000 {
            let sent = group.undelivered.replace(Vec::new()).unwrap();
            delayed.extend(sent.into_iter().map(|message| (ms + 10, message)));
            for (_, (from, to, message)) in delayed.extract_if(.., |(due, _)| *due <= ms) {
                let now = group.clocks_of(to.0);
                group.shards[to.0 as usize].receive(now, from, message);
            }
            group.tick();
            if group.serving() == [1] {
                group.call(1, &format!("SET claim:{ms} 1 PX 400"));
                claims += 1;
            }
            if claims == 100 {
                break;
            }
        }
        assert_eq!(claims, 100);
        group.cut_off.clear();
        group.pass(Duration::from_secs(2));
        assert_eq!(group.shards[1].count(group.now), Ok(0), "node {wrong}'s clock is wrong");
    }
}

/// Node 1 leads under a long lease, and has never heard node 2.
fn with_one_voter_never_heard() -> Group {
    let mut group = Group::new();
    group.cut_off.insert(2);
    group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
    (0..2).for_each(|_| group.wait());
    group.set_lease(30_000);
    group
}

/// Only one clock is wrong at a time, and each is behind.
#[test]
fn a_leader_that_hears_nobody_and_never_heard_one_voter_sets_no_early_deadline() {
    let mut group = with_one_voter_never_heard();
    group.skews.insert(0, -TWO_HOURS);
    group.pass(Duration::from_millis(100));
    group.cut_off.insert(0);
    group.skews.clear();
    group.wait();
    group.skews.insert(1, -TWO_HOURS);
    assert_eq!(group.call(1, "SET during 1 EX 3600"), "OK");
    group.skews.clear();
    group.cut_off.clear();
    group.wait();
    assert_eq!(group.call(1, "EXISTS during"), "1");
}

impl Group {
    /// Corrects the clock of `first` as it falls silent, and lets `second` be heard with the same error.
    fn assert_no_early_time_as_clocks_take_turns(&mut self, leader: u32, first: u32, second: u32, skew: i64) {
        assert_eq!(self.call(leader, "SET before 1 EX 3600"), "OK");
        self.skews.insert(first, skew);
        self.pass(Duration::from_millis(300));
        self.cut_off = [first].into();
        self.skews.remove(&first);
        self.skews.insert(second, skew);
        for ms in 0..300 {
            self.tick();
            let time = self.shards[leader as usize].wall_time(self.clocks_of(leader));
            assert!((time.earliest_ms..=time.latest_ms).contains(&self.now.unix_ms), "skew {skew}, after {ms} ms");
        }
        self.cut_off.clear();
        self.wait();
        assert_eq!(self.call(leader, "EXISTS before"), "1");
        self.assert_expiry_is_late_by_at_most(leader, SLACK_MS);
    }
}

/// The allowance for drift since the last report is larger than the step.
#[test]
fn a_clock_that_was_set_during_a_long_silence_does_not_pair_with_one_that_was_just_corrected() {
    for skew in [1000, -1000] {
        let mut group = Group::new();
        group.cut_off.insert(2);
        group.pass(Duration::from_secs(20));
        group.assert_no_early_time_as_clocks_take_turns(0, 1, 2, skew);
    }
}

/// Only two clocks are wrong at a time, and the leader's is one of them.
#[test]
fn a_clock_that_was_set_during_a_long_silence_makes_no_majority_of_five() {
    for skew in [1000, -1000] {
        let mut group = Group::new();
        group.start(4, None);
        group.set_target(&[0, 1, 2, 3, 4], &[]);
        group.wait();
        assert_eq!(group.voters().len(), 5);
        group.cut_off.insert(2);
        group.skews.insert(0, skew);
        group.pass(Duration::from_secs(20));
        group.assert_no_early_time_as_clocks_take_turns(0, 1, 2, skew);
    }
}

#[test]
fn clocks_that_boot_wrong_one_after_the_other_expire_nothing_early() {
    let mut group = Group::new();
    group.call(0, "SET key 1 EX 3600");
    for node in [1, 2] {
        group.skews.insert(node, TWO_HOURS);
        group.start(node, None);
        group.wait();
    }
    assert_eq!(group.kept_in_doubt(0), 1);
}

/// The group is in just the state that it would have after a power cut of two hours, with one clock that is behind.
#[test]
#[should_panic(expected = "known issue: the wrong clocks erase the key")]
fn clocks_that_boot_wrong_together_expire_nothing_early() {
    let mut group = Group { stored: Some(Batch::new()), ..Group::before_the_first_tick(0) };
    group.wait();
    group.call(0, "SET key 1 EX 3600");
    group.wait();
    group.skews.extend([(1, TWO_HOURS), (2, TWO_HOURS)]);
    let disk = log_with(HistoryId(0), &[0, 1, 2], &group.stored.take().unwrap());
    group.start(0, Some(&disk));
    [1, 2].into_iter().for_each(|node| group.start(node, Some(&first_log(HistoryId(0), &[0, 1, 2]))));
    (0..3).for_each(|_| group.wait());
    assert_eq!(group.shards[0].store().len(), 1, "known issue: the wrong clocks erase the key");
}

/// The last time on which three clocks agreed is long ago.
#[test]
fn no_expired_key_is_shown_beside_a_wrong_clock_after_a_replica_has_been_down_for_a_minute() {
    let mut group = Group::new();
    group.cut_off.insert(2);
    group.skews.insert(1, -TWO_HOURS);
    group.pass(Duration::from_secs(60));
    assert_eq!(group.call(0, "SET key 1 EX 3"), EXPIRY_IN_DOUBT);
    assert_eq!(group.call(0, &format!("SET key 1 PXAT {}", group.now.unix_ms + 3000)), "OK");
    group.pass(Duration::from_secs(4));
    assert_eq!(group.call(0, "EXISTS key"), EXPIRY_IN_DOUBT, "the key outlives its deadline");
    group.cut_off.clear();
    group.wait();
    assert_eq!(group.call(0, "EXISTS key"), "0");
}
