//! Short runs, in each of which one split meets one narrow situation. The shard is on other machines than the meta group.

use edkv_cluster::{AdminOp, Placement};
use edkv_core::rebalance::Host;
use edkv_core::recovery::{Options, Source};
use edkv_store::Decision;
use edkv_wire::META_GROUP;

use super::faults::{Fault, Loss};
use super::splits::Splitter;
use super::{Cluster, MachineId, TICK};
use crate::rng::RngExt;

const PARENT: u32 = 1;
const CHILD: u32 = 2;
/// A second, in ticks.
const SECOND: u32 = 100;

/// The parent's leader, and its two followers.
type Holders = [MachineId; 3];
type Trial = fn(&mut Cluster, Holders);

/// Each with whether nodes take checkpoints and forget entries.
const TRIALS: [(Trial, bool); 8] = [
    (Cluster::miss_the_commit, true),
    (Cluster::crash_with_an_unlisted_child, true),
    (Cluster::refound_with_an_unlisted_child, true),
    (Cluster::recover_from_an_earlier_backup, true),
    (Cluster::move_a_lending_parent, false),
    (Cluster::bear_again_from_an_old_disk, true),
    (Cluster::split_without_a_voter_after_a_recovery, false),
    (Cluster::order_without_a_voter, true),
];

impl Cluster {
    pub(super) fn play_a_split_trial(&mut self) {
        let (trial, is_tidy) = self.rng.pick(&TRIALS);
        self.lay_out(3, 2, 2);
        self.needless_command_rate = 0;
        self.splitter = Some(Splitter::idle(self.rng.fork(), 300 * u32::from(is_tidy), 30 * u32::from(is_tidy)));
        while self.placement().is_none() {
            self.operate();
            self.tick();
        }
        self.tick_until(10 * SECOND, |it| it.why_not_converged(&[]).is_none());
        self.tick_until(SECOND, |_| false);
        let mut holders = self.machines_of(PARENT);
        holders.sort_by_key(|&id| self.serving(PARENT).all(|(leader, _)| leader != id));
        holders.try_into().into_iter().for_each(|holders| trial(self, holders));
        self.tick_until(3 * SECOND, |_| false);
        self.heal();
    }

    fn miss_the_commit(&mut self, [leader, follower, _]: Holders) {
        self.propose_a_split(leader);
        self.cut_off(follower, SECOND);
        // The follower then hears of the split from a snapshot, and otherwise from the placement.
        if self.rng.bool() {
            self.machines_of(META_GROUP).into_iter().for_each(|id| self.cut_off(id, 2 * SECOND));
        }
    }

    fn crash_with_an_unlisted_child(&mut self, holders: Holders) {
        self.propose_a_split(holders[0]);
        self.machines_of(META_GROUP).into_iter().for_each(|id| self.cut_off(id, 2 * SECOND));
        let ticks = self.rng.u32(..SECOND / 4);
        self.tick_until(ticks, |_| false);
        holders.into_iter().for_each(|id| _ = self.kill(id));
    }

    fn refound_with_an_unlisted_child(&mut self, [leader, follower, _]: Holders) {
        self.propose_a_split(leader);
        let meta_group = self.machines_of(META_GROUP);
        meta_group.iter().for_each(|&id| self.cut_off(id, SECOND));
        self.tick_until(SECOND / 2, |_| false);
        meta_group.into_iter().chain([leader, follower]).for_each(|id| self.inject(Fault::EmptyDisk, id));
    }

    fn recover_from_an_earlier_backup(&mut self, holders: Holders) {
        self.placement().into_iter().for_each(|placement| self.take_a_backup(&placement));
        self.finish_a_split(holders[0]);
        holders.into_iter().for_each(|id| self.wipe(id));
        self.tick_until(SECOND, |_| false);
        let options = Options { shards: [PARENT].into(), source: Source::Backup, ..Options::default() };
        self.placement().into_iter().for_each(|it| self.start_recover(Placement::clone(&it), options.clone()));
    }

    fn move_a_lending_parent(&mut self, [leader, follower, _]: Holders) {
        self.finish_a_split(leader);
        let is_gone =
            |cluster: &Self| cluster.node(follower).is_none_or(|it| !it.shards.borrow().contains_key(&PARENT));
        self.op = Some(AdminOp::Drain(self.machines[follower].name.clone()));
        self.tick_until(SECOND, |it| it.op.is_none());
        self.op = Some(AdminOp::Pace(1));
        self.tick_until(SECOND, |it| it.placement().is_some_and(|it| it.group(PARENT).is_moving()));
        self.op = Some(AdminOp::Pace(0));
        self.tick_until(5 * SECOND, is_gone);
        self.tick_until(SECOND / 10, |_| false);
        self.kill(follower);
    }

    /// The child's puts are then only on the leader.
    fn bear_again_from_an_old_disk(&mut self, [leader, follower, other]: Holders) {
        self.propose_a_split(leader);
        let copy = self.machines[follower].disks.data.copy();
        self.finish_a_split(leader);
        self.cut_off(other, 2 * SECOND);
        self.tick_until(2 * SECOND - 1, |_| false);
        self.cut_off(leader, 3 * SECOND);
        self.swap_disk(follower, copy, Loss::Hidden);
        self.machines[follower].disks.tmpfs.take();
    }

    /// The order is then firm, so the follower may start an empty child before its parent reaches the split.
    fn split_without_a_voter_after_a_recovery(&mut self, holders: Holders) {
        self.order_the_split();
        holders[1..].iter().for_each(|&id| self.wipe(id));
        self.tick_until(SECOND, |_| false);
        self.placement().into_iter().for_each(|placement| self.follow_advice(&placement));
        self.tick_until(5 * SECOND, |it| it.leader(PARENT).is_some());
        let follower = holders.into_iter().find(|&id| self.serving(PARENT).all(|(leader, _)| leader != id));
        follower.into_iter().for_each(|id| self.cut_off(id, 3 * SECOND));
    }

    fn order_without_a_voter(&mut self, [_, follower, _]: Holders) {
        self.cut_off(follower, 3 * SECOND);
        self.order_the_split();
    }

    fn machines_of(&self, group: u32) -> Vec<MachineId> {
        let placement = self.placement();
        placement.iter().flat_map(|it| it.holders(group)).filter_map(|node| self.machine_named(&node.id)).collect()
    }

    fn tick_until(&mut self, most: u32, is_over: impl Fn(&Self) -> bool) {
        for _ in 0..most {
            if is_over(self) {
                return;
            }
            self.give_admin_op();
            self.tick();
        }
    }

    /// No move will follow the split by itself.
    fn order_the_split(&mut self) {
        self.op = Some(AdminOp::Pace(0));
        self.tick_until(SECOND, |it| it.op.is_none());
        self.placement().into_iter().for_each(|placement| self.order_split(&placement, 10_000, CHILD + 1));
    }

    /// Returns once the `leader` has the split's entry in its log.
    fn propose_a_split(&mut self, leader: MachineId) {
        self.order_the_split();
        let has_entry = |cluster: &Self| {
            let node = cluster.node(leader)?;
            node.with_shard(PARENT, |it| {
                !it.splits().is_empty() || it.replica().log().uncommitted().writes().any(Decision::is_in)
            })
        };
        self.tick_until(3 * SECOND, |it| has_entry(it) == Some(true));
    }

    fn finish_a_split(&mut self, leader: MachineId) {
        self.propose_a_split(leader);
        self.tick_until(3 * SECOND, |it| it.members().all(|(_, node)| node.placement().has_group(CHILD)));
    }

    fn cut_off(&mut self, id: MachineId, ticks: u32) {
        self.trace(format_args!("FAULT Partition of {} for {ticks} ticks", self.machines[id].name));
        self.hang_up(id);
        self.machines[id].side = (id as u32 + 1, self.now + TICK * ticks);
    }
}
