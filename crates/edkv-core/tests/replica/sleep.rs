//! A shard with nothing to replicate sleeps under its nodes' lease, and behaves as if it had been awake.

use std::time::Duration;

use ed_raft::{Config, NodeId, Standing};
use edkv_core::replica::{DurabilityQuery, Shortage, Wait};
use edkv_wire::META_GROUP;

use crate::group::Group;

const LEASE: Duration = Duration::from_millis(200);
const LONG: Duration = Duration::from_secs(160);

impl Group {
    /// No poll, and so no message.
    fn assert_sleeps_for(&mut self, time: Duration) {
        let polls = self.polls;
        self.pass(time);
        assert_eq!(self.polls, polls);
    }

    /// Makes node 1 the home, while its replica reports that the node is catching up.
    fn fall_asleep_away_from_home(&mut self) {
        self.shards[1].set_shortage(Shortage { is_catching_up: true, ..Shortage::default() });
        self.call(0, "SET key 1");
        self.pass(LEASE / 8);
        self.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
        self.pass(LEASE / 4);
        assert!(self.shards[0].replica().status().is_asleep());
    }
}

#[test]
fn an_idle_shard_is_never_polled_and_serves_a_read_and_a_put_at_once() {
    let mut group = Group::asleep();
    group.assert_sleeps_for(LONG);
    assert_eq!(group.call(0, "EXISTS key"), "0");
    group.assert_sleeps_for(LEASE * 10);
    assert_eq!(group.call(0, "SET key 1"), "OK");
    group.pass(LEASE / 2);
    assert!(group.shards[..3].iter().all(|it| it.store().len() == 1 && it.replica().log().log_bytes() == 0));
    group.assert_sleeps_for(LEASE * 10);
}

#[test]
fn a_sleeping_leader_is_replaced_within_a_lease_and_has_stopped_serving_by_then() {
    let mut group = Group::asleep();
    group.pass(LONG);
    let cut_off_at = group.now.time;
    let successor = group.fail_over();
    assert!((LEASE * 3 / 4..LEASE * 11 / 10).contains(&(group.now.time - cut_off_at)));
    group.shards[0].catch_up();
    assert_eq!(group.serving(), [successor]);
}

#[test]
fn a_sync_on_a_sleeping_shard_needs_the_followers_own_responses() {
    let (mut group, mut wait) = (Group::asleep(), Wait::new(DurabilityQuery::Sync(None)));
    group.cut_off.insert(0);
    assert_eq!(group.shards[0].ask(group.now, &mut wait), Ok(None));
    group.pass(LEASE / 4);
    assert_eq!((group.shards[0].ask(group.now, &mut wait), group.serving()), (Ok(None), vec![0]));
    group.cut_off.clear();
    group.pass(LEASE / 4);
    assert!(matches!(group.shards[0].ask(group.now, &mut wait), Ok(Some(_))));
}

#[test]
fn a_sleeping_shard_gets_ready_for_a_reboot_of_its_leader_or_of_a_follower() {
    for node in [0, 1] {
        let mut group = Group::asleep();
        group.shards.iter_mut().for_each(|shard| shard.set_cluster_version(edkv_wire::Version::FOURTH));
        group.cut_off.insert(2);
        group.pass(LEASE * 20);
        assert!(group.shards[0].replica().status().is_asleep());
        let is_ready = (0..6).any(|_| {
            group.pass(LEASE / 2);
            group.shards[node].catch_up();
            group.shards[node].prepare_reboot(group.now)
        });
        let absent = group.shards[node].replica().membership().member(NodeId(2)).unwrap();
        assert_eq!((is_ready, absent.standing), (true, Standing::WrittenOff), "node {node}");
    }
}

#[test]
fn a_shard_sleeps_without_a_follower_writes_it_off_and_takes_it_back() {
    let mut group = Group::asleep();
    let standing = |group: &Group| group.shards[0].replica().membership().member(NodeId(2)).unwrap().standing;
    group.cut_off.insert(2);
    group.call(0, "SET key 1");
    group.wait();
    group.assert_sleeps_for(Config::default().write_off_after.unwrap() - LEASE * 15);
    group.wait();
    assert_eq!(standing(&group), Standing::WrittenOff);
    group.assert_sleeps_for(LEASE * 10);
    group.cut_off.clear();
    group.wait();
    assert_eq!((standing(&group), group.shards[2].store().len()), (Standing::Good, 1));
    group.assert_sleeps_for(LEASE * 10);
}

#[test]
fn a_sleeping_group_goes_home_once_that_node_has_caught_up() {
    for number in [0, META_GROUP] {
        let mut group = Group::asleep_as(number);
        group.catching_up.insert(1);
        group.fall_asleep_away_from_home();
        group.wait();
        group.assert_sleeps_for(LEASE * 10);
        group.catching_up.clear();
        group.shards[1].set_shortage(Shortage::default());
        group.wait();
        assert!(group.shards[1].replica().leading().is_some(), "group {number} is away from home");
    }
}

/// A replica repeats what its node said at the last poll. The node's grants then have no news to wake the leader with.
#[test]
fn a_stale_report_keeps_no_sleeping_shard_from_home() {
    let mut group = Group::asleep();
    group.fall_asleep_away_from_home();
    group.shards[1].set_shortage(Shortage::default());
    group.wait();
    assert!(group.shards[1].replica().leading().is_some());
}

#[test]
fn a_sleeping_shard_deletes_its_expired_keys() {
    Group::asleep().assert_expiry_is_late_by_at_most(0, 30);
}

/// The step is less than the drift that a replica must allow for in so long a time.
#[test]
fn two_clocks_that_step_during_a_long_sleep_are_not_believed() {
    for steppers in [[0, 1], [1, 2]] {
        let mut group = Group::asleep();
        group.call(0, &format!("SET key 1 EX {}", LONG.as_secs() + 4));
        group.pass(LONG);
        group.skews.extend(steppers.map(|node| (node, 6000)));
        group.wait();
        assert_eq!(group.kept_in_doubt(0), 1);
    }
}

#[test]
fn a_follower_that_has_slept_knows_the_time_well_enough_to_lead_beside_a_wrong_clock() {
    for wrong in [1, 2] {
        let mut group = Group::asleep();
        group.skews.insert(wrong, -7_200_000);
        group.wait();
        group.assert_sleeps_for(LONG);
        let leader = group.fail_over();
        let time = group.shards[leader as usize].wall_time(group.clocks_of(leader));
        assert!((time.earliest_ms..=time.latest_ms).contains(&group.now.unix_ms), "{time:?}");
        assert!(time.latest_ms - time.earliest_ms < 400, "{time:?}");
    }
}

#[test]
fn a_sleeping_leader_whose_lock_stays_held_is_replaced() {
    let mut group = Group::asleep();
    let mut keeper = group.shards[0].lease_keeper().unwrap();
    // A replica that is in no group takes the place of the one that nothing can reach.
    group.start(4, None);
    let _locked = group.shards.swap_remove(0);
    let mut leader_after = |leases| {
        for _ in 0..leases {
            keeper.probes(group.now.time);
            group.pass(LEASE);
        }
        group.shards[1].replica().leader().unwrap()
    };
    assert_eq!(leader_after(9), NodeId(0));
    assert_ne!(leader_after(3), NodeId(0));
}

#[test]
fn a_follower_that_attaches_again_by_a_lease_probe_is_not_left_unready() {
    let mut group = Group::asleep();
    // The leader's worker is behind while node 1 is cut off, campaigns and returns.
    group.start(4, None);
    let mut leader = group.shards.swap_remove(0);
    (group.cut_off, group.undelivered) = ([1].into(), Some(Vec::new()));
    while group.shards[1].replica().role() != ed_raft::RoleName::PreCandidate {
        group.tick();
    }
    group.cut_off.clear();
    group.pass(LEASE / 2);
    let (from, _, pre_vote) = group.undelivered.take().unwrap().into_iter().find(|it| it.1 == NodeId(0)).unwrap();
    leader.receive(group.now, from, pre_vote);
    leader.send_lease_probes(group.now);
    group.pass(LEASE / 4);
    for (NodeId(to), probe) in leader.send_lease_probes(group.now) {
        let follower = &mut group.shards[to as usize];
        follower.receive(group.now, NodeId(0), probe);
        follower.take_control().into_iter().for_each(|(_, response)| leader.receive(group.now, NodeId(to), response));
    }
    assert_eq!(group.shards[1].replica().leader(), Some(NodeId(0)));
    group.pass(LEASE / 2);
    group.shards[0] = leader;
    group.wait();
    assert!(group.shards[1].is_ready(group.now) && group.shards[0].replica().status().is_asleep());
}
