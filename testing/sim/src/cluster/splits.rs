//! Splits, amid the other ways to play the cluster. Nodes take checkpoints, leaders forget their entries, faults are aimed at
//! the splits, and a backup follows a shard. The run ends with a split that no fault disturbs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use ed_raft::{Ending, Time};
use edkv_cluster::{AdminOp, ClusterId, Placement};
use edkv_core::backup::Trail;
use edkv_core::rebalance::{Host, adopt_newborns, submit_admin_op};
use edkv_core::replica::{Budget, Shard};
use edkv_store::Decision;
use edkv_wire::{FeedId, Receipt, SLOTS, SlotMap};
use fastrand::Rng;

use super::faults::{Fault, Loss};
use super::machine::State;
use super::{Cluster, FAULT_TICKS, MachineId};
use crate::host::chunks_of;
use crate::rng::RngExt;
use crate::{Count, Rule};

const MOST_SHARDS: u32 = 10;
/// An undisturbed split may take so many ticks, and refuse a slot's puts in so many. A round trip with its flush takes five.
const TRIAL_TICKS: (u32, u32) = (600, 100);

pub(super) struct Splitter {
    rng: Rng,
    /// In a thousand ticks: how often a split is ordered, and how often a node takes a step of a checkpoint.
    orders: u32,
    checkpoints: u32,
    /// The chance, in a thousand ticks, of a fault on a machine that is in the middle of a split.
    aimed_faults: u32,
    /// The chance, in a hundred ticks, that a node forgets the entries that it keeps for followers.
    forgetting: u32,
    copy: Option<ShardCopy>,
    /// When each machine last had a disk that had lost data.
    last_losses: BTreeMap<MachineId, Time>,
    /// When each order was first seen.
    ordered_at: BTreeMap<(ClusterId, u64), Time>,
    /// Each shard, with each node that it has ever been moving to or from.
    moved: BTreeSet<(u32, u32)>,
}

/// A backup of one shard, as far as its trail has been read.
struct ShardCopy {
    as_of: Receipt,
    slots: RangeInclusive<u16>,
    keys: BTreeSet<Vec<u8>>,
    trail: Trail,
}

impl Splitter {
    /// One that orders no split, and injects no fault.
    pub(super) fn idle(rng: Rng, checkpoints: u32, forgetting: u32) -> Self {
        let (orders, aimed_faults, copy, last_losses, ordered_at, moved) = Default::default();
        Self { rng, orders, checkpoints, aimed_faults, forgetting, copy, last_losses, ordered_at, moved }
    }
}

fn is_amid_a_split(shard: &Shard) -> bool {
    shard.is_lending() || shard.replica().log().uncommitted().writes().any(Decision::is_in)
}

impl Cluster {
    /// Returns the way to play.
    pub(super) fn add_splits(&mut self, seed: u64) -> fn(&mut Self) {
        let mut rng = Rng::with_seed(!seed);
        let (orders, checkpoints) = (rng.pick(&[3, 10]), rng.pick(&[20, 100, 500]));
        let aimed_faults = if seed % 8 < 4 { rng.pick(&[3, 20]) } else { 0 };
        self.splitter = Some(Splitter { orders, aimed_faults, ..Splitter::idle(rng, checkpoints, 5) });
        match seed % 8 {
            0..3 => Self::play_splits,
            3 => Self::play,
            4 => match seed / 8 % 4 {
                0 => Self::play,
                1 => |cluster| cluster.play_libraries(None),
                2 => |cluster| cluster.play_libraries(Some(Default::default())),
                _ => Self::play_rollbacks,
            },
            5 => Self::play_rewinds,
            6 => Self::play_relapses,
            _ => Self::play_rivals,
        }
    }

    fn play_splits(&mut self) {
        let replicas = self.rng.pick(&[3, 3, 3, 5]);
        self.lay_out(replicas, 1, 2);
        self.file.feed.keep = 1 << 20;
        self.faults = vec![(Fault::Crash, 3), (Fault::Partition, 4), (Fault::PowerCut, 1), (Fault::OldDisk, 3)];
        self.faults.push((Fault::Disaster, self.rng.pick(&[0, 0, 3])));
        for _ in 0..FAULT_TICKS {
            if let Some(placement) = self.placement() {
                if self.op.is_none() && self.rng.percent(1) {
                    self.op = Some(self.draw_move(&placement));
                }
                self.give_admin_op();
                if self.runs.is_empty() && self.rng.percent(1) {
                    self.follow_advice(&placement);
                }
                if self.rng.u32(..1_000) < if placement.splitting.is_some() { 8 } else { 2 } {
                    self.inject_fault();
                }
            } else {
                self.operate();
            }
            self.tick();
        }
        self.heal();
        if self.violations.0.is_empty() {
            self.try_an_undisturbed_split();
            self.check_feeds();
        }
    }

    /// The slots by which the next client finds its shard. Once shards split, they are those of any node.
    pub(super) fn slots_for_a_client(&mut self) -> Option<SlotMap> {
        let id = self.splitter.as_mut().map(|it| it.rng.usize(..self.machines.len()));
        let known = id.and_then(|id| self.members().find(|&(member, _)| member == id));
        known.map(|(_, node)| node.placement().slots.clone()).or_else(|| Some(self.audit.as_ref()?.slots.clone()))
    }

    pub(super) fn split_now_and_then(&mut self) {
        let Some(mut splitter) = self.splitter.take() else { return };
        (0..self.machines.len()).for_each(|id| self.do_work_for_splits(id, &mut splitter));
        self.note_births();
        if let Some(placement) = self.placement() {
            if !self.is_healed && splitter.rng.u32(..1_000) < splitter.orders {
                self.order_split(&placement, splitter.rng.u16(1..SLOTS), MOST_SHARDS);
            }
            self.check_children(&placement, &mut splitter);
            if splitter.rng.percent(10) {
                self.follow_a_shard(&placement, &mut splitter);
                self.check_slots();
            }
        }
        self.splitter = Some(splitter);
    }

    pub(super) fn order_split(&mut self, placement: &Placement, at: u16, most_shards: u32) {
        if placement.splitting.is_none() && placement.slots.shard_count() < most_shards {
            self.trace(format_args!("ADMIN split at {at}"));
            self.awake().for_each(|(_, node)| drop(submit_admin_op(node, &AdminOp::Split(at), None)));
            Vec::from_iter(self.members().map(|(_, node)| node.placement())).iter().for_each(|it| self.notice(it));
        }
    }

    fn do_work_for_splits(&mut self, id: MachineId, splitter: &mut Splitter) {
        let Splitter { rng, checkpoints, aimed_faults, forgetting, .. } = splitter;
        let machine = &mut self.machines[id];
        let (State::Running(process), true) = (&mut machine.state, machine.idle_until <= self.now) else { return };
        if rng.percent(70) {
            adopt_newborns(&process.node);
        }
        if rng.u32(..1_000) < if self.is_healed { 500 } else { *checkpoints } && process.advance_checkpoint(rng) {
            self.stats.count(Count::Checkpoints);
        }
        if self.is_healed {
            return;
        }
        if rng.percent(*forgetting) {
            let budgets = [Budget { retained: Some(0), ..Budget::default() }, Budget::default()];
            process.node.shards.borrow_mut().values_mut().for_each(|shard| _ = budgets.map(|it| shard.set_budget(it)));
        }
        if rng.u32(..1_000) < *aimed_faults && process.node.shards.borrow().values().any(is_amid_a_split) {
            self.strike_a_split(id, rng);
        }
    }

    fn strike_a_split(&mut self, id: MachineId, rng: &mut Rng) {
        self.stats.count(Count::FaultsAmidSplits);
        self.note_whole_machines();
        match rng.u32(..8) {
            0 | 1 if !self.is_any_disk_missing() => self.inject(Fault::EmptyDisk, id),
            2 if !self.is_any_disk_missing() => {
                let data = self.kill(id).disks.data.clone();
                let checkpoints = data.files().into_iter().filter(|(name, _)| name.starts_with("checkpoint-"));
                if let Some((name, mut bytes)) = rng.choice(Vec::from_iter(checkpoints)) {
                    self.trace(format_args!("FAULT damage to {name} of {}", self.machines[id].name));
                    self.stats.count(Count::DamagedDisks);
                    bytes.iter_mut().take(1).for_each(|byte| *byte ^= 1);
                    data.put_file(&name, bytes);
                    self.note_loss(id, Loss::Evident);
                }
            }
            _ => self.inject(rng.pick(&[Fault::Crash, Fault::Crash, Fault::Pause, Fault::Reboot]), id),
        }
    }

    fn note_births(&mut self) {
        let mut births = BTreeMap::new();
        for (_, node) in self.members() {
            for shard in node.shards.borrow().values() {
                let history = shard.replica().committed_meta().history().map_or(0, |it| it.0);
                births.extend(shard.splits().iter().map(|split| ((split.child, history), *split)));
            }
        }
        for (child, split) in births {
            if self.audit.as_mut().is_some_and(|audit| audit.parents.insert(child, split.parent).is_none()) {
                self.trace(format_args!("SPLIT {split:?} in history {:x}", child.1));
                self.stats.count(Count::Splits);
            }
        }
    }

    /// Checks that a child lacks data only where a disk has failed. Otherwise a split would use up the losses that a shard
    /// survives, which only a second fault would show. Moves and recoveries start empty replicas, and end the check.
    fn check_children(&mut self, latest: &Placement, Splitter { last_losses, ordered_at, moved, .. }: &mut Splitter) {
        let is_lost = |&id: &MachineId| self.machines[id].loss.is_some() || self.machines[id].unmounted.is_some();
        last_losses.extend((0..self.machines.len()).filter(is_lost).map(|id| (id, self.now)));
        latest.splitting.inspect(|order| _ = ordered_at.entry((latest.cluster_id, order.revision)).or_insert(self.now));
        let mut fault = None;
        for (id, node) in self.members().filter(|_| latest.ids.len() == 1) {
            let placement = node.placement();
            for (&child, shard) in node.shards.borrow().range(placement.slots.shards()) {
                let placed = placement.group(child);
                let Some(split) = placed.origin.map(|origin| origin.split) else { continue };
                moved.extend(placed.joining.iter().chain(&placed.leaving).map(|&number| (child, number)));
                let has_moved = moved.contains(&(child, node.id().0));
                let is_excused =
                    has_moved || last_losses.get(&id) >= ordered_at.get(&(placement.cluster_id, split.order));
                if shard.replica().status().disk_state().status.has_lost_data() && !is_excused {
                    fault =
                        Some(format!("{} lacks the keys of shard {child}, on a sound disk", self.machines[id].name));
                }
            }
        }
        fault.into_iter().for_each(|says| self.violations.report(Rule::Split, || says));
    }

    /// Checks that no shard that serves has a key of another.
    fn check_slots(&mut self) {
        let mut fault = None;
        for (_, node) in self.awake() {
            let (slots, shards) = (node.placement().slots.clone(), node.shards.borrow());
            for (&number, shard) in shards.range(slots.shards()).filter(|(_, it)| it.is_serving(node.now())) {
                let (first, last) = slots.slots_of(number).into_inner();
                if shard.store().count_by_slot(first..last + 1).iter().sum::<u64>() != shard.store().len() as u64 {
                    fault = Some(format!("n{} serves shard {number} with keys of another", node.id()));
                }
            }
        }
        fault.into_iter().for_each(|says| self.violations.report(Rule::Split, || says));
    }

    /// Copies a shard and reads its trail. A copy that has reached the leader has every synced key of the copy's slots.
    fn follow_a_shard(&mut self, placement: &Placement, Splitter { rng, copy, .. }: &mut Splitter) {
        let Some((known, changes)) = copy.as_mut().and_then(|it| it.trail.read().ok().map(|changes| (it, changes)))
        else {
            let shard = rng.u32(placement.slots.shards());
            let slots = placement.slots.slots_of(shard);
            let export = |it: &mut Shard| it.owns(*slots.end()).then(|| it.export_with_trail())?;
            *copy = self.leader(shard).and_then(|node| node.with_shard(shard, export)?).map(|(export, trail)| {
                let chunks = chunks_of(export.keys);
                let keys = chunks.iter().flat_map(|it| edkv_store::split_chunk(it).expect("a store wrote it"));
                ShardCopy { as_of: export.as_of, slots, keys: keys.map(|(key, _)| key.to_vec()).collect(), trail }
            });
            return;
        };
        known
            .keys
            .extend(changes.writes.iter().flat_map(|it| edkv_store::keys_in(&it.effect)).flatten().map(Vec::from));
        let Receipt { shard, history, .. } = known.as_of;
        let reached = self.leader(shard).and_then(|node| node.with_shard(shard, |it| it.serving(node.now()).ok())?);
        if let Some(audit) = self.audit.as_ref().filter(|_| placement.ids.len() == 1)
            && reached.is_some_and(|it| it.history == history && it.index <= changes.through)
        {
            let keys = audit.synced_in(history).map(|key| format!("k{key}"));
            let mut due = keys.filter(|key| known.slots.contains(&edkv_wire::slot(key.as_bytes())));
            let missing = due.find(|key| !known.keys.contains(key.as_bytes()));
            self.violations.require(missing.is_none(), Rule::Backup, || format!("a copy of {shard} lacks {missing:?}"));
            self.stats.count(Count::Backups);
        }
    }

    /// Splits a shard under puts. That must be quick, and cut no epoch of either half.
    fn try_an_undisturbed_split(&mut self) {
        let Some(before) = self.placement() else { return };
        let key = (0..).map(|it| format!("t{it}")).find(|key| {
            let slot = edkv_wire::slot(key.as_bytes());
            *before.slots.slots_of(before.slots.shard_of(slot)).start() != slot
        });
        let (key, child) = (key.expect("some slot begins no shard"), before.slots.shard_count());
        let (parent, put) = (before.slots.shard_of_key(&key), format!("incrby {key} 1"));
        let count_cuts = |it: &mut Shard| {
            it.replica().committed_meta().epochs().iter().filter(|epoch| epoch.ending == Some(Ending::Cut)).count()
        };
        let cuts_of = |cluster: &Self, shard| cluster.leader(shard)?.with_shard(shard, count_cuts);
        let (cuts, mut taken, mut refused) = (cuts_of(self, parent), 0, 0);
        self.trace(format_args!("TRIAL of a split of shard {parent}"));
        for _ in 0..TRIAL_TICKS.0 {
            let placement = self.placement().expect("no fault is left");
            self.order_split(&placement, edkv_wire::slot(key.as_bytes()), child + 1);
            self.tick();
            match self.run(parent, &put).or_else(|| self.run(child, &put)) {
                Some((_, value, receipt)) => {
                    taken += 1;
                    self.violations.require(value == Some(taken), Rule::Planned, || "a split lost a put".into());
                    if receipt.shard == child && self.why_not_converged(&[]).is_none() {
                        break;
                    }
                }
                None => refused += 1,
            }
        }
        let after = [parent, child].map(|shard| cuts_of(self, shard));
        self.violations.require(after == [cuts; 2], Rule::Planned, || format!("{cuts:?} cuts have become {after:?}"));
        self.violations.require(refused <= TRIAL_TICKS.1, Rule::Outage, || format!("a split took {refused} ticks"));
        self.read_everything_back();
    }

    /// Checks that each shard's feed has the put of each of its synced keys exactly once, unless a recovery has intervened.
    fn check_feeds(&mut self) {
        let Some(placement) = self.placement().filter(|placement| placement.ids.len() == 1) else { return };
        for shard in placement.slots.shards() {
            let Some((id, node)) = self.serving(shard).next() else { continue };
            let changes = node.with_shard(shard, |it| it.store().feed().after(FeedId::default()).ok()).flatten();
            let keys = Vec::from_iter(changes.iter().flat_map(|it| it.iter()).filter_map(|(_, change)| change.key));
            let times = |key: &u64| keys.iter().filter(|it| **it == format!("k{key}").as_bytes()).count();
            let wrong = self.keys_served(id, shard).into_iter().find(|key| times(key) != 1);
            self.violations.require(wrong.is_none(), Rule::Feed, || format!("the feed of {shard} errs on k{wrong:?}"));
        }
    }
}
