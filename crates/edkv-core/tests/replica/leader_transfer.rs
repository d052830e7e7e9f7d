//! Leadership returns to the home node, but never by a handover that would fail.

use std::time::Duration;

use ed_raft::NodeId;
use edkv_core::flow::Load;
use edkv_core::replica::Shortage;

use crate::group::Group;

/// Node 0 leads a shard that is being written to. Then node 1, whose flushes take `flush`, becomes its home.
fn with_a_new_home(flush: Duration) -> Group {
    let mut group = Group::new();
    group.slow_disks.insert(1, flush);
    write_for(&mut group, 500);
    group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
    group
}

/// Sends every replica a put each millisecond. Returns the number of milliseconds in which no replica accepted one.
fn write_for(group: &mut Group, millis: usize) -> usize {
    let is_refused = |_: &usize| {
        group.tick();
        (0..3).all(|node| group.set(node, b"driver", b"here").is_err())
    };
    (0..millis).filter(is_refused).count()
}

fn is_home(group: &Group) -> bool {
    group.shards[1].serving(group.now).is_ok()
}

#[test]
fn a_home_whose_disk_is_a_little_slow_is_handed_a_busy_shard() {
    let mut group = with_a_new_home(Duration::from_millis(40));
    write_for(&mut group, 500);
    assert!(is_home(&group));
}

#[test]
fn a_new_home_that_has_not_heard_of_the_change_does_not_hand_the_lead_back() {
    let mut group = Group::new();
    let place = |group: &mut Group, node: usize, version, home| {
        let shard = &mut group.shards[node];
        shard.configure_feed(edkv_store::FeedSetting { keep: 0, version });
        shard.set_shortage(Shortage::default());
        shard.set_home(NodeId(home));
    };
    let term = group.shards[0].replica().term();
    place(&mut group, 0, 1, 1);
    write_for(&mut group, 3_000);
    assert_eq!((group.serving(), group.shards[1].replica().term().0), (vec![1], term.0 + 1));

    // A leader whose placement is as new as its home's goes home.
    (0..2).for_each(|node| place(&mut group, node, 2, 0));
    write_for(&mut group, 1_000);
    assert_eq!(group.serving(), [0]);
}

#[test]
fn a_home_that_could_not_flush_its_vote_in_time_is_left_until_it_can() {
    let mut group = with_a_new_home(Duration::from_millis(150));
    let term = group.shards[0].replica().term();
    let refused = write_for(&mut group, 10_000);
    assert_eq!((refused, group.shards[0].replica().term()), (0, term));

    group.slow_disks.clear();
    write_for(&mut group, 500);
    assert!(is_home(&group));
}

#[test]
fn a_home_that_returns_gains_on_a_quorum_whose_disks_are_as_slow_as_its_own() {
    let (mut group, value) = (Group::new(), vec![0; 15 << 10]);
    let flush = Duration::from_millis(100);
    group.slow_disks = (0..3).map(|node| (node, flush)).collect();
    group.shards.iter_mut().for_each(|shard| shard.set_load(Load::new(Duration::ZERO, flush, 0)));
    let flood = |group: &mut Group| {
        group.tick();
        // Four puts in 3 ms are as much as the usual bytes in flight can carry.
        let puts = if group.now.unix_ms.is_multiple_of(3) { 2 } else { 1 };
        (1..3).for_each(|node| (0..puts).for_each(|_| _ = group.set(node, b"map", &value)));
        group.serving()
    };
    group.cut_off.insert(0);
    (0..3_000).for_each(|_| drop(flood(&mut group)));
    assert!(matches!(group.serving()[..], [1 | 2]));
    group.cut_off.clear();
    assert!((0..20_000).any(|_| flood(&mut group) == [0]), "the home stays behind");
}

#[test]
fn a_home_whose_links_lose_only_the_largest_entries_is_left() {
    let (mut group, value) = (Group::new(), vec![0; 1 << 20]);
    group.largest_entries.insert(0, 512 << 10);
    let mut term_after_a_minute = || {
        for _ in 0..30 {
            _ = (0..3).any(|node| group.set(node, b"map", &value).is_ok());
            group.wait();
        }
        group.shards[1].replica().term().0
    };
    let (first, second) = (term_after_a_minute(), term_after_a_minute());
    // A retry now and then is fine, since the links may have been mended.
    assert!(second - first <= 2, "the lead goes home and is lost again, from term {first} to {second}");
}

/// Each retry would cost another tail.
#[test]
fn a_home_whose_links_lose_only_the_largest_entries_loses_one_tail_at_most() {
    let (mut group, value) = (Group::new(), vec![0; 1 << 20]);
    group.largest_entries.insert(0, 512 << 10);
    group.set(0, b"map", &value).unwrap();
    assert!((0..10_000).any(|_| {
        group.tick();
        group.shards[0].replica().leading().is_none()
    }));
    for _ in 0..30 {
        group.wait();
        assert!(group.set(0, b"map", &value).is_err(), "the home node leads again");
    }
}

#[test]
fn a_home_that_is_catching_up_on_other_shards_is_left_until_it_has() {
    let mut group = Group::new();
    group.shards[1].set_shortage(Shortage { is_catching_up: true, ..Shortage::default() });
    write_for(&mut group, 100);
    group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
    assert_eq!((write_for(&mut group, 5_000), is_home(&group)), (0, false));

    group.shards[1].set_shortage(Shortage::default());
    write_for(&mut group, 500);
    assert!(is_home(&group));
}

#[test]
fn a_handover_under_a_long_lease_delays_none_once_the_lease_is_short_again() {
    let mut group = Group::new();
    let usual = group.shards[0].replica().config().clone();
    let long = ed_raft::Config { lease: Duration::from_secs(30), ..usual.clone() };
    for (config, home) in [(&long, 1), (&usual, 0), (&usual, 1)] {
        group.shards.iter_mut().for_each(|shard| shard.configure(config.clone()));
        write_for(&mut group, 1_000);
        group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(home)));
        write_for(&mut group, 2_000);
        assert_eq!(group.serving(), [home]);
    }
}

/// Node 1 becomes the home, and is cut off for three leases whenever it begins to take over.
#[test]
fn a_handover_that_fails_is_tried_later_and_later_by_whichever_replica_leads() {
    let mut group = with_a_new_home(Duration::ZERO);
    let mut attempts = Vec::new();
    for _ in 0..60_000 {
        write_for(&mut group, 1);
        if group.shards[1].replica().leading().is_some() {
            attempts.push(group.now.time);
            group.cut_off.insert(1);
            write_for(&mut group, 600);
            group.cut_off.clear();
        }
    }
    let pauses: Vec<Duration> = attempts.windows(2).map(|pair| pair[1] - pair[0]).collect();
    assert!((4..10).contains(&attempts.len()), "{pauses:?}");
    assert!(pauses.last() > Some(&Duration::from_secs(15)), "{pauses:?}");

    assert!((0..100).any(|_| write_for(&mut group, 1000) < 1000 && is_home(&group)));
}

#[test]
fn a_long_outage_just_after_a_handover_keeps_the_shard_from_its_home_only_briefly() {
    let mut group = with_a_new_home(Duration::ZERO);
    write_for(&mut group, 500);
    assert!(is_home(&group));
    group.cut_off.extend([0, 1, 2]);
    write_for(&mut group, 15_000);
    group.cut_off.retain(|&node| node == 1);
    write_for(&mut group, 2_000);
    assert_eq!(group.serving().len(), 1);
    group.cut_off.clear();
    write_for(&mut group, 6_000);
    assert!(is_home(&group));
}

#[test]
fn with_over_three_voters_a_shard_stays_away_while_every_disk_is_slow() {
    let (mut group, flush) = (Group::new(), Duration::from_millis(250));
    group.set_target(&[0, 1, 2, 3], &[]);
    group.slow_disks = (0..4).map(|node| (node, flush)).collect();
    group.shards.iter_mut().for_each(|shard| shard.set_load(Load::new(Duration::ZERO, flush, 0)));
    write_for(&mut group, 1000);
    let term = group.shards[0].replica().term();
    group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
    write_for(&mut group, 5_000);
    (0..5).for_each(|_| group.wait());
    assert_eq!(group.shards[0].replica().leading(), Some(term));
    let mut has_flushed = |_| {
        group.tick();
        group.flushes.iter().any(|flush| flush.0 == 1)
    };
    assert!((0..3_000).any(&mut has_flushed), "an idle home would never learn that its disk is well again");

    group.slow_disks.clear();
    group.shards.iter_mut().for_each(|shard| shard.set_load(Load::default()));
    write_for(&mut group, 500);
    assert!(is_home(&group));
}

fn is_back_within(group: &mut Group, millis: usize) -> bool {
    (0..millis).any(|_| {
        group.tick();
        group.serving() == [0]
    })
}

/// Node 0, the home, has failed seven times, has restarted, and has then loaded for ten leases.
fn with_a_home_that_has_restarted_after_many_failures() -> Group {
    let mut group = Group { stored: Some(edkv_log::Batch::new()), ..Group::before_the_first_tick(0) };
    for _ in 0..7 {
        assert!(is_back_within(&mut group, 60_000));
        group.cut_off.insert(0);
        group.wait();
        group.cut_off.clear();
    }
    assert!(!is_back_within(&mut group, 5_000));

    let disk = crate::group::log_with(ed_raft::HistoryId(0), &[0, 1, 2], &group.stored.take().unwrap());
    group.start_without_a_reboot(0, &disk);
    group.cut_off.insert(0);
    group.wait();
    group.cut_off.clear();
    group
}

#[test]
fn a_restart_ends_a_homes_wait_although_the_node_loads_for_many_leases() {
    let mut group = with_a_home_that_has_restarted_after_many_failures();
    assert!(is_back_within(&mut group, 2_000), "the leader did not notice the restart");
}

#[test]
fn failures_from_before_a_homes_restart_count_on_no_later_leader() {
    let mut group = with_a_home_that_has_restarted_after_many_failures();
    let mut leaders = group.serving();
    assert!(is_back_within(&mut group, 2_000));
    for _ in 0..4 {
        group.cut_off.insert(0);
        group.wait();
        leaders.extend(group.serving());
        group.cut_off.clear();
        assert!(is_back_within(&mut group, 10_000), "the last of {leaders:?} still counts the old failures");
    }
    assert!(leaders.contains(&1) && leaders.contains(&2), "only the replica that saw the restart has led");
}

/// The home is cut off thirty times, each time so many `millis` after it got the lead.
fn is_always_back_within_a_minute(millis: usize) -> bool {
    let mut group = with_a_new_home(Duration::ZERO);
    (0..30).all(|_| {
        let is_back = (0..60_000).any(|_| {
            group.tick();
            group.shards[1].replica().leading().is_some()
        });
        (0..millis).for_each(|_| group.tick());
        group.cut_off.insert(1);
        group.wait();
        group.cut_off.clear();
        assert!(!is_home(&group));
        is_back
    })
}

#[test]
fn a_home_that_is_well_again_after_many_failed_handovers_leads_within_a_minute() {
    assert!(is_always_back_within_a_minute(0), "the shard stays away from a healthy home");
}

#[test]
#[should_panic(expected = "known issue: the shard stays away from a healthy home")]
fn a_home_that_is_well_again_after_many_terms_of_seconds_leads_within_a_minute() {
    assert!(is_always_back_within_a_minute(3_000), "known issue: the shard stays away from a healthy home");
}

/// The home's flush is shorter than a lease, and no other disk is slow.
/// Whether a new home among five voters comes to lead, if each write to its log takes `flush`.
fn leads_among_five(flush: Duration) -> bool {
    let mut group = Group::new();
    group.start(4, None);
    group.set_target(&[0, 1, 2, 3, 4], &[]);
    assert_eq!(group.voters().len(), 5);
    group.slow_disks.insert(1, flush);
    group.shards[1].set_load(Load::new(Duration::ZERO, flush, 0));
    write_for(&mut group, 1000);
    group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
    (0..30).for_each(|_| group.wait());
    is_home(&group)
}

#[test]
fn a_home_whose_writes_take_over_half_a_lease_leads_in_the_end() {
    assert!(leads_among_five(Duration::from_millis(120)));
}

/// A write makes two flushes, and a vote only one.
#[test]
fn a_busy_shard_goes_to_a_home_whose_flushes_take_under_half_a_lease() {
    let (mut group, write) = (Group::new(), 2 * Duration::from_millis(60));
    group.slow_disks.insert(1, write);
    group.shards[1].set_load(Load::new(Duration::ZERO, write, 0));
    write_for(&mut group, 1000);
    group.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(1)));
    let goes_home = (0..2000).any(|_| {
        write_for(&mut group, 10);
        is_home(&group)
    });
    assert!(goes_home);
}

/// A write makes two flushes.
#[test]
#[should_panic(expected = "known issue: the slow home never leads")]
fn a_home_whose_flushes_take_over_half_a_lease_leads_in_the_end() {
    assert!(leads_among_five(2 * Duration::from_millis(120)), "known issue: the slow home never leads");
}

/// Whether a failover ends within 5 s, if each write to the remaining logs takes `millis`.
fn fails_over_in_time(millis: u64) -> bool {
    let mut group = Group::new();
    group.slow_disks = [1, 2].map(|node| (node, Duration::from_millis(millis))).into();
    group.cut_off.insert(0);
    (0..5_000).any(|_| {
        group.tick();
        group.serving().iter().any(|&node| node != 0)
    })
}

#[test]
#[should_panic(expected = "known issue: the failover takes over 5 s")]
fn a_failover_takes_under_five_seconds_although_each_write_makes_two_slow_flushes() {
    assert!(fails_over_in_time(2 * 1000), "known issue: the failover takes over 5 s");
}

#[test]
fn a_failover_takes_under_five_seconds_although_both_remaining_disks_are_slow() {
    for millis in [1000, 800, 600, 400] {
        assert!(fails_over_in_time(millis), "the failover takes over 5 s with flushes of {millis} ms");
    }
}

#[test]
#[should_panic(expected = "known issue: two flushes fill the window")]
fn puts_go_on_while_each_flush_of_every_disk_takes_under_the_windows_age() {
    let mut group = Group::new();
    group.slow_disks = (0..3).map(|node| (node, 2 * Duration::from_millis(150))).collect();
    assert_eq!(write_for(&mut group, 3_000), 0, "known issue: two flushes fill the window");
}
