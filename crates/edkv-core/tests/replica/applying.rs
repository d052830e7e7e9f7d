//! A replica applies or undoes a large backlog in slices, and serves no client meanwhile.

use std::time::Duration;

use edkv_wire::resp::Writer;

use crate::group::Group;

const KEYS: usize = 50_000;

impl Group {
    fn put_keys(&mut self) {
        let mset = edkv_store::lookup(b"mset").unwrap();
        for first in (0..KEYS).step_by(5000) {
            let keys: Vec<_> = (first..first + 5000).map(|key| (key as u16).to_le_bytes()).collect();
            let args: Vec<&[u8]> =
                [&b"mset"[..]].into_iter().chain(keys.iter().flat_map(|key| [&key[..], b""])).collect();
            self.shards[0].execute(self.now, &mut Writer::default(), |keys, out| keys.run(mset, &args, out)).unwrap();
        }
        assert_eq!(self.shards[0].store().len(), KEYS);
    }

    /// Node 1 is cut off, and has missed a thousand entries that take many slices to apply.
    fn with_slow_entries_for_node_1() -> Self {
        let mut group = Self::new();
        let (expire, args) = (edkv_store::lookup(b"expire").unwrap(), [&b"expire"[..], b"blob", b"3600"]);
        group.set(0, b"blob", &vec![0; 4 << 20]).unwrap();
        group.wait();
        group.cut_off.insert(1);
        // Each of these small entries copies the value. A later version would pad them.
        group.shards[0].set_cluster_version(edkv_wire::Version::SECOND);
        for _ in 0..1000 {
            let leader = &mut group.shards[0];
            leader.execute(group.now, &mut Writer::default(), |keys, out| keys.run(expire, &args, out)).unwrap();
            group.tick();
        }
        group
    }

    /// Ticks until `node` has this many keys. Returns whether an intermediate count was seen.
    fn changes_by_steps(&mut self, node: usize, keys: usize) -> bool {
        let mut was_seen = false;
        for _ in 0..2000 {
            self.tick();
            let shard = &mut self.shards[node];
            if shard.store().len() == keys {
                return was_seen;
            } else if (1..KEYS).contains(&shard.store().len()) {
                assert!(shard.serving(self.now).is_err() && shard.begin_checkpoint().is_none());
                was_seen = true;
            }
        }
        panic!("node {node} has {} keys", self.shards[node].store().len());
    }
}

#[test]
fn a_follower_applies_a_long_backlog_in_slices() {
    let mut group = Group::new();
    group.put_keys();
    assert!(group.changes_by_steps(1, KEYS));
}

#[test]
fn a_leader_that_steps_down_undoes_a_long_tail_in_slices() {
    let mut group = Group::new();
    group.cut_off.insert(0);
    group.put_keys();
    assert!(group.changes_by_steps(0, 0));
}

#[test]
fn a_home_that_has_yet_to_apply_its_log_is_not_handed_the_lead() {
    return_home(Group::with_slow_entries_for_node_1());
}

#[test]
fn a_home_that_defers_slow_entries_is_not_handed_the_lead() {
    let mut group = Group::with_slow_entries_for_node_1();
    group.shards[1].allow_deferral(1);
    return_home(group);
}

fn return_home(mut group: Group) {
    group.shards.iter_mut().for_each(|shard| shard.set_home(ed_raft::NodeId(1)));
    group.cut_off.clear();

    let (mut applying, mut pause) = (0, 0);
    for _ in 0..2000 {
        group.tick();
        let home = &group.shards[1];
        applying += u32::from(!home.replica().log().is_applied());
        pause += u32::from(!group.shards.iter().any(|shard| shard.is_serving(group.now)));
    }
    assert!(applying > 20 && pause < 10, "{applying} ms of applying, and a pause of {pause} ms");
    assert!(group.shards[1].is_serving(group.now));
}

#[test]
fn a_new_leader_serves_nobody_until_it_has_applied_its_log() {
    let mut group = Group::with_slow_entries_for_node_1();
    group.shards[1].allow_deferral(1);
    // Only node 1 gets the last put, so no other can win.
    group.cut_off = [2].into();
    group.set(0, b"last", b"").unwrap();
    let last = group.shards[0].replica().last();
    assert!((0..1000).any(|_| (group.tick(), group.shards[1].replica().committed_meta().last() == last).1));
    group.cut_off = [0].into();

    let mut was_ahead_of_its_store = false;
    for _ in 0..2000 {
        // The nodes get few turns, so the election ends before the applying does.
        if group.shards[1].replica().leading().is_none() {
            group.now.time = group.now.time + Duration::from_millis(49);
            group.now.unix_ms += 49;
        }
        group.tick();
        let heir = &group.shards[1];
        if heir.is_serving(group.now) {
            assert_eq!(heir.store().len(), 2, "the new leader lacks a durable key");
            return assert!(was_ahead_of_its_store);
        }
        was_ahead_of_its_store |= heir.replica().serving(group.now.time).is_ok() && heir.store().len() < 2;
    }
    panic!("node 1 never served");
}
