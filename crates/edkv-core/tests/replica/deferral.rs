//! A follower that leaves its entries for the node's spare time is as good as one that applies them at once.

use std::time::Duration;

use ed_raft::{Body, Message};
use edkv_core::replica::{LONGEST_DEFERRAL, PeerMessage};

use crate::group::Group;

const MS: Duration = Duration::from_millis(1);

impl Group {
    fn with_deferring_followers() -> Self {
        let mut group = Self::asleep();
        group.shards.iter_mut().for_each(|shard| shard.allow_deferral(1));
        group
    }

    /// Puts the `keys`, and ticks until both followers know that they have committed.
    fn commit_keys(&mut self, keys: std::ops::Range<u32>) {
        keys.for_each(|key| self.set(0, key.to_string().as_bytes(), b"").unwrap());
        let last = self.shards[0].replica().last();
        let has_heard = |group: &Self| group.shards[1..3].iter().all(|it| it.replica().committed_meta().last() == last);
        assert!((0..1000).any(|_| (self.tick(), has_heard(self)).1));
    }
}

#[test]
fn a_follower_applies_in_steps_and_is_ready_meanwhile() {
    let mut group = Group::with_deferring_followers();
    group.commit_keys(0..100);
    let (now, follower) = (group.now, &mut group.shards[1]);
    for keys in [0, 40, 80] {
        assert!(follower.store().len() == keys && follower.has_deferred() && follower.is_ready(now));
        follower.apply_deferred(now, 40);
    }
    assert!(follower.store().len() == 100 && !follower.has_deferred());
}

#[test]
fn a_follower_without_spare_time_owes_only_its_latest_entries() {
    let (mut group, mut most_owed) = (Group::with_deferring_followers(), 0);
    for key in 0..500_u32 {
        group.set(0, &key.to_le_bytes(), &[0; 4 << 10]).unwrap();
        group.tick();
        most_owed = most_owed.max(group.shards[0].store().len() - group.shards[1].store().len());
    }
    assert!((10..LONGEST_DEFERRAL.as_millis() as usize + 5).contains(&most_owed), "{most_owed}");
}

#[test]
fn a_failover_takes_no_longer_for_deferred_entries_and_the_new_leader_has_them() {
    let [at_once, deferred] = [Group::asleep(), Group::with_deferring_followers()].map(|mut group| {
        group.commit_keys(0..1500);
        group.cut_off.insert(0);
        group.shards[1].apply_deferred(group.now, 1);
        let successor = |group: &Group| group.serving().into_iter().find(|&node| node != 0);
        let (ticks, leader) = (0..2000).find_map(|ticks| Some((ticks, (group.tick(), successor(&group)?).1))).unwrap();
        (ticks, leader, group.shards[leader as usize].store().len())
    });
    assert_eq!((deferred, deferred.2), (at_once, 1500));
}

#[test]
fn the_control_thread_does_not_make_a_follower_with_overdue_entries_seem_busy() {
    let mut group = Group::with_deferring_followers();
    (group.cut_off, group.undelivered) = ([1].into(), Some(Vec::new()));
    group.set(0, b"first", b"").unwrap();
    group.pass(50 * MS);
    group.cut_off.clear();
    let mut sent = group.undelivered.take().unwrap().into_iter();
    let Some((from, _, PeerMessage::Raft(message, _))) = sent.find(|it| it.1.0 == 1) else {
        panic!("nothing was sent")
    };
    group.wait();

    group.commit_keys(0..1500);
    group.now.time = group.now.time + LONGEST_DEFERRAL;
    assert!(group.shards[1].has_deferred());
    group.shards[1].receive(group.now, from, PeerMessage::Raft(Message { body: Body::StaleTerm, ..message }, None));
    assert!(group.shards[1].is_ready(group.now));
}

#[test]
fn a_read_or_a_checkpoint_finds_the_deferred_keys() {
    let mut group = Group::with_deferring_followers();
    group.commit_keys(0..100);
    assert!(group.shards[2].has_deferred() && group.shards[2].begin_checkpoint().is_some());
    assert_eq!(group.shards[2].store().len(), 100);
    group.begin_reading(1);
    assert_eq!(group.read_replica(1, "EXISTS 99").as_deref(), Ok("1"));
    group.commit_keys(100..200);
    group.pass(MS);
    assert_eq!(group.read_replica(1, "EXISTS 199").as_deref(), Ok("1"));
}
