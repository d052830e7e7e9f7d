//! A busy shard gets its members back, although no follower is ever without a backlog.

use std::sync::Arc;
use std::time::Duration;

use ed_raft::{NodeId, Standing};
use edkv_core::flow::Load;
use edkv_core::replica::Target;
use edkv_wire::SLOTS;

use crate::flow::{Client, run};
use crate::group::{Group, ids};

/// The puts of 1 kB in a millisecond, and the milliseconds that a flush takes. 60 are the bytes of 250,000 usual puts a second.
const LOADS: [(u32, u64); 5] = [(16, 20), (60, 2), (60, 10), (60, 20), (10, 50)];
const PATIENCE_MS: u32 = 20_000;

fn with_flushes(millis: u64, nodes: &[u32]) -> Group {
    let (mut group, flush) = (Group::new(), Duration::from_millis(millis));
    group.fill(8);
    for &node in nodes {
        group.slow_disks.insert(node, flush);
        group.shards[node as usize].set_load(Load::new(Duration::ZERO, flush, 0));
    }
    group
}

/// Sends so many `puts` in each millisecond until `is_over`. Returns what became of them.
fn put_until(group: &mut Group, puts: u32, is_over: impl Fn(&Group) -> bool) -> Client {
    let mut client = Client::default();
    let has_ended = (0..PATIENCE_MS).any(|_| {
        run(group, 1, &mut [(&mut client, puts)]);
        is_over(group)
    });
    assert!(has_ended, "no end at {puts} puts a millisecond, with flushes of {:?}", group.slow_disks);
    client
}

fn move_under_load(group: &mut Group, puts: u32) -> Client {
    run(group, 1000, &mut [(&mut Client::default(), puts)]);
    group.announce(Target { members: ids(&[0, 1, 3]), leaving: ids(&[2]), revision: 1, ..Target::default() });
    put_until(group, puts, |it| it.finished_move(0).is_some())
}

#[test]
fn a_busy_shard_is_repaired_and_drained_and_holds_no_put() {
    for ((puts, flush), is_dead) in LOADS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut group = with_flushes(flush, &[0, 1, 2, 3]);
        group.cut_off.extend(is_dead.then_some(2));
        let client = move_under_load(&mut group, puts);
        assert_eq!((client.throttled, client.refused), (0, 0));
    }
}

#[test]
fn a_shard_is_repaired_in_a_flood_that_fills_every_disk() {
    let mut group = with_flushes(2, &[0, 1, 2, 3]);
    group.disk_rates.extend([1, 2, 3].map(|node| (node, 20 << 20)));
    group.cut_off.insert(2);
    run(&mut group, 2000, &mut [(&mut Client::default(), 60)]);
    move_under_load(&mut group, 60);
}

#[test]
fn a_busy_shard_moves_to_a_slower_disk() {
    for (puts, flush) in LOADS {
        move_under_load(&mut with_flushes(flush, &[3]), puts);
    }
}

#[test]
fn a_learner_that_cannot_keep_up_replaces_no_sound_voter_and_holds_no_put() {
    let (mut group, mut client) = (with_flushes(2, &[0, 1, 2, 3]), Client::default());
    group.zones = Arc::new(ids(&[2, 3]).into_iter().map(|id| (id, "c".into())).collect());
    group.disk_rates.insert(3, 8 << 20);
    group.announce(Target { members: ids(&[0, 1, 3]), leaving: ids(&[2]), revision: 1, ..Target::default() });
    run(&mut group, 5000, &mut [(&mut client, 16)]);
    assert_eq!((group.voters(), client.throttled, client.refused), (vec![0, 1, 2], 0, 0));
}

fn standing(group: &Group) -> Standing {
    group.shards[0].replica().committed_meta().membership().member(NodeId(2)).unwrap().standing
}

fn write_off_node_2(group: &mut Group) {
    group.cut_off.insert(2);
    while standing(group) != Standing::WrittenOff {
        group.now.time = group.now.time + Duration::from_millis(20);
        group.now.unix_ms += 20;
        group.tick();
    }
}

#[test]
fn a_member_that_cannot_keep_up_takes_a_vote_that_nobody_uses_and_saves_the_shard() {
    for is_repair in [true, false] {
        let mut group = with_flushes(2, &[0, 1, 2, 3]);
        group.zones = Arc::new(ids(&[2, 3]).into_iter().map(|id| (id, "c".into())).collect());
        write_off_node_2(&mut group);
        group.disk_rates.extend([2, 3].map(|node| (node, 6 << 20)));
        let client = if is_repair {
            move_under_load(&mut group, 16)
        } else {
            run(&mut group, 1000, &mut [(&mut Client::default(), 16)]);
            group.cut_off.clear();
            put_until(&mut group, 16, |it| standing(it) == Standing::Good)
        };
        assert_eq!((client.throttled, client.refused), (0, 0));

        group.cut_off.insert(1);
        (0..3).for_each(|_| group.wait());
        group.set(0, b"trip", b"paid").unwrap();
        group.wait();
        assert!(group.shards[0].replica().log().is_all_committed());
    }
}

#[test]
fn a_voter_that_returns_with_a_hung_disk_stays_written_off() {
    let mut group = with_flushes(100_000, &[2]);
    write_off_node_2(&mut group);
    run(&mut group, 100, &mut [(&mut Client::default(), 16)]);
    group.cut_off.clear();
    for _ in 0..3000 {
        run(&mut group, 1, &mut [(&mut Client::default(), 16)]);
        assert_eq!(standing(&group), Standing::WrittenOff);
    }
}

#[test]
fn a_busy_shard_takes_back_a_voter_that_was_written_off() {
    for (puts, flush) in LOADS {
        let mut group = with_flushes(flush, &[2]);
        write_off_node_2(&mut group);
        run(&mut group, 1000, &mut [(&mut Client::default(), puts)]);
        group.cut_off.clear();
        put_until(&mut group, puts, |it| standing(it) == Standing::Good);
    }
}

#[test]
fn a_busy_shard_splits_beside_a_slower_disk() {
    for (puts, flush) in LOADS {
        let mut group = with_flushes(flush, &[2]);
        run(&mut group, 1000, &mut [(&mut Client::default(), puts)]);
        group.order_a_split();
        let has_split = (0..PATIENCE_MS).any(|_| {
            (0..puts).for_each(|_| _ = group.set(0, b"k", &[0; 1000]));
            group.tick();
            !group.shards[0].owns(SLOTS - 1)
        });
        assert!(has_split, "no split at {puts} puts a millisecond, with a flush of {flush} ms");
    }
}
