//! Turns at the memory for windows, among several shards that one node leads.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ed_raft::{Config, Refusal};
use edkv_core::flow::{TailBudget, WriteRate};
use edkv_core::replica::{Awaited, Budget, Throttled};
use edkv_wire::resp::Writer;

use crate::group::Group;
use crate::waiting::Alarm;

/// A starved shard's part of the memory.
const PART: u64 = 50_000;
/// The sizes of writes. The first two are large, and only the first exceeds the part.
const HUGE: usize = 100_000;
const LARGE: usize = 20_000;
const SMALL: usize = 100;
/// The shard that has all the memory that it needs.
const OTHER: usize = 0;

/// The leaders of a node, which sleep when they can.
struct Node(Vec<Group>);

impl Node {
    fn with_starved_shards(count: u32) -> Self {
        let tails = TailBudget::default();
        let mut node = Self((0..=count).map(|shard| Group::asleep_beside(shard, &tails)).collect());
        (1..node.0.len()).for_each(|shard| node.set_part(shard, Some(PART)));
        node
    }

    fn set_part(&mut self, shard: usize, window: Option<u64>) {
        self.0[shard].shards[0].set_budget(Budget { window, ..Budget::default() });
    }

    fn put(&mut self, shard: usize, bytes: usize) -> Result<Result<(), Refusal>, Throttled> {
        self.write(shard, bytes, bytes)
    }

    /// Runs a request of `request_bytes` whose effect has `bytes`.
    fn write(&mut self, shard: usize, request_bytes: usize, bytes: usize) -> Result<Result<(), Refusal>, Throttled> {
        let (set, value, mut rate) = (edkv_store::lookup(b"set").unwrap(), vec![0; bytes], WriteRate::default());
        let (args, now, leader) = ([b"set", &b"k"[..], &value], self.0[shard].now, &mut self.0[shard].shards[0]);
        rate.set_request_bytes(request_bytes);
        leader.catch_up();
        leader.admit(now, &mut rate, |shard| {
            shard.execute(now, &mut Writer::default(), |keys, out| keys.run(set, &args, out)).map(drop)
        })
    }

    fn pass(&mut self, millis: u32) {
        (0..millis).for_each(|_| self.0.iter_mut().for_each(Group::tick));
    }

    /// Makes the `tries` every 10 ms, for up to three leases. Returns whether the other shard has then been kept out.
    fn takes_a_turn(&mut self, mut tries: impl FnMut(&mut Self)) -> bool {
        (0..60).any(|_| {
            self.pass(10);
            tries(self);
            self.put(OTHER, LARGE).is_err()
        })
    }
}

#[test]
fn turns_that_free_no_memory_leave_the_other_shards_two_thirds_of_the_time() {
    let mut node = Node::with_starved_shards(3);
    let is_taken = |&step: &usize| {
        node.pass(10);
        (1..=3).filter(|shard| step >= 20 * shard).for_each(|shard| _ = node.put(shard, HUGE));
        node.put(OTHER, LARGE).is_ok()
    };
    let taken = (0..600).filter(is_taken).count();
    assert!((400..450).contains(&taken), "{taken} of 600 writes were taken");
}

#[test]
fn a_turn_that_lapses_wakes_the_writes_that_it_kept_out() {
    let (mut node, alarm) = (Node::with_starved_shards(1), Arc::<Alarm>::default());
    assert!(node.takes_a_turn(|node| _ = node.put(1, HUGE)));
    let until = node.0[OTHER].now.time + 100 * Config::default().lease;
    node.0[OTHER].shards[0].wake_for(0, Awaited::Admission, until, alarm.clone().into());
    node.pass(190);
    assert!(!alarm.0.load(Relaxed));
    node.pass(20);
    assert!(alarm.0.load(Relaxed));
    assert_eq!(node.put(OTHER, LARGE), Ok(Ok(())));
}

#[test]
fn a_turn_ends_with_the_write_that_it_was_for_whatever_the_size_of_the_request() {
    for request_bytes in [HUGE, SMALL] {
        let mut node = Node::with_starved_shards(1);
        assert!(node.takes_a_turn(|node| _ = node.write(1, request_bytes, HUGE)));
        node.set_part(1, None);
        assert_eq!(node.write(1, request_bytes, HUGE), Ok(Ok(())));
        node.pass(20);
        assert_eq!(node.put(OTHER, LARGE), Ok(Ok(())));
    }
}

#[test]
fn a_shard_gets_its_turn_although_its_window_never_empties() {
    assert!(Node::with_starved_shards(1).takes_a_turn(|node| {
        assert_eq!([SMALL, HUGE].map(|bytes| node.put(1, bytes)), [Ok(Ok(())), Ok(Err(Refusal::WindowFull))]);
    }));
}

#[test]
fn a_shard_gets_its_turn_although_large_writes_that_fit_its_part_go_on() {
    assert!(Node::with_starved_shards(1).takes_a_turn(|node| {
        assert_eq!(node.put(1, LARGE), Ok(Ok(())));
        node.pass(20);
        assert_eq!(node.put(1, HUGE), Ok(Err(Refusal::WindowFull)));
    }));
}

#[test]
fn a_shard_that_fills_its_part_with_small_writes_takes_no_turn() {
    assert!(!Node::with_starved_shards(1).takes_a_turn(|node| while node.put(1, 10 * SMALL) == Ok(Ok(())) {}));
}
