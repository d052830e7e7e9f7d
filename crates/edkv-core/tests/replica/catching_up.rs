//! A thread's shards take turns at bringing a follower up to date, and send in short steps.

use std::time::Duration;

use ed_raft::{NodeId, Refusal};
use edkv_core::flow::Flow;
use edkv_core::flow::tuning::{MAX_CATCHING_UP, STEP_BYTES};
use edkv_core::stragglers::Returning;

use crate::group::Group;

const MS: Duration = Duration::from_millis(1);

impl Group {
    /// Has node 2 miss so many puts of 1,000 bytes, and lets it return.
    fn miss(&mut self, puts: u32) {
        self.cut_off.insert(2);
        for key in 0..puts {
            self.set(0, &key.to_le_bytes(), &[0; 1000]).unwrap();
            self.tick();
        }
        self.cut_off.clear();
    }

    fn set_home(&mut self, home: u32) {
        self.shards.iter_mut().for_each(|shard| shard.set_home(NodeId(home)));
    }

    /// A group whose leader's thread has given all its permits for node 2 to other groups, where that node's disk hangs, and
    /// which have this `home`.
    fn beside_others(home: u32) -> (Self, Vec<Self>) {
        let mut flow = Flow::default();
        let behind = |_| {
            let mut group = Self::new();
            group.miss(400);
            group.set_home(home);
            group.slow_disks.insert(2, Duration::from_secs(3600));
            group.wait_within(&mut flow);
            group
        };
        let (others, mut group) = (Vec::from_iter((0..MAX_CATCHING_UP).map(behind)), Self::new());
        group.flows[0] = flow;
        (group, others)
    }

    /// The same, where node 2 is behind in this group too, and is the home of none.
    fn behind_others() -> (Self, Vec<Self>) {
        let (mut group, others) = Self::beside_others(0);
        group.miss(400);
        group.wait();
        assert_eq!(group.shards[2].store().len(), 0, "the shard has no permit");
        (group, others)
    }
}

#[test]
fn a_shard_waits_until_another_gives_up_its_permit() {
    let (mut group, mut others) = Group::behind_others();
    assert!(group.flows[0].take_called().is_empty());
    others.pop();
    assert_eq!(group.flows[0].take_called(), [0]);
    group.wait();
    assert_eq!(group.shards[2].store().len(), 400);
}

#[test]
fn shards_whose_follower_never_gains_let_the_next_go_first() {
    let (mut group, mut others) = Group::behind_others();
    others[0].wait_within(&mut group.flows[0]);
    group.wait();
    assert_eq!(group.shards[2].store().len(), 400);
}

#[test]
fn a_shard_that_needs_the_follower_for_its_quorum_waits_for_no_permit() {
    let faults: [fn(&mut Group); 2] =
        [|it| _ = it.cut_off.insert(1), |it| _ = it.slow_disks.insert(1, Duration::from_secs(3600))];
    for fault in faults {
        let (mut group, _others) = Group::behind_others();
        fault(&mut group);
        group.set(0, b"key", b"value").unwrap();
        group.pass(300 * MS);
        assert_eq!(group.serving(), [0]);
        assert!(group.shards[0].replica().log().is_all_committed());
    }
}

#[test]
fn no_poll_sends_more_than_a_step_of_entries_or_of_a_snapshot() {
    for (puts, is_snapshot) in [(2000, false), (9000, true)] {
        let mut group = Group::new();
        group.miss(puts);
        let (mut most, mut has_transferred) = (0, false);
        for _ in 0..2000 {
            // What is sent to a node that is cut off is kept, so that it can be measured.
            group.cut_off.insert(2);
            group.undelivered = Some(Vec::new());
            group.tick();
            let mut bytes = 0;
            for (from, to, message) in group.undelivered.take().unwrap() {
                bytes += postcard::experimental::serialized_size(&message).unwrap() as u64;
                let now = group.now;
                group.shards[to.0 as usize].receive(now, from, message);
            }
            most = most.max(bytes);
            has_transferred |= group.shards[0].is_transferring();
        }
        assert_eq!((group.shards[2].store().len(), has_transferred), (puts as usize, is_snapshot));
        assert!((STEP_BYTES / 2..STEP_BYTES * 9 / 8).contains(&most), "{most} bytes");
    }
}

/// Entries can pass each other when a shard changes threads, and the follower then rejects some.
#[test]
fn a_successor_that_misses_the_last_entries_waits_for_no_permit() {
    for missed in 0..8 {
        let (mut group, _others) = Group::beside_others(2);
        group.set_home(2);
        let is_paused = |&millis: &u32| {
            let is_refused = (0..3).all(|node| group.set(node, b"key", &[0; 8000]).is_err());
            group.cut_off = (millis == missed).then_some(2).into_iter().collect();
            group.tick();
            is_refused
        };
        let pause = (0..1000).filter(is_paused).count();
        assert!(pause < 100, "the shard paused for {pause} ms");
    }
}

/// Four groups whose leaders share a thread, and which have just been given node 1 as their home.
struct Away(Vec<Group>, Flow);

impl Away {
    fn new() -> Self {
        let mut groups = Vec::from_iter((0..4).map(Group::with_seed));
        groups.iter_mut().for_each(|group| group.set_home(1));
        Self(groups, Flow::default())
    }

    /// Lets so many milliseconds pass. Returns the most groups that were being handed over at once, and which are at home.
    fn pass(&mut self, millis: u32) -> (usize, Vec<bool>) {
        let Self(groups, flow) = self;
        let paused = |_| {
            for group in groups.iter_mut() {
                std::mem::swap(&mut group.flows[0], flow);
                group.tick();
                std::mem::swap(&mut group.flows[0], flow);
            }
            groups.iter().filter(|group| group.shards[0].serving(group.now) == Err(Refusal::HandingOver)).count()
        };
        ((0..millis).map(paused).max().unwrap(), groups.iter().map(|group| group.serving() == [1]).collect())
    }
}

#[test]
fn shards_go_home_one_at_a_time() {
    assert_eq!(Away::new().pass(100), (1, vec![true; 4]));
}

#[test]
fn a_handover_that_hangs_keeps_the_other_shards_from_home_only_briefly() {
    let mut away = Away::new();
    away.0[0].cut_off.insert(1);
    assert_eq!(away.pass(50).1, [false; 4]);
    assert_eq!(away.pass(150).1, [false, true, true, true]);
}

#[test]
fn a_node_that_stops_hands_over_all_its_shards_at_once() {
    let mut away = Away::new();
    away.0[0].cut_off.insert(1);
    away.0[1..].iter_mut().for_each(|group| group.shards[0].retire());
    assert_eq!(away.pass(50).1, [false, true, true, true]);
}

#[test]
fn a_home_does_not_wait_for_the_permits_of_other_shards() {
    let (mut group, _others) = Group::behind_others();
    group.set_home(2);
    group.wait();
    assert_eq!(group.serving(), [2]);
}

#[test]
fn a_replica_that_has_every_entry_and_cannot_be_verified_does_not_hold_up_its_node() {
    let mut group = Group::new();
    group.miss(400);
    let began = group.now.time;
    group.slow_disks.insert(1, Duration::from_secs(3600));
    group.start(2, None);
    group.pass(1000 * MS);
    let replica = group.shards[2].replica();
    assert!(replica.leader().is_some() && !replica.status().is_verified());
    assert!(!Returning::of(replica, began, group.now.time).is_behind);
}
