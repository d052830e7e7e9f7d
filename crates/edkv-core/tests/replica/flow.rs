//! Flow control, in a group whose followers' disks store only so many bytes a second.

use std::time::Duration;

use ed_raft::{Refusal, Time};
use edkv_core::flow::tuning::{BATCH_INTERVAL, INTERVAL, LONGEST_BEAT};
use edkv_core::flow::{Load, WriteRate};
use edkv_core::node::{Conditions, Round};
use edkv_core::replica::DiskLimits;
use edkv_wire::resp::Writer;

use crate::group::Group;

const VALUE: [u8; 1000] = [0; 1000];
/// About twenty puts in each millisecond.
const DISK_BYTES_PER_SECOND: u64 = 20 << 20;

/// A connection, and what became of its puts.
#[derive(Default)]
pub(crate) struct Client {
    rate: WriteRate,
    taken: u32,
    pub(crate) throttled: u32,
    pub(crate) refused: u32,
}

impl Client {
    /// Sends so many puts, unless one of them has to wait.
    fn send(&mut self, group: &mut Group, puts: u32) {
        self.send_values(group, puts, &VALUE);
    }

    fn send_values(&mut self, group: &mut Group, puts: u32, value: &[u8]) {
        let (set, args, now) = (edkv_store::lookup(b"set").unwrap(), [b"set", &b"k"[..], value], group.now);
        self.rate.set_request_bytes(value.len());
        for _ in 0..puts {
            let admitted = group.shards[0].admit(now, &mut self.rate, |shard| {
                shard.execute(now, &mut Writer::default(), |keys, out| keys.run(set, &args, out))
            });
            match admitted {
                Ok(Ok(_)) => self.taken += 1,
                Ok(Err(Refusal::WindowFull)) => return self.refused += 1,
                Ok(Err(refusal)) => panic!("{refusal}"),
                Err(_) => return self.throttled += 1,
            }
        }
    }
}

fn with_narrow_disks(nodes: &[u32]) -> Group {
    let mut group = Group::new();
    group.disk_rates.extend(nodes.iter().map(|&node| (node, DISK_BYTES_PER_SECOND)));
    group
}

/// Runs for so many milliseconds, with each client sending so many puts in each. Returns the tail's greatest age.
pub(crate) fn run(group: &mut Group, millis: u32, clients: &mut [(&mut Client, u32)]) -> Duration {
    let tick = |_| {
        clients.iter_mut().for_each(|(client, puts)| client.send(group, *puts));
        // A node whose disk is the bottleneck is busy for as long as that disk's queue lasts.
        for &node in group.disk_rates.keys() {
            let ends = group.flushes.iter().filter(|flush| flush.0 == node).map(|flush| flush.1);
            let queue = ends.max().unwrap_or(Time::ZERO) - group.now.time;
            group.shards[node as usize].set_load(Load::new(queue, Duration::ZERO, 0));
        }
        group.tick();
        group.shards[0].replica().tail(group.now.time).expect("the leader stays").age
    };
    (0..millis).map(tick).max().unwrap_or_default()
}

#[test]
fn a_flood_waits_at_its_client_and_a_quiet_client_does_not() {
    let (mut group, mut flood) = (with_narrow_disks(&[1, 2]), Client::default());
    run(&mut group, 1000, &mut [(&mut flood, 200)]);

    let (taken, mut quiet) = (flood.taken, Client::default());
    let longest_commit = run(&mut group, 1000, &mut [(&mut flood, 200), (&mut quiet, 1)]);
    assert_eq!((quiet.taken, quiet.throttled, quiet.refused), (1000, 0, 0));
    assert!(longest_commit < Duration::from_millis(15), "a sync would take {longest_commit:?}");
    let carried = u64::from(flood.taken - taken + quiet.taken) * VALUE.len() as u64;
    assert!(carried > DISK_BYTES_PER_SECOND * 85 / 100, "only {carried} bytes were carried");
}

#[test]
fn floods_share_what_is_carried_whichever_comes_first() {
    let (mut group, mut first, mut second) = (with_narrow_disks(&[1, 2]), Client::default(), Client::default());
    run(&mut group, 1000, &mut [(&mut first, 200), (&mut second, 200)]);
    (first.taken, second.taken) = (0, 0);
    run(&mut group, 1000, &mut [(&mut first, 200), (&mut second, 200)]);
    assert!(3 * second.taken > first.taken, "{} against {}", second.taken, first.taken);
}

#[test]
fn large_puts_do_not_starve_a_steady_client_even_if_each_has_a_new_connection() {
    for (bytes, reconnects) in [(1 << 20, true), (1 << 20, false), (128 << 10, true)] {
        let (mut group, value) = (with_narrow_disks(&[1, 2]), vec![0; bytes]);
        let (mut large, mut steady, mut most_waiting) = (Client::default(), Client::default(), 0);
        // The steady client has two more puts in each millisecond, and sends all that are waiting. Like our
        // clients, it pauses after a refusal.
        let mut resumes_at = 0;
        for ms in 0..10_000 {
            if reconnects {
                large.rate = WriteRate::default();
            }
            large.send_values(&mut group, 1, &value);
            let waiting = 2 * ms - steady.taken;
            run(&mut group, 1, &mut [(&mut steady, if ms < resumes_at { 0 } else { waiting })]);
            if std::mem::take(&mut steady.refused) > 0 {
                resumes_at = ms + 50;
            }
            most_waiting = most_waiting.max(waiting);
        }
        let outcome = format!("{bytes}, {reconnects}: {} large puts, a wait of {} ms", large.taken, most_waiting / 2);
        assert!(
            most_waiting < 2 * 1500 && u64::from(large.taken) * bytes as u64 > 5 * DISK_BYTES_PER_SECOND,
            "{outcome}"
        );
    }
}

#[test]
fn writers_do_not_wait_for_a_new_home_whose_disk_is_too_slow_for_a_handover() {
    let (mut group, mut client, flush) = (Group::new(), Client::default(), Duration::from_millis(250));
    group.set_target(&[0, 1, 2, 3], &[]);
    group.slow_disks = (0..4).map(|node| (node, flush)).collect();
    group.shards.iter_mut().for_each(|shard| shard.set_load(Load::new(Duration::ZERO, flush, 0)));
    run(&mut group, 3000, &mut [(&mut client, 1)]);
    let before = std::mem::take(&mut client.taken);
    group.shards.iter_mut().for_each(|shard| shard.set_home(ed_raft::NodeId(1)));
    run(&mut group, 3000, &mut [(&mut client, 1)]);
    assert!(client.taken > before / 2, "{before} puts before the change of home, and {} after", client.taken);
}

#[test]
fn slow_flushes_hold_no_put_on_nodes_that_never_rest() {
    let (mut group, mut client, flush) = (Group::new(), Client::default(), Duration::from_millis(80));
    for node in 0..3 {
        group.slow_disks.insert(node, flush);
        group.shards[node as usize].set_load(Load::new(Duration::from_secs(1), flush, 0));
    }
    run(&mut group, 2000, &mut [(&mut client, 5)]);
    assert_eq!((client.throttled, client.refused), (0, 0));
}

#[test]
fn a_thread_that_finishes_each_batch_before_the_next_holds_no_put_but_one_that_never_rests_does() {
    let burst = BATCH_INTERVAL - Duration::from_millis(1);
    let held = [burst, INTERVAL].map(|awake| {
        let (mut group, mut client) = (Group::new(), Client::default());
        group.slow_disks = (0..3).map(|node| (node, 2 * burst)).collect();
        group.shards.iter_mut().for_each(|shard| shard.set_load(Load::saturated(awake, Duration::ZERO, 0)));
        run(&mut group, 1000, &mut [(&mut client, 20)]);
        client.throttled > 0
    });
    assert_eq!(held, [false, true]);
}

#[test]
fn a_follower_puts_off_its_flushes_only_while_nobody_waits_on_its_leaders_node() {
    for is_unawaited in [false, true] {
        let (mut group, mut round, mut load) = (Group::new(), Round::default(), Load::default());
        load.is_unawaited = is_unawaited;
        group.shards[0].set_load(load);
        run(&mut group, 100, &mut [(&mut Client::default(), 1)]);
        let conditions = Conditions {
            now: group.now,
            resources: Default::default(),
            load: Load::default(),
            replicas: 1,
            is_catching_up: false,
            may_transfer: false,
            received_from: &mut |_| 0,
        };
        round.poll(&mut group.shards[1], conditions);
        assert_eq!(round.flow.put_off_flush(group.now.time, 1, LONGEST_BEAT).is_some(), is_unawaited);
    }
}

/// These are the bytes of two million small puts a second.
#[test]
fn a_hot_shard_is_not_held_to_a_fixed_number_of_bytes_in_a_round_trip() {
    let (mut group, mut client, round_trip) = (Group::new(), Client::default(), Duration::from_millis(12));
    group.slow_disks = (0..3).map(|node| (node, round_trip)).collect();
    run(&mut group, 500, &mut [(&mut client, 300)]);
    (client.throttled, client.refused) = (0, 0);
    let longest_commit = run(&mut group, 200, &mut [(&mut client, 300)]);
    assert_eq!((client.throttled, client.refused), (0, 0));
    assert!(longest_commit < Duration::from_millis(20), "a sync would take {longest_commit:?}");
}

#[test]
fn a_limit_that_suited_quick_flushes_grows_once_flushes_are_slow() {
    let (mut group, mut client) = (with_narrow_disks(&[1, 2]), Client::default());
    run(&mut group, 1000, &mut [(&mut client, 200)]);
    group.disk_rates.clear();
    for node in 0..3 {
        group.slow_disks.insert(node, INTERVAL);
        group.shards[node as usize].set_load(Load::new(Duration::ZERO, INTERVAL, 0));
    }
    run(&mut group, 1500, &mut [(&mut client, 10)]);
    (client.throttled, client.refused) = (0, 0);
    run(&mut group, 1000, &mut [(&mut client, 10)]);
    assert_eq!((client.throttled, client.refused), (0, 0));
}

#[test]
fn the_limit_is_lifted_once_a_flood_has_ended() {
    let (mut group, mut client) = (with_narrow_disks(&[1, 2]), Client::default());
    run(&mut group, 1000, &mut [(&mut client, 200)]);
    assert!(client.throttled > 0);

    run(&mut group, 1000, &mut [(&mut client, 5)]);
    client.throttled = 0;
    run(&mut group, 1, &mut [(&mut client, 1000)]);
    assert_eq!(client.throttled, 0);
}

#[test]
fn one_slow_follower_and_a_hiccup_of_the_other_hold_no_put() {
    let (mut group, mut client) = (with_narrow_disks(&[2]), Client::default());
    run(&mut group, 1000, &mut [(&mut client, 40)]);
    group.slow_disks.insert(1, INTERVAL / 2);
    run(&mut group, 1, &mut [(&mut client, 40)]);
    group.slow_disks.clear();
    run(&mut group, 1000, &mut [(&mut client, 40)]);
    assert_eq!((client.throttled, client.refused), (0, 0));
}

#[test]
fn a_follower_that_is_only_a_little_too_slow_holds_no_put() {
    let (mut group, mut client) = (with_narrow_disks(&[2]), Client::default());
    for _ in 0..300 {
        run(&mut group, 1, &mut [(&mut client, 240)]);
        run(&mut group, 9, &mut []);
    }
    assert_eq!((client.throttled, client.refused), (0, 0));
}

#[test]
fn a_burst_that_queues_for_less_than_an_interval_holds_no_put() {
    let (mut group, mut client) = (with_narrow_disks(&[1, 2]), Client::default());
    run(&mut group, 35, &mut [(&mut client, 40)]);
    run(&mut group, 500, &mut [(&mut client, 5)]);
    assert_eq!((client.throttled, client.refused), (0, 0));
}

#[test]
fn a_queue_that_drains_holds_no_put_but_one_that_stays_does() {
    let held = [14, 20].map(|puts| {
        let (mut group, mut client) = (with_narrow_disks(&[1, 2]), Client::default());
        run(&mut group, 1, &mut [(&mut client, 1400)]);
        run(&mut group, 600, &mut [(&mut client, puts)]);
        client.throttled > 0
    });
    assert_eq!(held, [false, true]);
}

#[test]
fn a_follower_catches_up_under_a_flood() {
    let (mut group, mut flood) = (with_narrow_disks(&[1]), Client::default());
    group.cut_off.insert(2);
    run(&mut group, 500, &mut [(&mut flood, 200)]);
    group.cut_off.clear();
    group.disk_rates.insert(2, 2 * DISK_BYTES_PER_SECOND);
    run(&mut group, 2000, &mut [(&mut flood, 200)]);
    let lag = group.shards[0].replica().peers().lag(ed_raft::NodeId(2)).unwrap();
    assert!(lag < 1000, "the follower lacks {lag} entries");
}

#[test]
fn a_follower_that_is_no_faster_than_the_quorum_catches_up_under_a_flood() {
    let (mut group, mut flood) = (with_narrow_disks(&[1, 2]), Client::default());
    run(&mut group, 1000, &mut [(&mut flood, 200)]);
    group.cut_off.insert(2);
    run(&mut group, 100, &mut [(&mut flood, 200)]);
    group.cut_off.clear();
    run(&mut group, 2000, &mut [(&mut flood, 200)]);
    let lag = group.shards[0].replica().peers().lag(ed_raft::NodeId(2)).unwrap();
    assert!(lag < 500, "the follower lacks {lag} entries");
}

/// Floods disks of so many MiB a second that no node reports as busy, so only the bound on bytes in flight holds entries
/// back. Returns the MiB a second taken, and node 2's greatest lag, once the window has filled and drained again.
fn flood_unreported(disks: [u64; 2]) -> (u64, u64) {
    let (mut group, mut flood) = (Group::new(), Client::default());
    group.disk_rates.extend([(1, disks[0] << 20), (2, disks[1] << 20)]);
    let mut flood_for = |millis| {
        flood.taken = 0;
        let lags = (0..millis).map(|_| {
            flood.send(&mut group, 60);
            group.tick();
            group.shards[0].replica().peers().lag(ed_raft::NodeId(2)).unwrap()
        });
        let lag = lags.max().unwrap();
        ((u64::from(flood.taken) * VALUE.len() as u64 * 1000 / millis) >> 20, lag)
    };
    flood_for(2000);
    flood_for(4000)
}

#[test]
fn a_follower_that_is_a_little_slower_than_the_quorum_keeps_up_with_a_flood() {
    let (rate, lag) = flood_unreported([40, 32]);
    // The log keeps 4 MiB for a follower, which is 4,000 of these entries.
    assert!(rate >= 28 && lag < 4000, "{rate} MiB a second, and a lag of {lag} entries");
}

#[test]
fn a_follower_that_is_under_half_as_fast_as_the_quorum_does_not_slow_a_flood() {
    let (rate, _) = flood_unreported([40, 12]);
    assert!(rate >= 35, "{rate} MiB a second");
}

/// Floods slow disks with values of 1 MB. Returns the longest wait of the writer in the six seconds after `fault`, which comes
/// after so many `millis`.
fn longest_wait_after(millis: u32, fault: impl FnOnce(&mut Group)) -> Duration {
    let (mut group, mut flood, value) = (Group::new(), Client::default(), vec![0; 1_000_000]);
    group.disk_rates.extend([1, 2].map(|node| (node, 5 << 20)));
    let mut flood_for = |group: &mut Group, millis| {
        let mut taken_at = group.now.time;
        let wait = |_| {
            flood.send_values(group, 20, &value);
            taken_at = if std::mem::take(&mut flood.taken) > 0 { group.now.time } else { taken_at };
            run(group, 1, &mut []);
            group.now.time - taken_at
        };
        (0..millis).map(wait).max().unwrap_or_default()
    };
    flood_for(&mut group, millis);
    fault(&mut group);
    flood_for(&mut group, 6000)
}

#[test]
fn a_writer_of_large_values_waits_for_no_dead_follower() {
    for millis in [0, 2000, 3100] {
        // The other follower takes up to 0.6 s for the values that are in flight at the start.
        let wait = longest_wait_after(millis, |group| _ = group.cut_off.insert(2));
        assert!(wait < Duration::from_millis(650), "a wait of {wait:?}, after {millis} ms");
    }
}

#[test]
fn a_writer_of_large_values_waits_for_a_hung_disk_only_until_that_has_shown() {
    for millis in [0, 2000, 3100] {
        let wait = longest_wait_after(millis, |group| {
            group.disk_rates.remove(&2);
            group.slow_disks.insert(2, Duration::from_secs(100));
        });
        assert!(wait < 6 * Duration::from_millis(200), "a wait of {wait:?}, after {millis} ms");
    }
}

#[test]
fn catching_up_starts_slowly_again_after_each_outage() {
    let (mut group, mut client) = (Group::new(), Client::default());
    // The first time, the follower takes its backlog as fast as it is sent, and the limit grows.
    for flush in [Duration::ZERO, INTERVAL] {
        group.cut_off.insert(2);
        run(&mut group, 1000, &mut [(&mut client, 3)]);
        group.cut_off.clear();
        group.slow_disks.insert(2, flush);
        run(&mut group, 80, &mut []);
        let in_flight = group.shards[0].replica().followers().last().unwrap().in_flight_bytes;
        assert!(flush.is_zero() || (1..16 << 10).contains(&in_flight), "{in_flight} bytes are in flight");
        group.wait();
    }
}

#[test]
fn catching_up_gathers_speed_although_every_flush_is_slow() {
    let mut group = Group::new();
    group.cut_off.insert(2);
    run(&mut group, 1000, &mut [(&mut Client::default(), 3)]);
    group.cut_off.clear();
    group.slow_disks.insert(2, INTERVAL);
    group.shards[2].set_load(Load::new(Duration::ZERO, INTERVAL, 0));
    (0..3).for_each(|_| group.wait());
    assert_eq!(group.shards[0].replica().peers().lag(ed_raft::NodeId(2)), Some(0));
}

#[test]
fn catching_up_gathers_speed_although_the_follower_often_stalls() {
    let mut group = Group::new();
    group.cut_off.insert(2);
    run(&mut group, 1000, &mut [(&mut Client::default(), 3)]);
    group.slow_disks.insert(2, INTERVAL);
    group.shards[2].set_load(Load::starved(3 * INTERVAL, INTERVAL, 0));
    for _ in 0..10 {
        group.cut_off.clear();
        run(&mut group, 800, &mut []);
        group.cut_off.insert(2);
        run(&mut group, 220, &mut []);
    }
    assert_eq!(group.shards[0].replica().peers().lag(ed_raft::NodeId(2)), Some(0));
}

#[test]
fn pacing_ends_with_the_overload_although_a_follower_still_lags() {
    let (mut group, mut client) = (with_narrow_disks(&[1]), Client::default());
    group.disk_rates.insert(2, DISK_BYTES_PER_SECOND / 100);
    run(&mut group, 3000, &mut [(&mut client, 200)]);
    // This is more than paced writers get, and less than the quorum takes.
    run(&mut group, 4000, &mut [(&mut client, 15)]);
    (client.throttled, client.refused) = (0, 0);
    run(&mut group, 4000, &mut [(&mut client, 15)]);
    assert_eq!((client.throttled, client.refused), (0, 0));
}

#[test]
fn a_leader_whose_writes_wait_for_other_shards_flushes_resigns_but_not_one_whose_disk_is_only_full() {
    for is_hung in [false, true] {
        let mut group = Group::new();
        for ms in 0..3_000 {
            let pause = Some(Duration::from_millis(if is_hung { ms } else { 0 }));
            group.shards[0].set_disk_limits(DiskLimits { pause, ..DiskLimits::default() });
            group.tick();
        }
        assert_eq!((1..3).any(|node| group.set(node, b"trip", b"paid").is_ok()), is_hung);
    }
}

#[test]
fn a_quiet_client_does_not_wait_for_a_new_home() {
    let (mut group, mut flood, mut quiet) = (with_narrow_disks(&[1, 2]), Client::default(), Client::default());
    run(&mut group, 1000, &mut [(&mut flood, 200), (&mut quiet, 1)]);
    group.disk_rates.remove(&2);
    group.slow_disks.insert(2, Duration::from_secs(60));
    run(&mut group, 30, &mut [(&mut flood, 200), (&mut quiet, 1)]);
    group.shards.iter_mut().for_each(|shard| shard.set_home(ed_raft::NodeId(2)));
    quiet = Client::default();
    run(&mut group, 2000, &mut [(&mut flood, 200), (&mut quiet, 1)]);
    assert_eq!((quiet.throttled, quiet.refused), (0, 0));
}

/// Node 0 has just handed over, and will not do so again for five leases.
#[test]
fn writers_do_not_wait_for_a_new_home_during_the_pause_between_handovers() {
    let (mut group, mut flood) = (with_narrow_disks(&[1, 2]), Client::default());
    let config = ed_raft::Config { lease: Duration::from_secs(2), ..Default::default() };
    group.shards.iter_mut().for_each(|shard| shard.configure(config.clone()));
    for home in [1, 0] {
        group.shards.iter_mut().for_each(|shard| shard.set_home(ed_raft::NodeId(home)));
        while group.serving() != [home] {
            group.tick();
        }
    }
    run(&mut group, 2000, &mut [(&mut flood, 200)]);
    let before = std::mem::take(&mut flood.taken);
    group.shards.iter_mut().for_each(|shard| shard.set_home(ed_raft::NodeId(1)));
    run(&mut group, 2000, &mut [(&mut flood, 200)]);
    assert!(flood.taken > before / 4 * 3, "{before} puts before the change of home, and {} after", flood.taken);
}
