//! What a replica does when its node is short of memory.

use std::time::Duration;

use ed_raft::Refusal;
use edkv_core::replica::{Budget, Shortage};
use edkv_wire::resp::Writer;

use crate::group::Group;

static LARGE: [u8; 100_000] = [0; 100_000];

#[test]
fn a_full_follower_stops_growth_for_as_long_as_it_is_heard_from_if_the_other_is_nearly_full_too() {
    let mut group = Group::new();
    group.shards[2].set_shortage(Shortage { free_for_keys: Some(1 << 20), ..Shortage::default() });
    group.shards[1].set_shortage(Shortage { free_for_keys: Some(0), ..Shortage::default() });
    group.wait();
    group.set(0, b"k", b"v").unwrap();
    assert_eq!(group.shards[0].store().len(), 0);

    group.cut_off.insert(1);
    group.wait();
    group.set(0, b"k", b"v").unwrap();
    assert_eq!(group.shards[0].store().len(), 1);
}

/// The copies are pipelined, so all of them run before the followers can report again.
#[test]
fn many_copies_together_take_no_more_than_the_followers_have_free() {
    const LIMIT: u64 = 500_000;
    let mut group = Group::new();
    let run = |group: &mut Group, args: &[&[u8]]| {
        let spec = edkv_store::lookup(args[0]).unwrap();
        group.shards[0].execute(group.now, &mut Writer::default(), |keys, out| keys.run(spec, args, out))
    };
    let wait_within_limit = |group: &mut Group| {
        for _ in 0..2_000 {
            for follower in &mut group.shards[1..3] {
                let free_for_keys = LIMIT.saturating_sub(follower.usage().keys);
                follower.set_budget(Budget { free_for_keys, ..Budget::default() });
                follower.set_shortage(Shortage { free_for_keys: Some(free_for_keys), ..Shortage::default() });
            }
            group.tick();
        }
    };
    run(&mut group, &[b"hset", b"hash", b"field", &LARGE]).unwrap();
    wait_within_limit(&mut group);
    (0..20).for_each(|copy| _ = run(&mut group, &[b"copy", b"hash", &[copy]]));
    wait_within_limit(&mut group);
    let bytes = group.shards[1].usage().keys;
    assert!(group.shards[1].store().len() > 1, "no copy was made");
    assert!(bytes <= LIMIT, "copies pass the followers' limit, to {bytes} bytes");
}

#[test]
fn a_write_beyond_the_shards_part_is_held_and_smaller_ones_pass_it() {
    let mut group = Group::new();
    group.shards[0].set_budget(Budget { window: Some(10_000), ..Budget::default() });
    assert_eq!(group.set(0, b"large", &LARGE), Err(Refusal::WindowFull));
    assert_eq!(group.set(0, b"small", b"v"), Ok(()));
}

#[test]
fn past_the_budget_writes_wait_for_a_snapshot_to_be_read() {
    let mut group = Group::new();
    let mut snapshot = group.shards[0].store().snapshot();
    assert_eq!(group.set(0, b"k", b"1"), Ok(()));
    group.shards[0].set_budget(Budget { snapshot: Some(10_000), ..Budget::default() });
    assert_eq!(group.set(0, b"k", b"1"), Ok(()), "a small shard keeps little alive");
    group.shards[0].set_budget(Budget { snapshot: Some(10), ..Budget::default() });
    assert_eq!(group.set(0, b"k", b"2"), Err(Refusal::WindowFull));
    while snapshot.next_chunk(&mut Vec::new()) {}
    assert_eq!(group.set(0, b"k", b"2"), Ok(()));
}

#[test]
fn a_follower_with_no_memory_for_entries_gets_them_later() {
    let mut group = Group::new();
    group.shards[1].set_budget(Budget { unflushed: Some(10_000), ..Budget::default() });
    group.set(0, b"large", &LARGE).unwrap();
    group.wait();
    assert_eq!([1, 2].map(|node| group.shards[node].store().len()), [0, 1]);
    assert_eq!(group.shards[1].replica().leader(), group.shards[0].replica().leader());

    group.shards[1].set_budget(Budget::default());
    group.wait();
    assert_eq!(group.shards[1].store().len(), 1);
}

#[test]
fn entries_kept_for_a_follower_are_given_up_and_it_gets_a_snapshot() {
    let mut group = Group::new();
    group.cut_off.insert(2);
    (0..10).for_each(|key| group.set(0, &[key], &LARGE).unwrap());
    group.wait();
    for shard in &mut group.shards[..2] {
        assert!(shard.usage().retained > 1_000_000);
        shard.set_budget(Budget { retained: Some(250_000), ..Budget::default() });
        assert!((200_000..250_000).contains(&shard.usage().retained));
    }

    group.cut_off.clear();
    group.slow_disks.insert(2, Duration::from_millis(5));
    group.wait();
    assert_eq!(group.shards[2].store().len(), 10);
}

#[test]
fn a_snapshot_waits_until_the_follower_has_memory_for_it() {
    let mut group = Group::new();
    group.cut_off.insert(2);
    (0..10).for_each(|key| group.set(0, &[key], &LARGE).unwrap());
    group.wait();
    group.shards[0].set_budget(Budget { retained: Some(0), ..Budget::default() });
    // This also has the leader report its size.
    group.shards[0].set_shortage(Shortage::default());
    group.cut_off.clear();
    for (free_for_snapshots, incoming, keys) in [(900_000, 0, 0), (2_000_000, 1_000_000, 0), (2_000_000, 0, 10)] {
        group.shards[2].set_budget(Budget { free_for_snapshots, incoming, ..Budget::default() });
        group.wait();
        assert_eq!(group.shards[2].store().len(), keys);
        assert_eq!(group.shards[2].usage().incoming, 0);
        assert!(!group.shards[0].store().has_snapshot(), "the leader keeps nothing alive meanwhile");
    }
}

/// The old keys stay until the snapshot is whole.
#[test]
#[should_panic(expected = "known issue: a full follower holds its shard twice")]
fn a_full_follower_catches_up_from_a_snapshot_within_its_memory() {
    let mut group = Group::new();
    let write_all = |group: &mut Group| {
        for key in 0..200 {
            group.set(0, &[key], &LARGE).unwrap();
            (0..10).for_each(|_| group.tick());
        }
    };
    write_all(&mut group);
    group.wait();
    let limit = group.shards[2].usage().keys / 8 * 9;
    group.shards[2].set_budget(Budget { free_for_snapshots: 0, ..Budget::default() });
    group.shards[0].set_shortage(Shortage::default());
    group.cut_off.insert(2);
    write_all(&mut group);
    group.set(0, b"last", b"v").unwrap();
    group.wait();
    group.shards[0].set_budget(Budget { retained: Some(0), ..Budget::default() });
    group.cut_off.clear();
    group.slow_disks.insert(2, Duration::from_millis(10));
    let has_caught_up = (0..10_000).any(|_| {
        group.tick();
        let usage = group.shards[2].usage();
        assert!(usage.keys + usage.incoming <= limit, "known issue: a full follower holds its shard twice");
        group.shards[2].store().len() == 201
    });
    assert!(has_caught_up);
}

#[test]
fn past_the_budget_a_follower_takes_no_entries_until_its_checkpoint_has_been_read() {
    let mut group = Group::new();
    group.set(0, b"first", &LARGE).unwrap();
    group.wait();
    let snapshot = group.shards[1].store().snapshot();
    group.shards[1].set_budget(Budget { snapshot: Some(10), ..Budget::default() });
    group.set(0, b"second", b"v").unwrap();
    group.wait();
    assert_eq!([1, 2].map(|node| group.shards[node].store().len()), [1, 2]);
    drop(snapshot);
    group.wait();
    assert_eq!(group.shards[1].store().len(), 2);
}

#[test]
fn no_write_waits_for_the_snapshot_of_a_follower_whose_disk_has_hung() {
    let mut group = Group::new();
    group.cut_off.insert(2);
    group.fill(8);
    group.shards[0].set_budget(Budget { retained: Some(0), snapshot: Some(0), ..Budget::default() });
    group.cut_off.clear();
    group.slow_disks.insert(2, Duration::from_secs(3600));
    for _ in 0..3 {
        group.wait();
        assert!(group.shards[0].is_transferring());
        assert_eq!(group.set(0, b"k", b"v"), Ok(()));
    }
}

#[test]
fn a_follower_whose_disk_has_hung_delays_no_snapshot_for_another() {
    let mut group = Group::new();
    group.cut_off.insert(2);
    group.fill(8);
    group.cut_off.clear();
    group.slow_disks.insert(2, Duration::from_secs(3600));
    (0..200).for_each(|_| group.tick());
    assert!(group.shards[0].is_transferring());
    group.set_target(&[0, 1, 3], &[2]);
    assert!(group.voters().contains(&3));
}

/// A full node takes no new keys, so no later change would ever push the large one out of the feed.
#[test]
fn on_a_full_node_an_idle_feed_shrinks_to_its_part() {
    let mut group = Group::new();
    for shard in &mut group.shards {
        shard.set_cluster_version(edkv_wire::Version::SECOND);
        shard.configure_feed(edkv_store::FeedSetting { keep: 1000, version: 1 });
    }
    group.wait();
    group.set(0, b"k", &LARGE).unwrap();
    group.set(0, b"k", b"v").unwrap();
    group.wait();
    assert!(group.shards[..3].iter().all(|shard| shard.usage().keys > 100_000));

    let full = Budget { free_for_keys: 0, feed: 1000, ..Budget::default() };
    group.shards.iter_mut().for_each(|shard| shard.set_budget(full));
    group.wait();
    assert!(group.shards[..3].iter().all(|shard| shard.usage().keys < 20_000));
}

#[test]
fn writes_do_not_wait_for_the_snapshot_of_a_slow_follower() {
    let mut group = Group::new();
    group.leave_behind(2, Duration::from_millis(1000));
    group.shards[0].set_budget(Budget { snapshot: Some(0), ..Budget::default() });
    let (mut wait, mut longest) = (0, 0);
    for _ in 0..10_000 {
        group.tick();
        wait = if group.set(0, b"k", b"v").is_ok() { 0 } else { wait + 1 };
        longest = longest.max(wait);
    }
    assert!((1..500).contains(&longest), "a write waited for {longest} ms");

    group.slow_disks.clear();
    (0..5).for_each(|_| group.wait());
    assert_eq!(group.shards[2].store().len(), 9);
}

#[test]
fn a_full_follower_whose_disk_has_hung_stops_no_growth() {
    // The follower is left behind with entries that the leader still has, and then with some that it has dropped.
    for mib in [3, 8] {
        let mut group = Group::new();
        group.slow_disks.insert(2, Duration::from_secs(3600));
        group.fill(mib);
        group.shards[2].set_shortage(Shortage { free_for_keys: Some(0), ..Shortage::default() });
        group.wait();
        group.set(0, b"k", b"v").unwrap();
        assert_eq!(group.shards[0].store().len(), mib as usize + 1);
    }
}

/// The writes keep next to nothing alive, so no attempt need be abandoned for their sake.
#[test]
fn a_slow_follower_catches_up_while_its_leader_is_short_of_memory() {
    let mut group = Group::new();
    group.cut_off.insert(2);
    for key in 0..1024u32 {
        group.set(0, &key.to_le_bytes(), &[0; 16 << 10]).unwrap();
        group.tick();
    }
    group.wait();
    group.cut_off.clear();
    group.slow_disks.insert(2, Duration::from_millis(300));
    group.shards[0].set_budget(Budget { snapshot: Some(0), ..Budget::default() });
    let has_caught_up = (0..60_000).any(|millis| {
        group.tick();
        if millis % 10 == 0 {
            _ = group.set(0, b"k", b"v");
        }
        group.shards[2].store().len() >= 1024
    });
    assert!(has_caught_up, "the slow follower never catches up");
}

/// Whether a follower with a slow disk gets a snapshot of 16 MiB within two minutes, while 800 KiB are overwritten in
/// each second.
fn catches_up_under_overwrites(budget: Budget) -> bool {
    let mut group = Group::new();
    group.cut_off.insert(2);
    for key in 0..1024u32 {
        group.set(0, &key.to_le_bytes(), &[0; 16 << 10]).unwrap();
        group.tick();
    }
    group.wait();
    group.cut_off.clear();
    group.slow_disks.insert(2, Duration::from_millis(300));
    group.shards[0].set_budget(budget);
    (0..6_000u32).any(|turn| {
        (0..20).for_each(|_| group.tick());
        _ = group.set(0, &(turn % 1024).to_le_bytes(), &[1; 16 << 10]);
        group.shards[2].store().len() == 1024
    })
}

/// The overwrites use up the leeway in each attempt, which is then abandoned for their sake.
#[test]
#[should_panic(expected = "known issue: overwrites leave a slow follower behind")]
fn a_slow_follower_catches_up_under_overwrites_while_its_leader_is_short_of_memory() {
    assert!(catches_up_under_overwrites(Budget::default()), "the follower is too slow for these writes");
    let short = Budget { snapshot: Some(0), ..Budget::default() };
    assert!(catches_up_under_overwrites(short), "known issue: overwrites leave a slow follower behind");
}

/// Each write is small, but copies a node of the table that the snapshot shares.
#[test]
fn past_the_budget_scattered_small_writes_soon_wait_for_a_snapshot() {
    let mut group = Group::new();
    for key in 0..50_000u32 {
        group.set(0, &key.to_le_bytes(), b"1").unwrap();
        (key % 100 == 0).then(|| group.tick());
    }
    group.wait();
    let _snapshot = group.shards[0].store().snapshot();
    group.shards[0].set_budget(Budget { snapshot: Some(0), ..Budget::default() });
    let taken = (0..50_000u32).take_while(|key| group.set(0, &key.to_le_bytes(), b"2").is_ok()).count();
    assert!((1..300).contains(&taken), "{taken} writes were taken");
}

impl Group {
    fn with_feed(keep: u64) -> Self {
        let mut group = Self::new();
        for shard in &mut group.shards {
            shard.set_cluster_version(edkv_wire::Version::SECOND);
            shard.configure_feed(edkv_store::FeedSetting { keep, version: 1 });
        }
        group.wait();
        group
    }
}

/// The follower's node holds more replicas than the leader's, so each feed's part is smaller there.
#[test]
fn a_feed_keeps_no_more_than_a_follower_has_room_for() {
    let mut group = Group::with_feed(8 << 20);
    (0..30).for_each(|_| group.set(0, b"k", &LARGE).unwrap());
    group.wait();
    assert!(group.shards[..3].iter().all(|shard| shard.usage().feed > 3_000_000));
    group.shards[2].set_shortage(Shortage { feed: Some(500_000), ..Shortage::default() });
    group.wait();
    assert!(group.shards[..3].iter().all(|shard| (500_000..700_000).contains(&shard.usage().feed)));
}

/// Node 2 was down while `max_memory` was raised.
#[test]
fn a_follower_with_an_outdated_placement_costs_the_feed_no_change() {
    for shortage in [
        Shortage { feed: Some(500_000), ..Shortage::default() },
        Shortage { crowded_feed: Some(500_000), ..Shortage::default() },
    ] {
        let mut group = Group::with_feed(8 << 20);
        let raised = edkv_store::FeedSetting { keep: 8 << 20, version: 2 };
        group.shards[..2].iter_mut().for_each(|shard| shard.configure_feed(raised));
        (0..30).for_each(|_| group.set(0, b"k", &LARGE).unwrap());
        group.shards[2].set_shortage(shortage);
        (0..3).for_each(|_| group.wait());
        assert!(group.shards[..3].iter().all(|shard| shard.usage().feed > 3_000_000), "{shortage:?}");

        // The same limit counts once it comes from the present placement.
        group.shards[2].configure_feed(raised);
        group.shards[2].set_shortage(shortage);
        (0..3).for_each(|_| group.wait());
        assert!(group.shards[..3].iter().all(|shard| shard.usage().feed < 700_000), "{shortage:?}");
    }
}

#[test]
fn a_crowded_node_drops_a_large_change_once_a_consumer_has_had_time_to_read_it() {
    let mut group = Group::with_feed(1000);
    let (history, start) = group.shards[0].feed_end(group.now).unwrap().unwrap();
    group.shards.iter_mut().for_each(|it| it.set_budget(Budget { crowded_feed: Some(1000), ..Budget::default() }));
    group.set(0, b"k", &LARGE).unwrap();
    let is_kept = |group: &mut Group, millis| {
        (0..millis).all(|_| {
            let is_kept = group.shards[0].read_feed(group.now, history, start, &Default::default()).unwrap().is_ok();
            group.tick();
            is_kept
        })
    };
    assert!(is_kept(&mut group, 500));
    assert_eq!([1, 2].map(|node| group.shards[node].usage().feed), [group.shards[0].usage().feed; 2]);
    assert!(!is_kept(&mut group, 1000));
    (0..100).for_each(|_| group.tick());
    assert_eq!([0, 1, 2].map(|node| group.shards[node].usage().feed), [0; 3]);
}

/// Feeds that keep their whole parts crowd a node all the time, so a large change may come at any point of a wait.
#[test]
fn a_consumer_gets_its_time_for_each_large_change_on_a_crowded_node() {
    let mut group = Group::with_feed(100_000);
    group.shards.iter_mut().for_each(|it| it.set_budget(Budget { crowded_feed: Some(100_000), ..Budget::default() }));
    let (history, mut position) = group.shards[0].feed_end(group.now).unwrap().unwrap();
    for round in 0..20 {
        group.set(0, b"k", &[0; 200_000]).unwrap();
        for _ in 0..130 {
            group.tick();
            assert!(
                group.shards[0].read_feed(group.now, history, position, &Default::default()).unwrap().is_ok(),
                "stale in round {round}"
            );
        }
        position = group.shards[0].feed_end(group.now).unwrap().unwrap().1;
    }
    for _ in 0..2_100 {
        group.tick();
        assert!(group.shards[0].read_feed(group.now, history, position, &Default::default()).unwrap().is_ok());
    }
    assert_eq!(group.shards[0].usage().feed, 0);
}

/// For how many milliseconds a consumer can read a large change that is put at `put_at`, while node 1 is crowded. From
/// 1,000 ms on, the shard's home is `home`.
fn readable_for(put_at: u32, home: u32) -> u32 {
    let mut group = Group::with_feed(1000);
    let (history, start) = group.shards[0].feed_end(group.now).unwrap().unwrap();
    group.shards[1].set_budget(Budget { crowded_feed: Some(1000), ..Budget::default() });
    group.shards[1].set_shortage(Shortage { crowded_feed: Some(1000), ..Shortage::default() });
    let (mut put, mut stale) = (None, None);
    for time in 0..7_000 {
        if time == 1_000 {
            group.shards.iter_mut().for_each(|shard| shard.set_home(ed_raft::NodeId(home)));
        }
        group.tick();
        let Some(&leader) = group.serving().first() else { continue };
        assert!(time < 3_000 || leader == home, "the handover is late");
        if time >= put_at && put.is_none() {
            put = group.set(leader, b"k", &LARGE).is_ok().then_some(time);
        }
        if group.shards[leader as usize].read_feed(group.now, history, start, &Default::default()).unwrap().is_err() {
            stale.get_or_insert(time);
        }
    }
    stale.unwrap_or(7_000) - put.unwrap()
}

#[test]
fn a_handover_to_a_crowded_node_makes_no_consumer_stale() {
    for put_at in (0..=3_000).step_by(100) {
        let (with, without) = (readable_for(put_at, 1), readable_for(put_at, 0));
        assert!(without >= 1_000 && with >= 1_000, "put at {put_at}: {with} ms with a handover, {without} ms without");
    }
}

/// The old leader has not heard that the node is crowded, and the consumer is slow to find the new one.
#[test]
fn a_new_leader_gives_consumers_time_before_it_drops_a_large_change() {
    let mut group = Group::with_feed(1000);
    let (history, start) = group.shards[0].feed_end(group.now).unwrap().unwrap();
    group.shards[1].set_budget(Budget { crowded_feed: Some(1000), ..Budget::default() });
    group.set(0, b"k", &LARGE).unwrap();
    group.wait();
    assert!(group.shards[0].read_feed(group.now, history, start, &Default::default()).unwrap().is_ok());
    group.shards.iter_mut().for_each(|shard| shard.set_home(ed_raft::NodeId(1)));
    let has_moved = (0..6_000).any(|_| {
        group.tick();
        group.serving() == [1]
    });
    assert!(has_moved);
    (0..500).for_each(|_| group.tick());
    assert!(group.shards[1].read_feed(group.now, history, start, &Default::default()).unwrap().is_ok());
    group.wait();
    assert_eq!([0, 1, 2].map(|node| group.shards[node].usage().feed), [0; 3]);
}

#[test]
fn every_replica_drops_what_a_crowded_follower_has_no_room_for_until_it_is_down() {
    let mut group = Group::with_feed(1000);
    group.shards[1].set_shortage(Shortage { crowded_feed: Some(1000), ..Shortage::default() });
    group.set(0, b"k", &LARGE).unwrap();
    group.wait();
    assert_eq!([0, 1, 2].map(|node| group.shards[node].usage().feed), [0; 3]);

    group.cut_off.insert(1);
    group.wait();
    group.set(0, b"l", &LARGE).unwrap();
    group.wait();
    assert!([0, 2].iter().all(|&node| group.shards[node].usage().feed > 100_000));
}

#[test]
fn a_shard_that_is_out_of_memory_stops_its_feed_growing_and_still_shows_the_newest_changes() {
    for full in [&[0, 1, 2][..], &[1, 2]] {
        let mut group = Group::with_feed(1 << 30);
        let mut overwrite = |free_for_keys| {
            for &node in full {
                group.shards[node].set_budget(Budget { free_for_keys, ..Budget::default() });
                group.shards[node].set_shortage(Shortage { free_for_keys: Some(free_for_keys), ..Shortage::default() });
            }
            group.wait();
            for _ in 0..1000 {
                let (history, id) = group.shards[0].feed_end(group.now).unwrap().unwrap();
                group.set(0, b"k", &[0; 1000]).unwrap();
                (0..20).for_each(|_| group.tick());
                assert!(group.shards[0].feed_end(group.now).unwrap().unwrap().1 > id);
                assert!(group.shards[0].read_feed(group.now, history, id, &Default::default()).unwrap().is_ok());
            }
            group.wait();
            let sizes = [0, 1, 2].map(|node| group.shards[node].usage().feed);
            assert_eq!(sizes, [sizes[0]; 3]);
            sizes[0]
        };
        let before = overwrite(u64::MAX);
        assert!(overwrite(0).abs_diff(before) < 70 << 10);
        assert!(overwrite(u64::MAX) > before + 900_000);
    }
}

#[test]
fn a_handover_to_a_node_that_was_full_makes_no_consumer_stale() {
    let mut group = Group::with_feed(1 << 20);
    let (history, start) = group.shards[0].feed_end(group.now).unwrap().unwrap();
    group.shards[1].set_budget(Budget { free_for_keys: 0, ..Budget::default() });
    group.wait();
    group.set(0, b"k", &LARGE).unwrap();
    group.wait();
    assert!(group.shards[0].read_feed(group.now, history, start, &Default::default()).unwrap().is_ok());
    group.shards[1].set_budget(Budget::default());
    group.shards.iter_mut().for_each(|shard| shard.set_home(ed_raft::NodeId(1)));
    (0..3).for_each(|_| group.wait());
    let changes = group.shards[1].read_feed(group.now, history, start, &Default::default()).unwrap();
    assert!(changes.is_ok(), "a handover to a full node makes a consumer stale");
}

/// Other shards' leaders are told of the same free memory.
#[test]
fn a_copy_beyond_the_shards_part_of_a_followers_memory_holds_the_next_write_briefly() {
    let mut group = Group::new();
    group.shards[1].set_shortage(Shortage { free_for_keys: Some(1 << 20), replicas: 16, ..Shortage::default() });
    group.set(0, b"k", &LARGE).unwrap();
    group.wait();
    let (copy, args): (_, [&[u8]; 3]) = (edkv_store::lookup(b"copy").unwrap(), [b"copy", b"k", b"copy"]);
    group.shards[0].execute(group.now, &mut Writer::default(), |keys, out| keys.run(copy, &args, out)).unwrap();
    assert_eq!(group.set(0, b"next", b"v"), Err(Refusal::WindowFull));
    (0..100).for_each(|_| group.tick());
    assert_eq!(group.set(0, b"next", b"v"), Ok(()));
}

#[test]
fn a_follower_is_sent_one_of_the_largest_values_for_each_flush() {
    let mut group = Group::new();
    group.cut_off.insert(2);
    for key in 0..6 {
        group.set(0, &[key], &vec![0; edkv_wire::MAX_VALUE_BYTES]).unwrap();
        (0..100).for_each(|_| group.tick());
    }
    group.wait();
    group.cut_off.clear();
    group.slow_disks.insert(2, Duration::from_millis(100));
    let mut sizes = Vec::new();
    for _ in 0..50 {
        (0..50).for_each(|_| group.tick());
        sizes.push(group.shards[2].state_size().data);
    }
    assert_eq!(group.shards[2].store().len(), 6);
    assert!(sizes.windows(2).all(|pair| pair[1] < pair[0] + (5 << 20)), "{sizes:?}");
}

#[test]
fn a_shard_takes_new_keys_while_one_followers_memory_is_full() {
    let mut group = Group::new();
    group.shards[2].set_budget(Budget { free_for_keys: 0, free_for_snapshots: 0, ..Budget::default() });
    group.shards[2].set_shortage(Shortage { free_for_keys: Some(0), ..Shortage::default() });
    group.wait();
    group.set(0, b"k", &LARGE).unwrap();
    group.wait();
    let keys = [0, 1, 2].map(|node| group.shards[node].store().len());
    assert_eq!(keys[..2], [1, 1], "a full follower stops the shard's growth");
    assert_eq!(keys[2], 0, "the full follower has grown");

    group.shards[2].set_budget(Budget::default());
    group.shards[2].set_shortage(Shortage::default());
    group.wait();
    assert_eq!(group.shards[2].store().len(), 1);
}

#[test]
fn a_follower_that_is_left_behind_says_that_it_lacks_memory() {
    let mut group = Group::new();
    let problem = |group: &Group| group.shards[2].status(group.now, |_| None).problem;
    group.shards[2].set_budget(Budget { free_for_keys: 50_000, ..Budget::default() });
    group.shards[2].set_shortage(Shortage { free_for_keys: Some(50_000), ..Shortage::default() });
    group.wait();
    assert_eq!(problem(&group), None);

    group.set(0, b"k", &LARGE).unwrap();
    // A host renews the report, and with it the shard's size, before each poll.
    group.shards[0].set_shortage(Shortage::default());
    (0..5).for_each(|_| group.wait());
    assert_eq!(group.shards[2].store().len(), 0);
    assert!(problem(&group).is_some_and(|it| it.contains("raise max_memory")), "{:?}", problem(&group));

    group.shards[2].set_budget(Budget::default());
    group.shards[2].set_shortage(Shortage::default());
    group.wait();
    assert_eq!((group.shards[2].store().len(), problem(&group)), (1, None));
}

#[test]
fn a_full_follower_that_was_left_behind_commits_the_tail_when_the_other_fails() {
    let mut group = Group::new();
    group.shards[2].set_shortage(Shortage { free_for_keys: Some(0), ..Shortage::default() });
    group.wait();
    group.set(0, b"first", &LARGE).unwrap();
    group.wait();
    group.cut_off.insert(1);
    group.set(0, b"second", b"v").unwrap();
    group.wait();
    assert!(group.shards[0].replica().log().is_all_committed());
    group.set(0, b"third", b"v").unwrap();
    assert_eq!([0, 2].map(|node| group.shards[node].store().len()), [2, 2]);
}

#[test]
fn a_leader_that_fills_up_just_before_its_followers_stays() {
    let mut group = Group::new();
    for node in 0..3 {
        group.shards[node].set_budget(Budget { free_for_keys: 0, ..Budget::default() });
        group.shards[node].set_shortage(Shortage { free_for_keys: Some(0), ..Shortage::default() });
        (0..100).for_each(|_| group.tick());
    }
    group.wait();
    assert_eq!(group.shards[0].replica().term().0, 1);
}

#[test]
fn a_leader_whose_memory_alone_is_full_hands_over_until_it_has_room() {
    let mut group = Group::new();
    for (free_for_keys, is_home) in [(0, false), (u64::MAX, true)] {
        group.shards[0].set_budget(Budget { free_for_keys, ..Budget::default() });
        group.shards[0].set_shortage(Shortage { free_for_keys: Some(free_for_keys), ..Shortage::default() });
        for _ in 0..3 {
            group.wait();
            assert!(matches!(group.serving()[..], [leader] if (leader == 0) == is_home));
        }
    }
    assert_eq!(group.shards[0].replica().term().0, 3);
}

/// Two shards have different leaders, and their followers share a node. Each copy fits there by itself.
#[test]
#[should_panic(expected = "known issue: copies on two shards pass a follower's limit")]
fn large_copies_on_two_shards_at_once_take_no_more_than_a_follower_has_free() {
    const LIMIT: u64 = 400_000;
    let mut groups = [Group::new(), Group::new()];
    let wait_within_limit = |groups: &mut [Group; 2]| {
        let used = |groups: &[Group; 2]| groups.iter().map(|group| group.shards[1].usage().keys).sum::<u64>();
        for _ in 0..2_000 {
            let free_for_keys = Some(LIMIT.saturating_sub(used(groups)));
            for group in groups.iter_mut() {
                group.shards[1].set_shortage(Shortage { free_for_keys, replicas: 2, ..Shortage::default() });
                group.tick();
            }
        }
        used(groups)
    };
    groups.iter_mut().for_each(|group| group.set(0, b"k", &LARGE).unwrap());
    assert!(wait_within_limit(&mut groups) < LIMIT);
    let (copy, args): (_, [&[u8]; 3]) = (edkv_store::lookup(b"copy").unwrap(), [b"copy", b"k", b"copy"]);
    for group in &mut groups {
        _ = group.shards[0].execute(group.now, &mut Writer::default(), |keys, out| keys.run(copy, &args, out));
    }
    assert!(wait_within_limit(&mut groups) <= LIMIT, "known issue: copies on two shards pass a follower's limit");
}

#[test]
fn durable_keys_grow_only_while_the_leader_and_each_needed_follower_have_a_reserve() {
    for (reserves, is_taken) in [([1, 1, 1], true), ([0, 1, 1], false), ([1, 1, 0], false)] {
        let mut group = Group::new();
        for (shard, mib) in group.shards.iter_mut().zip(reserves) {
            shard.set_durable_rule(edkv_store::DurableRule {
                is_remote: false,
                version: 1,
                patterns: "fare".into(),
                users: String::new(),
            });
            let free_in_reserve = mib << 20;
            shard.set_budget(Budget { free_for_keys: 0, free_in_reserve, ..Budget::default() });
            shard.set_shortage(Shortage { free_for_keys: Some(0), free_in_reserve, ..Shortage::default() });
        }
        group.wait();
        group.set(0, b"ping", b"v").unwrap();
        assert_eq!(group.shards[0].store().len(), 0);
        group.set(0, b"fare", b"v").unwrap();
        assert_eq!(group.shards[0].store().len(), usize::from(is_taken), "{reserves:?}");
    }
}
