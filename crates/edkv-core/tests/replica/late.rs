//! A worker reads the clock, and may then wait long for a core. Meanwhile the control thread tells its shards later times.

use std::time::Duration;

use ed_raft::NodeId;
use edkv_core::flow::Limits;
use edkv_core::replica::{Letter, Now, Output};
use edkv_log::Batch;

use crate::group::Group;

impl Group {
    /// Lets two leases pass, in which only the control threads of nodes 0 and 1 run.
    fn pulse(&mut self) {
        for _ in 0..400 {
            self.now.time = self.now.time + Duration::from_millis(1);
            let pulses = self.shards[0].pulse(self.now);
            self.carry(self.now, 0, 1, pulses);
            let answers = self.shards[1].take_control();
            self.carry(self.now, 1, 0, answers);
        }
        assert!(self.serves(0));
    }

    /// What the worker of `node` would send, if it took the time to be `now`.
    fn collect(&mut self, node: u32, now: Now) -> Vec<(NodeId, Letter)> {
        let (mut output, mut letters) = (Output::default(), Vec::new());
        self.shards[node as usize].collect(now, true, &mut Limits::default(), &mut output);
        output.deliver(0, &mut Batch::new(), |to, letter| letters.push((to, letter)));
        letters
    }

    /// Delivers those of `letters` that are for `to`.
    fn carry(&mut self, now: Now, from: u32, to: u32, letters: Vec<(NodeId, Letter)>) {
        for (_, letter) in letters.into_iter().filter(|(addressee, _)| addressee.0 == to) {
            self.shards[to as usize].receive(now, NodeId(from), letter);
        }
    }

    fn serves(&self, node: usize) -> bool {
        self.shards[node].serving(self.now).is_ok()
    }

    /// Lets time pass, with nobody running, until the leader owes a heartbeat.
    fn await_heartbeat(&mut self) -> Now {
        self.now.time = self.shards[0].replica().deadline();
        self.now
    }
}

#[test]
fn a_followers_late_worker_does_not_take_back_the_promise_that_a_pulse_has_had() {
    let mut group = Group::new();
    let long_ago = group.await_heartbeat();
    let heartbeats = group.collect(0, long_ago);
    group.pulse();
    group.carry(long_ago, 0, 1, heartbeats);

    group.cut_off.insert(0);
    while !group.serves(1) && !group.serves(2) {
        group.tick();
    }
    assert!(!group.serves(0), "two leaders serve at once");
}

#[test]
fn a_leaders_late_worker_does_not_give_up_the_lease_that_its_pulses_have_won() {
    let mut group = Group::new();
    let long_ago = group.await_heartbeat();
    group.pulse();
    let heartbeats = group.collect(0, long_ago);
    group.carry(group.now, 0, 1, heartbeats);
    let answers = group.collect(1, group.now);
    group.carry(group.now, 1, 0, answers);

    group.tick();
    assert!(group.serves(0));
}
