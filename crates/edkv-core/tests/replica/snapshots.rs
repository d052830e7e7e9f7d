//! A follower that is hung, slow or held to a rate takes nothing that a sound one needs.

use std::time::Duration;

use edkv_core::flow::Flow;
use edkv_core::flow::tuning::MAX_TRANSFERS;

use crate::group::Group;

impl Group {
    /// Makes `node` miss 8 MiB, which is more than the leader keeps for it. Its flushes then take `flush`.
    pub(crate) fn leave_behind(&mut self, node: u32, flush: Duration) {
        self.cut_off.insert(node);
        self.fill(8);
        self.cut_off.clear();
        self.slow_disks.insert(node, flush);
    }

    /// Like [`Self::wait`], with a leader whose thread has these `flow`.
    pub(crate) fn wait_within(&mut self, flow: &mut Flow) {
        std::mem::swap(&mut self.flows[0], flow);
        self.wait();
        std::mem::swap(&mut self.flows[0], flow);
    }
}

#[test]
fn a_voter_does_not_wait_for_a_move_that_is_held_to_a_rate() {
    let mut group = Group { rate: Some(1 << 20), ..Group::new() };
    group.cut_off.insert(1);
    group.fill(12);
    group.set_target(&[0, 1, 3], &[2]);
    assert!(group.shards[0].store().has_snapshot(), "the move is copying");
    group.cut_off.clear();
    group.wait();
    assert_eq!([1, 3].map(|node| group.shards[node].store().len()), [12, 0]);
}

#[test]
fn a_hung_peer_takes_only_its_own_permits_of_a_thread() {
    let mut flow = Flow::default();
    let mut behind = |node, flush| {
        let mut group = Group::new();
        group.leave_behind(node, flush);
        group.wait_within(&mut flow);
        group
    };
    let hung: Vec<Group> = (0..=MAX_TRANSFERS).map(|_| behind(2, Duration::from_secs(3600))).collect();
    assert_eq!(hung.iter().filter(|group| group.shards[0].is_transferring()).count(), MAX_TRANSFERS);
    assert_eq!(behind(1, Duration::ZERO).shards[1].store().len(), 8);
}

#[test]
fn a_follower_gets_a_snapshot_only_if_the_entries_that_it_has_missed_would_cost_more() {
    let overwrite = |group: &mut Group, mib: u32| {
        for key in 0..mib {
            group.set(0, &key.to_le_bytes(), &vec![0; 1 << 20]).unwrap();
            if key % 4 == 3 {
                group.wait();
            }
        }
    };
    for (missed, needs_snapshot) in [(16, false), (40, true)] {
        let mut group = Group::new();
        overwrite(&mut group, 40);
        group.cut_off.insert(2);
        overwrite(&mut group, missed);
        group.cut_off.clear();
        group.slow_disks.insert(2, Duration::from_secs(3600));
        group.wait();
        assert_eq!((group.shards[0].store().len(), group.shards[0].is_transferring()), (40, needs_snapshot));
    }
}
