//! Promises that the protocol cannot keep, as tests that are expected to fail, and tests of those that it keeps by now.

use std::collections::VecDeque;
use std::time::Duration;

use ed_raft::{Body, Message, NodeId, Replica, Time};

use crate::group::Group;
use crate::host::Packet;

/// Runs commands that are separated by commas, and returns the output of the last.
fn play(group: &mut Group, commands: &str) -> String {
    let run = |command: &str| group.obey(&command.split(' ').collect::<Vec<_>>()).expect("the command exists");
    commands.split(", ").map(run).collect::<Vec<_>>().pop().unwrap_or_default()
}

#[test]
#[should_panic(expected = "known issue: the old disks serve without the put")]
fn a_synced_put_survives_a_majority_of_old_disks() {
    let mut group = Group::default();
    assert_eq!(play(&mut group, "group a b c, save a b, partition c, put x at a, sync at a"), "the sync at a succeeds");
    let answer = play(&mut group, "restore_disk a b, heal, start a b, elect a, get at a");
    assert_ne!(answer, "a reads nothing", "known issue: the old disks serve without the put");
}

/// In its last term, a has never heard the new machine of b. Only its log shows that b was replaced.
#[test]
fn replaced_machines_that_return_confirm_no_deposed_leader_that_never_heard_one_replacement() {
    let mut group = Group::default();
    play(&mut group, "group a b c, save b c, wipe b, start b, wait 250ms, wipe c, start c, wait 250ms");
    assert_eq!(play(&mut group, "crash a b, start a, elect a"), "a leads term 2");
    let sync = play(&mut group, "wait 50ms, partition a, start b, elect c, put x at c, sync at c from x");
    assert_eq!(sync, "the sync at c succeeds");
    let put = play(&mut group, "restore_machine b c, heal, start b c, wait 50ms, put y at a");
    let is_confirmed = !put.contains("refuses") && play(&mut group, "sync at a from y") == "the sync at a succeeds";
    assert!(!is_confirmed, "the deposed leader confirms a second history");
}

/// The new machine of b has stored nothing that a lacks, but a cannot know that.
#[test]
#[should_panic(expected = "known issue: the group stays down")]
fn a_group_serves_with_one_empty_disk_and_one_replaced_machine_that_has_returned() {
    let mut group = Group::default();
    play(&mut group, "group a b c, save b, wipe b, start b, wait 250ms, crash a, restore_machine b, wipe c");
    assert_ne!(play(&mut group, "start a b c, elect a"), "a cannot win", "known issue: the group stays down");
}

#[test]
#[should_panic(expected = "known issue: the deposed leader answers")]
fn a_leader_whose_clock_stopped_during_a_pause_shows_nothing_stale() {
    let mut group = Group::default();
    let sync = play(&mut group, "group a b c, partition a, stop_clock a, elect b, put x at b, sync at b from x");
    assert_eq!(sync, "the sync at b succeeds");
    let answer = play(&mut group, "start_clock a, get at a");
    assert_ne!(answer, "a reads nothing", "known issue: the deposed leader answers");
}

/// The followers must not take the time that the leader's clock has lost for a delay, and so ignore its lease probes.
#[test]
fn lease_probes_keep_the_lead_soon_after_a_clock_was_wrong() {
    let mut group = Group::default();
    let queue = "hold heartbeats from a to b c, wait 400ms, status a";
    assert_eq!(play(&mut group, &format!("group a b c, {queue}")), "a: leader in term 1, verified");
    play(&mut group, "deliver heartbeats from a to b c, stop_clock a, wait 1s, start_clock a");
    assert_eq!(play(&mut group, "wait 2s, status a"), "a: leader in term 1, verified");
    assert_eq!(play(&mut group, queue), "a: leader in term 1, verified", "the leader steps down");
}

/// The links of a and b carry no entries. The leader's questions do not reach b, so b does not know of the stall.
#[test]
fn a_group_of_five_with_two_crawling_links_serves_within_fifteen_leases() {
    let mut group = Group::default();
    play(&mut group, "group a b c d e, hold entries from a to b c d e, hold heartbeats from a to b c d e");
    play(&mut group, "hold reports from a to b, hold entries from b to a c d e, hold heartbeats from b to a c d e");
    assert_eq!(play(&mut group, "put x at a, wait 1900ms campaigning b, status b"), "b: leader in term 2, verified");
    play(&mut group, "wait 1100ms campaigning c d e");
    let serves = ["c", "d", "e"].iter().any(|host| play(&mut group, &format!("get at {host}")).contains("reads"));
    assert!(serves, "no replica serves");
}

/// Each attempt to send x to b carries `bytes`, and then breaks. Returns whether a still leads after 15 leases.
fn leads_on_over_a_link_that_breaks_after(bytes: u64) -> bool {
    let mut group = Group::default();
    play(&mut group, "group a b c, lose entries from a to b, hold entries from a to c, hold heartbeats from a to b c");
    play(&mut group, "put x at a, wait 1s");
    for attempt in 0..3 {
        for part in 1..=6 {
            play(&mut group, &format!("received {} at b, wait 100ms", attempt * bytes + part * bytes / 6));
        }
        if !play(&mut group, "status a").starts_with("a: leader in term 1") {
            break;
        }
        play(&mut group, "deliver heartbeats from a to b, hold heartbeats from a to b, wait 100ms");
    }
    play(&mut group, "status a").starts_with("a: leader in term 1")
}

#[test]
fn failed_attempts_at_one_entry_do_not_add_up_to_progress() {
    assert!(!leads_on_over_a_link_that_breaks_after(1_800_000));
}

#[test]
fn a_leader_whose_connections_break_after_a_few_megabytes_is_replaced() {
    assert!(!leads_on_over_a_link_that_breaks_after(2_500_000));
}

/// The group's connections from a carry nothing, while other groups' bytes go on arriving. The challenges of a ask for
/// `bytes_a_lease`. Returns whether b leads after fifteen leases.
fn replaces_a_leader_with_stuck_connections(bytes_a_lease: u64) -> bool {
    let mut group = Group::default();
    play(&mut group, "group a b c, lose entries from a to b c, lose heartbeats from a to b c");
    play(&mut group, "hold reports from a to b c, put x at a");
    for step in 1..=300 {
        group.host(NodeId(0)).call(|replica, _| replica.hints().note_carried(|_| Time::ZERO));
        for mut packet in std::mem::take(&mut group.network.held) {
            if let Packet::Message(Message { body: Body::Stalled(Some(challenge)), .. }) = &mut packet {
                challenge.bytes_a_lease = bytes_a_lease;
            }
            group.network.arriving.extend([packet]);
        }
        let bytes = step * 20;
        play(&mut group, &format!("received {bytes} at b, received {bytes} at c, wait 10ms campaigning b"));
    }
    play(&mut group, "status b").contains("leader")
}

#[test]
fn other_groups_bytes_keep_no_leader_whose_own_connections_are_stuck() {
    assert!(replaces_a_leader_with_stuck_connections(0));
}

/// Only a leader of 0.1.0 asks for a speed.
#[test]
#[should_panic(expected = "known issue: the stuck leader stays")]
fn other_groups_bytes_keep_no_leader_of_the_last_release_whose_own_connections_are_stuck() {
    assert!(replaces_a_leader_with_stuck_connections(100 << 10), "known issue: the stuck leader stays");
}

#[test]
fn nobody_resigns_when_no_link_carries_large_messages() {
    let mut group = Group::default();
    play(&mut group, "group a b c, lose entries from a to b c");
    play(&mut group, "lose echoes from a to b c, lose echoes from b to a c, lose echoes from c to a b");
    play(&mut group, "put x at a, wait 10s campaigning a b c, heal, wait 1s campaigning a b c");
    assert_eq!(play(&mut group, "epochs a"), "a: epochs 1 current", "the leader gives up its tail");
}

/// For twenty leases, the links of a carry nothing but one lease probe in every `gap_ms`. Returns the epochs afterwards.
fn trickle_probes(group: &mut Group, gap_ms: u64) -> String {
    play(group, "lose entries from a to b c, lose heartbeats from a to b c, lose reports from a to b c");
    play(group, "put x at a, wait 100ms, hold lease_probes from a to b c");
    for _ in 0..4000 / gap_ms {
        if !play(group, &format!("wait {gap_ms}ms campaigning b c, status a")).starts_with("a: leader") {
            break;
        }
        play(group, "trickle lease_probes from a to b c");
    }
    play(group, "heal, wait 1s campaigning a b c, epochs b")
}

fn with_faulty_followers() -> Group {
    let mut group = Group::default();
    play(&mut group, "group a b c, lose echoes from b to a c, lose echoes from c to a b");
    group
}

/// Each link carries seven probes a second, and a probe in every heartbeat would leave over a hundred in each queue.
#[test]
fn a_leader_fills_no_narrow_link_with_probes() {
    let mut group = with_faulty_followers();
    play(&mut group, "lose entries from a to b c, lose heartbeats from a to b c, lose reports from a to b c");
    play(&mut group, "put x at a, hold lease_probes from a to b c");
    for _ in 0..28 {
        play(&mut group, "wait 140ms campaigning b c, trickle lease_probes from a to b c");
    }
    assert!(play(&mut group, "status a").starts_with("a: leader"));
    assert!(group.network.held.len() < 40, "{} probes are queued", group.network.held.len());
}

#[test]
fn a_leader_whose_probes_queue_stays_if_no_link_is_better() {
    for gap_ms in [40, 70, 100, 140] {
        assert_eq!(trickle_probes(&mut with_faulty_followers(), gap_ms), "b: epochs 1 current");
    }
}

#[test]
fn a_leader_whose_probes_queue_is_replaced_if_other_links_are_better() {
    let mut group = Group::default();
    play(&mut group, "group a b c");
    assert_ne!(trickle_probes(&mut group, 100), "b: epochs 1 current");
}

/// c can no longer answer, so without that news a would count too few followers to resign.
#[test]
fn a_stalled_leader_hears_of_a_later_term_although_no_append_arrives() {
    let mut group = Group::default();
    play(&mut group, "group a b c, sync at a, lose messages from a to c, wait 10ms, sync at a");
    play(&mut group, "hold messages from a to b, lose messages from c to a, wait 190ms campaigning c");
    assert_eq!(play(&mut group, "deliver messages from a to b, status c"), "c: candidate in term 2, verified");
    play(&mut group, "heal, lose entries from a to b c, lose heartbeats from a to b c, put x at a, wait 1s");
    assert!(!play(&mut group, "status a").contains("leader"));
}

#[test]
fn a_leader_stays_although_no_link_carries_a_probe_in_every_lease() {
    let epochs = trickle_probes(&mut with_faulty_followers(), 250);
    assert_eq!(epochs, "b: epochs 1 current", "the narrow links pass for a partition");
}

/// The links of a carry 1.6 MB a second, and the others are fast.
#[test]
#[should_panic(expected = "known issue: the slow leader stays")]
fn a_leader_whose_links_alone_are_slow_is_replaced_within_twelve_leases() {
    let mut group = Group::default();
    play(&mut group, "group a b c, hold entries from a to b c, hold heartbeats from a to b c");
    play(&mut group, "put x at a, wait 1s campaigning b");
    for (bytes, time) in [(640_000, "400ms"), (1_280_000, "400ms"), (1_920_000, "200ms"), (2_560_000, "400ms")] {
        play(&mut group, &format!("received {bytes} at b, wait {time} campaigning b"));
    }
    assert_eq!(play(&mut group, "status b"), "b: leader in term 2, verified", "known issue: the slow leader stays");
}

/// A fault of a's links ends at some time before its deadline, and then every link fails.
#[test]
fn a_link_test_from_before_every_link_failed_costs_no_tail() {
    for fault in (1000..1500).step_by(100) {
        let mut group = Group::default();
        play(&mut group, &format!("group a b c, lose entries from a to b c, put x at a, wait {fault}ms, heal"));
        assert_eq!(play(&mut group, "wait 50ms, fate x at a"), "x is durable");
        play(&mut group, "lose echoes from a to b c, lose echoes from b to a c, lose echoes from c to a b");
        play(&mut group, "lose entries from a to b c, put y at a, wait 10s campaigning a b c");
        let epochs = play(&mut group, "heal, wait 1s campaigning a b c, epochs a");
        assert_eq!(epochs, "a: epochs 1 current", "the leader believes an old test");
    }
}

#[test]
fn a_leader_is_replaced_within_fifteen_leases_once_a_shared_fault_is_its_own() {
    for shared in (4000..6000).step_by(250) {
        let mut group = Group::default();
        play(&mut group, "group a b c, lose entries from a to b c, lose echoes from b to a c");
        play(&mut group, &format!("lose echoes from c to a b, put x at a, wait {shared}ms campaigning b"));
        let status = play(&mut group, "heal, lose entries from a to b c, wait 3s campaigning b, status b");
        assert_eq!(status, "b: leader in term 2, verified", "the faulty leader stays");
    }
}

/// The links of a pass the echo of x, and nothing large.
#[test]
fn a_home_that_restarts_with_no_tail_stays_a_follower_while_its_links_drop_large_messages() {
    let mut group = Group::default();
    play(
        &mut group,
        "group a b c, lose large_messages from a to b c, crash a, elect b, start a, put x at b, wait 400ms",
    );
    play(&mut group, "put y at b, wait 2s, hand over from b to a");
    assert!(!play(&mut group, "status a").contains("leader"), "the home leads again");
    assert!(
        play(&mut group, "heal, wait 4s, hand over from b to a, status a").contains("leader"),
        "the home never leads"
    );
}

/// The links of a pass everything at first.
#[test]
fn a_follower_is_not_handed_the_lead_once_its_links_begin_to_drop_large_messages() {
    let mut group = Group::default();
    play(&mut group, "group a b c, crash a, elect b, start a, put x at b, wait 400ms");
    play(&mut group, "lose echoes from a to b c, put y at b, wait 2s, hand over from b to a");
    assert!(!play(&mut group, "status a").contains("leader"), "the home leads again");
}

#[test]
#[should_panic(expected = "known issue: the group waits for the absent replica")]
fn a_majority_serves_although_one_of_it_rebooted_before_the_write_off() {
    let mut group = Group::default();
    assert_eq!(play(&mut group, "group a b c, crash c, put x at a, sync at a"), "the sync at a succeeds");
    let election = play(&mut group, "power_off a, start a, elect a");
    let is_down = election.ends_with("a cannot win") && play(&mut group, "elect b").ends_with("b cannot win");
    assert!(!is_down, "known issue: the group waits for the absent replica");
}

#[test]
fn a_group_with_no_writes_outlasts_a_reboot_long_after_a_followers_disk_has_hung() {
    let mut group = Group::default();
    play(&mut group, "set write_off_after 2s, group a b c, stall_disk c, wait 10s, power_off b, start b, wait 250ms");
    let put = play(&mut group, "put y at a");
    let is_confirmed = !put.contains("refuses") && play(&mut group, "sync at a from y") == "the sync at a succeeds";
    assert!(is_confirmed, "the reboot stops the group");
}

#[test]
#[should_panic(expected = "known issue: the stalled leader passes for a dead one")]
fn a_put_survives_a_stall_of_its_leader_alone() {
    let mut group = Group::default();
    play(&mut group, "group a b c, lose entries from a to b c, put x at a, pause a, heal, wait 400ms campaigning b c");
    let fate = play(&mut group, "resume a, wait 1s campaigning a b c, fate x at b");
    assert_eq!(fate, "x is durable", "known issue: the stalled leader passes for a dead one");
}

#[test]
fn a_hung_disk_is_written_off_although_no_leader_lasts_for_the_whole_delay() {
    let mut group = Group::default();
    play(&mut group, "set write_off_after 2s, group a b c, stall_disk c");
    for _ in 0..3 {
        play(&mut group, "hand over from a to b, wait 1500ms, hand over from b to a, wait 1500ms");
    }
    let membership = play(&mut group, "membership a");
    assert!(membership.contains("written off"), "each leader counts from its own election");
}

#[test]
fn a_follower_whose_links_drop_large_messages_wins_no_election() {
    let mut group = Group::default();
    play(&mut group, "group a b c, lose large_messages from b to a c, wait 10s, crash a, wait 250ms campaigning b");
    assert!(!play(&mut group, "status b").contains("leader"), "the faulty follower leads");
}

#[test]
fn a_follower_whose_links_drop_large_messages_wins_no_election_after_a_death_notice() {
    let mut group = Group::default();
    play(&mut group, "group a b c, lose large_messages from b to a c, wait 10s, kill a, wait 250ms campaigning b");
    assert!(!play(&mut group, "status b").contains("leader"), "the faulty follower leads");
}

/// Another of the host's groups may hear of the pass.
#[test]
fn after_a_death_notice_a_follower_soon_looks_again_whether_its_links_have_passed() {
    let mut group = Group::default();
    play(&mut group, "group a b c, wait 10s, lose large_messages from b to c, kill a, wait 1ms campaigning b");
    let is_due = |millis| move |it: &mut Replica, now| it.status().is_retry_due(now + Duration::from_millis(millis));
    assert_eq!([0, 4].map(|millis| group.host(NodeId(1)).call(is_due(millis))), [Some(false), Some(true)]);
}

/// A node's shards would otherwise use up its turns at retrying before the pass has come.
#[test]
fn only_the_first_looks_for_a_pass_belong_to_the_retry_that_was_held() {
    let mut group = Group::default();
    play(&mut group, "group a b c, wait 10s, lose large_messages from b to c");
    let is_held = |group: &mut Group| group.host(NodeId(1)).call(|it, now| it.status().is_retry_held(now));
    assert_eq!(is_held(&mut group), Some(false));
    for (steps, expected) in [("kill a, wait 1ms", true), ("wait 20ms", true), ("wait 40ms", false)] {
        play(&mut group, &format!("{steps} campaigning b"));
        assert_eq!(is_held(&mut group), Some(expected), "{steps}");
    }
}

#[test]
fn a_follower_whose_links_drop_large_messages_is_not_the_successor_of_a_leader_that_stops() {
    let mut group = Group::default();
    play(&mut group, "group a b c, lose large_messages from b to a c, wait 10s, retire a, hand over from a to b");
    assert_eq!(play(&mut group, "wait 150ms, status c"), "c: leader in term 2, verified");
}

/// Only b has x, which is durable, so c cannot win.
#[test]
#[should_panic(expected = "known issue: the faulty follower keeps the lead")]
fn a_follower_whose_links_drop_large_messages_leaves_the_lead_that_only_it_could_win() {
    let mut group = Group::default();
    play(&mut group, "group a b c, lose entries from a to c, put x at a, sync at a, lose large_messages from b to a c");
    let status = play(&mut group, "kill a, wait 2s campaigning b c, status b");
    assert!(!status.contains("leader"), "known issue: the faulty follower keeps the lead");
}

/// Every message takes 40 ms, and nothing stalls.
#[test]
#[should_panic(expected = "known issue: the delay passes for a stall")]
fn a_failover_over_long_links_takes_a_lease_and_three_round_trips() {
    let mut group = Group::default();
    play(&mut group, "hold messages from a to b c, hold messages from b to a c, hold messages from c to a b");
    play(&mut group, "create a b c");
    let mut on_the_way = VecDeque::from_iter((1..40).map(|_| Vec::new()));
    let mut run = |group: &mut Group, ms: u32, host: &str| {
        for _ in 0..ms {
            on_the_way.push_back(std::mem::take(&mut group.network.held));
            group.network.arriving.extend(on_the_way.pop_front().unwrap());
            play(group, &format!("wait 1ms campaigning {host}"));
        }
        play(group, &format!("status {host}"))
    };
    assert!(run(&mut group, 5000, "a").contains("leader"));
    play(&mut group, "crash a");
    let is_in_time = run(&mut group, 440, "b").contains("leader");
    assert!(run(&mut group, 5000, "b").contains("leader"));
    assert!(is_in_time, "known issue: the delay passes for a stall");
}

/// The links of a carry 1 MB a second, and x takes twenty leases to cross them.
#[test]
#[should_panic(expected = "known issue: the slow leader takes another write")]
fn a_leader_whose_last_tail_took_twenty_leases_takes_no_second_one() {
    let mut group = Group::default();
    play(&mut group, "group a b c, hold entries from a to b c, hold heartbeats from a to b c");
    play(&mut group, "put x at a");
    for step in 1..=80 {
        play(&mut group, &format!("received {} at b, wait 50ms campaigning b", step * 50_000));
    }
    play(&mut group, "deliver entries from a to b c, deliver heartbeats from a to b c, wait 200ms campaigning b");
    assert_eq!(play(&mut group, "fate x at b"), "x is durable");
    assert!(play(&mut group, "put y at a").contains("refuses"), "known issue: the slow leader takes another write");
}

/// The link of a is so narrow that its small messages queue for fifteen leases, while other groups' bytes go on arriving.
#[test]
#[should_panic(expected = "known issue: the followers wait for a leader that has left")]
fn a_leader_whose_link_cannot_carry_its_release_is_replaced_within_fifteen_leases() {
    let mut group = Group::default();
    play(&mut group, "group a b c, hold entries from a to b c, put x at a, wait 800ms, deliver entries from a to b c");
    assert_eq!(play(&mut group, "fate x at a"), "x is durable");
    play(&mut group, "hold messages from a to b c, step_down a");
    for bytes in 1..=60 {
        play(&mut group, &format!("received {bytes} at b, received {bytes} at c, wait 50ms campaigning b"));
    }
    let in_time = play(&mut group, "get at b");
    assert_eq!(play(&mut group, "deliver messages from a to b c, wait 2s campaigning b, get at b"), "b reads x");
    assert_eq!(in_time, "b reads x", "known issue: the followers wait for a leader that has left");
}

/// The entries that c lacks take over five leases to reach it.
#[test]
#[should_panic(expected = "known issue: the new leader waits for the follower")]
fn a_failover_does_not_last_until_the_only_other_replica_has_caught_up() {
    let mut group = Group::default();
    let sync = play(&mut group, "group a b c, lose entries from a to c, put x at a, sync at a");
    assert_eq!(sync, "the sync at a succeeds");
    let early = play(&mut group, "hold entries from b to c, kill a, wait 1s campaigning b, get at b");
    assert_eq!(play(&mut group, "deliver entries from b to c, wait 500ms campaigning b, get at b"), "b reads x");
    assert_eq!(early, "b reads x", "known issue: the new leader waits for the follower");
}
