//! Which of two histories stands, and when a new one may serve.

use ed_raft::{Refusal, Term};
use edkv_node::shard::Now;

use crate::group::Group;

#[test]
fn an_abandoned_recovery_on_a_node_whose_clock_is_ahead_does_not_supersede_the_next() {
    let mut group = Group::new();
    group.cut_off.extend([0, 1, 2]);
    group.aim(&[0, 2, 3], &[]);
    let an_hour_ahead = Now { unix_ms: 3_600_000, ..group.now };
    group.shards[2].refound(an_hour_ahead, Term(1_000)).unwrap();
    group.wait();

    // A minute later the operator gives up on that node, and goes on with two others.
    group.shards[0].refound(group.now, Term(61_000)).unwrap();
    group.cut_off.remove(&0);
    group.wait();
    group.set(0, b"trip", b"paid").unwrap();
    group.wait();

    group.cut_off.remove(&2);
    group.wait();
    assert!(group.shards[2].is_superseded());
    assert_eq!(group.shards[0].count(group.now), Ok(1));
}

#[test]
fn a_new_history_waits_for_three_nodes_of_a_move_but_only_once() {
    let mut group = Group::new();
    group.cut_off.extend([0, 1, 2]);
    group.aim(&[0, 2, 3], &[1]);
    group.shards[0].refound(group.now, Term(1_000)).unwrap();
    group.cut_off.remove(&0);
    group.wait();
    assert_eq!(group.set(0, b"trip", b"paid"), Err(Refusal::Settling));

    group.aim(&[0, 2, 3], &[]);
    group.set(0, b"trip", b"paid").unwrap();
    group.aim(&[0, 1, 3], &[2]);
    group.set(0, b"tip", b"paid").unwrap();
}
