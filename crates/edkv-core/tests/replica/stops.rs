//! A leader that is stopped ends its term before its node exits, so that the next term records no cut. No stop strands a put.

use std::time::Duration;

use ed_raft::Release;
use edkv_core::stopping::Stopping;

use crate::group::Group;

fn tick_until_leading_is(group: &mut Group, wanted: bool) {
    let is_reached = |_| {
        group.tick();
        group.shards[0].replica().leading().is_some() == wanted
    };
    assert!((0..60_000).any(is_reached));
}

/// Node 1 has stopped, and node 0 has then won a term with the vote of node 2, which cannot catch up.
fn with_a_leader_that_cannot_settle() -> Group {
    let mut group = Group::new();
    group.cut_off.insert(2);
    group.set(0, b"trip", &[0; 2 << 10]).unwrap();
    (0..20).for_each(|_| group.tick());
    group.largest_entries.insert(0, 1 << 10);
    group.shards[1].retire();
    tick_until_leading_is(&mut group, false);
    group.cut_off = [1].into();
    tick_until_leading_is(&mut group, true);
    group
}

/// Stops node 0. Returns whether it exits with its log as it was, and with a release for the end of that log.
fn stops_with_a_release(group: &mut Group) -> bool {
    let (last, lease) = (group.shards[0].replica().last(), group.shards[0].replica().config().lease);
    group.shards[0].retire();
    let mut stopping = Stopping::new(group.now.time);
    while !stopping.may_exit(group.now.time, lease, &[group.shards[0].stop_status()], None) {
        group.tick();
    }
    assert_eq!(group.shards[0].stop_status().unconfirmed, 0);
    let replica = group.shards[0].replica();
    (replica.last(), replica.status().release()) == (last, Some(Release(last)))
}

#[test]
fn a_leader_that_cannot_settle_releases_its_term_before_it_stops() {
    let mut group = with_a_leader_that_cannot_settle();
    assert!(
        group.shards[0].replica().log().has_nothing_to_save() && !group.shards[0].replica().log().is_all_committed()
    );
    assert!(stops_with_a_release(&mut group));
}

#[test]
fn a_leader_that_has_failed_to_settle_twice_releases_its_term_before_it_stops() {
    let mut group = with_a_leader_that_cannot_settle();
    group.cut_off.insert(2);
    tick_until_leading_is(&mut group, false);
    group.cut_off.remove(&2);
    tick_until_leading_is(&mut group, true);
    assert!(stops_with_a_release(&mut group), "the term has no release");
}

#[test]
fn a_leader_that_gives_up_on_its_tail_releases_its_term_and_begins_no_other() {
    let mut group = Group::new();
    group.largest_entries.insert(0, 1 << 10);
    group.cut_off.insert(2);
    group.set(0, b"trip", &[0; 2 << 10]).unwrap();
    let last = group.shards[0].replica().last();
    group.shards[0].retire();
    (0..100).for_each(|_| group.tick());
    assert_eq!(group.shards[0].replica().leading(), Some(last.term));
    group.shards[0].give_up(group.now);
    (0..2000).for_each(|_| group.tick());
    let replica = group.shards[0].replica();
    assert_eq!((replica.term(), replica.status().release()), (last.term, Some(Release(last))));
}

/// Node 2 has returned with an empty disk, which takes about `rebuild` to store the shard's 8 MiB.
fn with_a_rebuilding_follower(rebuild: Duration) -> Group {
    let mut group = Group::new();
    group.fill(8);
    group.start(2, None);
    group.disk_rates.insert(2, ((8 << 20) as f64 / rebuild.as_secs_f64()) as u64);
    (0..50).for_each(|_| group.tick());
    group
}

/// Stops node 1, while node 0 takes a put in each millisecond. The puts go on for a second more.
fn stop_a_follower_under_load(group: &mut Group) {
    let lease = group.shards[1].replica().config().lease;
    let put_and_tick = |group: &mut Group| {
        _ = group.set(0, b"trip", b"begun");
        group.tick();
    };
    group.shards[1].retire();
    let mut stopping = Stopping::new(group.now.time);
    while !stopping.may_exit(group.now.time, lease, &[group.shards[1].stop_status()], None) {
        put_and_tick(group);
    }
    group.cut_off.insert(1);
    (0..1000).for_each(|_| put_and_tick(group));
    group.wait();
}

#[test]
fn a_follower_that_stops_beside_a_rebuilding_one_strands_no_put() {
    let mut group = with_a_rebuilding_follower(Duration::from_secs(8));
    stop_a_follower_under_load(&mut group);
    assert_eq!(group.shards[0].stop_status().unconfirmed, 0);
}

#[test]
fn a_follower_that_stops_beside_one_that_is_nearly_rebuilt_leaves_the_shard_serving() {
    let mut group = with_a_rebuilding_follower(Duration::from_millis(400));
    stop_a_follower_under_load(&mut group);
    assert_eq!((group.serving(), group.shards[0].stop_status().unconfirmed), (vec![0], 0));
}
