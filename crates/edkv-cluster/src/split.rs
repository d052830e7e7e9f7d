//! Splits, as changes of the placement.
//!
//! The placement holds at most one *order* to split, and the parent's own log decides it. If the parent has split, the
//! child then gets its number and its slots, and the parent's replicas, home and history. If the parent has declined, the
//! order is only dropped. Meanwhile the parent does not move.

use std::ops::RangeInclusive;

use edkv_wire::{SLOTS, Split, Version};
use serde::{Deserialize, Serialize};

use crate::admin_op::refuse;
use crate::{BadAdminOp, ClusterId, Floor, Placement, ShardPlacement};

/// An order to split a shard. The child will have the next number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplitOrder {
    /// The shard to split.
    pub parent: u32,
    /// The child takes this slot, and the parent's later ones.
    pub at: u16,
    /// The placement version that gave the order, which names the order.
    pub revision: u64,
}

/// The split that made a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The parent's history at the time.
    pub history: ClusterId,
    /// The split, as that history has committed it. The parent has a lower number.
    pub split: Split,
}

impl Placement {
    /// `shard`, its parent, that one's parent, and so on.
    pub fn lineage(&self, shard: u32) -> impl Iterator<Item = u32> {
        std::iter::successors(Some(shard), |&shard| Some(self.shards.get(shard as usize)?.origin?.split.parent))
    }

    /// Why no split of `shard` can be ordered just now, if there is a reason.
    pub fn hindrance_to_split(&self, shard: u32) -> Option<String> {
        let (shard, why) = match (self.splitting, self.group(shard)) {
            (Some(order), _) => (order.parent, "is being split"),
            (_, placed) if placed.history.is_closed() => (shard, "is being recovered"),
            (_, placed) if placed.is_moving() => (shard, "is moving"),
            (_, placed) if placed.history.id.is_none() => (shard, "has had no leader since the upgrade"),
            _ => (shard, self.lasting_hindrance_to_split(shard)?),
        };
        Some(format!("shard {shard} {why}"))
    }

    /// A hindrance that only the operator can end, in words that follow the shard's name.
    pub fn lasting_hindrance_to_split(&self, shard: u32) -> Option<&'static str> {
        const BARRED: &str = "is older than a recovery of the meta group, so its split needs cluster version 4; run \
            `edkv upgrade finalize`";
        self.settings
            .regions
            .hindrance_to_split()
            .or(crate::namesakes::bars_split(self, shard, self.version + 1).then_some(BARRED))
    }

    pub(crate) fn order_split(&mut self, at: u16) -> Result<(), BadAdminOp> {
        if self.cluster_version < Version::THIRD {
            return refuse(format!("a split needs cluster version {}; run `edkv upgrade finalize`", Version::THIRD));
        }
        if at >= SLOTS {
            return refuse(format!("there is no slot {at}"));
        }
        let parent = self.slots.shard_of(at);
        if *self.slots.slots_of(parent).start() != at && self.splitting.is_none_or(|order| order.at != at) {
            self.hindrance_to_split(parent).map_or(Ok(()), refuse)?;
            self.splitting = Some(SplitOrder { parent, at, revision: self.version + 1 });
        }
        Ok(())
    }

    /// The next version, once the parent has decided the order: the split is `done`, or else declined.
    pub fn end_split(&self, done: Option<Split>) -> Option<Self> {
        let SplitOrder { parent, at, .. } = self.splitting?;
        let mut draft = Self { splitting: None, ..self.clone() };
        if let Some(split) = done {
            let (placed, history) = (self.group(parent).clone(), self.group(parent).history.id?);
            // The parent's floor may already be of a later entry, which the child lacks.
            let floor = Some(Floor { history: history.0, term: split.epoch, index: split.index });
            draft.slots = self.slots.split_at(at).ok()?;
            draft.shards.push(ShardPlacement { origin: Some(Origin { history, split }), floor, ..placed });
        }
        self.succeeded_by(draft)
    }

    /// The origins of the children of `parent`, latest first.
    pub fn children_of(&self, parent: u32) -> impl Iterator<Item = Origin> {
        // A shard's first slot never changes, and each child begins where the next has ended.
        let after = move |last: u16| {
            let next = self.group(self.slots.shard_of(last + 1)).origin;
            next.filter(|origin| origin.split.parent == parent && origin.split.last > last)
        };
        let latest = self.slots.shards().contains(&parent).then(|| after(*self.slots.slots_of(parent).end()));
        std::iter::successors(latest.flatten(), move |origin| after(origin.split.last))
    }

    /// The slots that `shard` had when `history` began, if this placement knows of both.
    pub fn slots_at_start_of(&self, shard: u32, history: ClusterId) -> Option<RangeInclusive<u16>> {
        let since = &self.ids[self.ids.iter().position(|&id| id == history)?..];
        let (first, last) = self.slots.shards().contains(&shard).then(|| self.slots.slots_of(shard))?.into_inner();
        let later = self.children_of(shard).filter(|origin| since.contains(&origin.history));
        Some(first..=later.map(|origin| origin.split.last).fold(last, u16::max))
    }

    pub(crate) fn has_valid_splits(&self) -> bool {
        let is_inside = |SplitOrder { parent, at, .. }| {
            (1..SLOTS).contains(&at) && [at - 1, at].map(|slot| self.slots.shard_of(slot)) == [parent; 2]
        };
        self.splitting.is_none_or(is_inside)
            && self.groups().all(|(number, placed)| placed.origin.is_none_or(|origin| origin.split.parent < number))
    }
}
