//! A worker may wait long for a core after reading the clock. Meanwhile the control thread passes later times to the
//! same shards.

use std::time::Duration;

use ed_raft::NodeId;
use edkv_core::flow::Flow;
use edkv_core::replica::{DurabilityQuery, LeaseKeeper, Now, Output, PeerMessage, Wait};
use edkv_log::Batch;

use crate::group::Group;

impl Group {
    /// Lets two leases pass, in which only the control threads of nodes 0 and 1 run.
    fn send_lease_probes(&mut self) {
        for _ in 0..400 {
            self.now.time = self.now.time + Duration::from_millis(1);
            let lease_probes = self.shards[0].send_lease_probes(self.now);
            self.carry(self.now, 0, 1, lease_probes);
            let answers = self.shards[1].take_control();
            self.carry(self.now, 1, 0, answers);
        }
        assert!(self.serves(0));
    }

    /// The messages that the worker of `node` would send with the clock reading `now`.
    fn collect(&mut self, node: u32, now: Now) -> Vec<(NodeId, PeerMessage)> {
        let (mut output, mut peer_messages) = (Output::default(), Vec::new());
        self.shards[node as usize].poll_ready(now, true, &mut Flow::default(), &mut output);
        output.deliver(0, &mut Batch::new(), |to, peer_message| peer_messages.push((to, peer_message)));
        peer_messages
    }

    /// Delivers those of `peer_messages` that are for `to`.
    fn carry(&mut self, now: Now, from: u32, to: u32, peer_messages: Vec<(NodeId, PeerMessage)>) {
        for (_, peer_message) in peer_messages.into_iter().filter(|(addressee, _)| addressee.0 == to) {
            self.shards[to as usize].receive(now, NodeId(from), peer_message);
        }
    }

    fn serves(&self, node: usize) -> bool {
        self.shards[node].serving(self.now).is_ok()
    }

    /// Advances time, running no node, until the leader's heartbeat is due.
    fn await_heartbeat(&mut self) -> Now {
        self.now.time = self.shards[0].replica().deadline();
        self.now
    }
}

#[test]
fn a_followers_late_worker_does_not_take_back_the_promise_that_a_lease_probe_has_had() {
    let mut group = Group::new();
    let long_ago = group.await_heartbeat();
    let heartbeats = group.collect(0, long_ago);
    group.send_lease_probes();
    group.carry(long_ago, 0, 1, heartbeats);

    group.cut_off.insert(0);
    while !group.serves(1) && !group.serves(2) {
        group.tick();
    }
    assert!(!group.serves(0), "two leaders serve at once");
}

#[test]
fn a_leaders_late_worker_does_not_give_up_the_lease_that_its_lease_probes_have_won() {
    let mut group = Group::new();
    let long_ago = group.await_heartbeat();
    group.send_lease_probes();
    let heartbeats = group.collect(0, long_ago);
    group.carry(group.now, 0, 1, heartbeats);
    let answers = group.collect(1, group.now);
    group.carry(group.now, 1, 0, answers);

    group.tick();
    assert!(group.serves(0));
}

#[test]
fn a_leaders_late_worker_does_not_bring_back_bounds_on_a_clock_that_have_since_drifted() {
    let mut group = Group::new();
    let long_ago = group.await_heartbeat();
    let heartbeats = group.collect(0, long_ago);
    group.carry(long_ago, 0, 1, heartbeats);
    let answers = group.collect(1, long_ago);
    group.cut_off.insert(2);
    for _ in 0..100 {
        (0..20).for_each(|_| group.tick());
        group.now.unix_ms += 1;
    }
    group.carry(long_ago, 1, 0, answers);

    let time = group.shards[0].wall_time(group.now);
    assert_eq!([time.earliest_ms, time.latest_ms], [group.now.unix_ms; 2]);
}

/// Such an answer took too long to show the follower's clock, so the leader would expire keys by stale bounds.
#[test]
fn an_answer_that_comes_after_its_lease_has_ended_lets_no_late_thread_serve() {
    let mut group = Group::new();
    let mut answers = Vec::new();
    for _ in 0..8 {
        let now = group.await_heartbeat();
        let heartbeats = group.collect(0, now);
        group.carry(now, 0, 1, heartbeats);
        answers = group.collect(1, now);
    }
    assert!(!group.serves(0));
    let much_later = Now { time: group.now.time + Duration::from_millis(250), ..group.now };
    group.carry(much_later, 1, 0, answers);
    assert!(!group.serves(0));
}

impl Group {
    /// Lets `leases` pass in which a client thread holds the lock of node 0. Then runs that lock's backlog.
    fn hold_the_leaders_lock(&mut self, keeper: &mut LeaseKeeper, leases: u32) {
        let mut backlog = Vec::new();
        for _ in 0..4 * leases {
            self.now.time = self.now.time + Duration::from_millis(50);
            for node in [1, 2] {
                self.carry(self.now, 0, node, keeper.probes(self.now.time));
                backlog.push((node, self.now, self.collect(node, self.now)));
            }
        }
        backlog.into_iter().for_each(|(from, arrived, responses)| self.carry(arrived, from, 0, responses));
    }
}

/// The keeper is older than the leader's last round, as it usually is.
#[test]
fn a_leader_whose_lock_is_held_for_five_leases_keeps_its_lease() {
    let mut group = Group::new();
    let (mut keeper, term) = (group.shards[0].lease_keeper().unwrap(), group.shards[0].replica().term());
    (0..60).for_each(|_| group.tick());
    group.hold_the_leaders_lock(&mut keeper, 5);
    assert!(group.serves(0));
    (0..200).for_each(|_| group.tick());
    assert_eq!(group.shards[0].replica().leading(), Some(term));
}

/// The thread that held the lock also reads the responses to heartbeats.
#[test]
fn a_response_that_waited_behind_the_lock_takes_no_lease_from_the_keeper() {
    let mut group = Group::new();
    let mut keeper = group.shards[0].lease_keeper().unwrap();
    assert!(matches!(group.shards[0].ask(group.now, &mut Wait::new(DurabilityQuery::Sync(None))), Ok(None)));
    let round = group.collect(0, group.now);
    let responses = [1, 2].map(|node| {
        group.carry(group.now, 0, node, round.clone());
        (node, group.collect(node, group.now))
    });
    group.hold_the_leaders_lock(&mut keeper, 3);
    responses.into_iter().for_each(|(node, response)| group.carry(group.now, node, 0, response));
    assert!(group.serves(0));
}

#[test]
fn a_keepers_probes_confirm_no_later_sync() {
    let mut group = Group::new();
    let (mut keeper, mut wait) = (group.shards[0].lease_keeper().unwrap(), Wait::new(DurabilityQuery::Sync(None)));
    assert!(matches!(group.shards[0].ask(group.now, &mut wait), Ok(None)));
    // The sync's own round is lost.
    group.collect(0, group.now);
    group.hold_the_leaders_lock(&mut keeper, 2);
    assert!(matches!(group.shards[0].ask(group.now, &mut wait), Ok(None)));
}

#[test]
fn a_keeper_gives_up_after_ten_leases() {
    let mut group = Group::new();
    let mut keeper = group.shards[0].lease_keeper().unwrap();
    group.hold_the_leaders_lock(&mut keeper, 11);
    assert!(keeper.probes(group.now.time).is_empty());
}

/// A leader that stayed for ever would stop its shard for ever. So the control thread sends the tail, and ends the term.
#[test]
fn a_put_survives_a_leaders_worker_that_is_stuck_for_fifteen_leases() {
    let mut group = Group::new();
    group.set(0, b"trip", b"new").unwrap();
    for _ in 0..3000 {
        group.now.time = group.now.time + Duration::from_millis(1);
        group.now.unix_ms += 1;
        let probes = group.shards[0].send_lease_probes(group.now);
        for node in [1, 2] {
            group.carry(group.now, 0, node, probes.clone());
            group.turn(node);
        }
    }
    group.wait();
    assert_eq!(group.shards[1].store().len(), 1, "the put is lost");
}
