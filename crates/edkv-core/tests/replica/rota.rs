//! On a thread with many busy leaders, writes wait for their shard's turn, unless somebody needs them sooner.

use std::time::Duration;

use edkv_core::flow::Flow;
use edkv_core::replica::{DurabilityQuery, Wait};
use edkv_wire::EventClasses;

use crate::group::Group;

const MS: Duration = Duration::from_millis(1);
const LEASE: Duration = Duration::from_millis(200);

impl Group {
    /// A leader that has just had a turn, and must wait for over two heartbeats until its next.
    fn after_a_turn() -> Self {
        let mut group = Self::asleep();
        group.flows[0] = Flow::as_with_many_leaders();
        group.call(0, "SET key 0");
        group.pass(3 * MS);
        assert!(group.shards[0].replica().status().next_turn() > Some(group.now.time + 60 * MS));
        group
    }

    /// Puts once in each millisecond of four leases. Returns the polls, and the longest that a put was at risk.
    fn trickle(&mut self) -> (u64, Duration) {
        let (before, mut longest) = (self.polls, Duration::ZERO);
        for _ in 0..800 {
            assert_eq!(self.call(0, "SET key 1"), "OK");
            self.tick();
            longest = longest.max(self.shards[0].replica().tail(self.now.time).unwrap().age);
        }
        (self.polls - before, longest)
    }
}

#[test]
fn small_writes_wait_for_a_turn_of_at_most_half_a_lease() {
    let (polls, at_risk) = Group::after_a_turn().trickle();
    assert!(polls * 2 < Group::asleep().trickle().0, "{polls} polls");
    assert!(at_risk <= LEASE / 2 + 2 * MS, "{at_risk:?}");
}

#[test]
fn a_sync_and_a_large_batch_wait_for_no_turn() {
    let (mut group, mut wait) = (Group::after_a_turn(), Wait::new(DurabilityQuery::Sync(None)));
    group.call(0, "SET key 1");
    group.pass(30 * MS);
    assert!(!group.shards[0].replica().log().is_all_committed());
    assert_eq!(group.shards[0].ask(group.now, &mut wait), Ok(None));
    group.pass(2 * MS);
    assert!(matches!(group.shards[0].ask(group.now, &mut wait), Ok(Some(_))));

    (0..40).for_each(|_| group.set(0, b"key", &[0; 1000]).unwrap());
    group.pass(2 * MS);
    assert!(group.shards[0].replica().log().is_all_committed());
}

#[test]
fn keyspace_events_wait_for_no_turn() {
    let mut group = Group::after_a_turn();
    group.pass(LEASE * 2);
    group.shards[0].want_events("KEA".parse::<EventClasses>().unwrap());
    assert!(group.trickle().1 < 30 * MS);
}

#[test]
fn commands_find_a_lease_however_late_the_turn_is_taken() {
    let mut group = Group::after_a_turn();
    // A replica that is in no group takes the place of the one whose worker is behind.
    group.start(4, None);
    let mut leader = group.shards.swap_remove(0);
    for _ in 0..1000 {
        group.tick();
        leader.catch_up_for_command(|| group.now.time);
        assert!(leader.is_serving(group.now));
    }
}

#[test]
fn a_leader_that_stops_before_its_turn_loses_nothing() {
    let mut group = Group::after_a_turn();
    group.call(0, "SET other 1");
    group.shards[0].retire();
    group.pass(20 * MS);
    let [successor] = group.serving()[..] else { panic!("no successor") };
    assert_eq!((successor != 0, group.call(successor, "EXISTS other").as_str()), (true, "1"));
}
