//! Splits, as changes of the placement.
//!
//! A split begins by giving the child its number, its slots, and the parent's replicas, home and history. The child is
//! then *unborn*: the parent holds its keys, until the parent's own log says otherwise. The split ends once the child
//! has had a leader. Until then neither half moves or is split again. No split is ever cancelled.

use std::ops::RangeInclusive;

use edkv_wire::{SLOTS, Version};

use crate::admin_op::refuse;
use crate::{BadAdminOp, Placement, ShardPlacement};

impl Placement {
    /// The child that `parent` must give birth to, if any, and the child's slots.
    pub fn split_of(&self, parent: u32) -> Option<(u32, RangeInclusive<u16>)> {
        let child = self.group(parent).splitting_with.filter(|&other| other > parent)?;
        Some((child, self.slots.slots_of(child)))
    }

    /// Whether `group` is the child of a split that has not ended.
    pub fn is_unborn(&self, group: u32) -> bool {
        self.group(group).splitting_with.is_some_and(|other| other < group)
    }

    /// The children of the splits that have not ended.
    pub fn unborn(&self) -> impl Iterator<Item = u32> {
        self.slots.shards().filter(|&shard| self.is_unborn(shard))
    }

    /// `shard`, its parent, that one's parent, and so on.
    pub fn lineage(&self, shard: u32) -> impl Iterator<Item = u32> {
        std::iter::successors(Some(shard), |&shard| self.shards.get(shard as usize)?.parent)
    }

    /// Why no split of `shard` can begin just now, if there is a reason.
    pub fn hindrance_to_split(&self, shard: u32) -> Option<&'static str> {
        match self.group(shard) {
            placed if placed.history.is_closed() => Some("is being recovered"),
            placed if placed.splitting_with.is_some() => Some("is being split"),
            placed if placed.is_moving() => Some("is moving"),
            placed if placed.history.id.is_none() => Some("has had no leader since the upgrade"),
            _ => None,
        }
    }

    pub(crate) fn begin_split(&mut self, at: u16) -> Result<(), BadAdminOp> {
        if self.cluster_version < Version::THIRD {
            return refuse(format!("a split needs cluster version {}; run `edkv upgrade finalize`", Version::THIRD));
        }
        if at >= SLOTS {
            return refuse(format!("there is no slot {at}"));
        }
        let Ok(slots) = self.slots.split_at(at) else { return Ok(()) };
        let (parent, child) = (self.slots.shard_of(at), self.slots.shard_count());
        if let Some(why) = self.hindrance_to_split(parent) {
            return refuse(format!("shard {parent} {why}"));
        }
        let halves = Some(parent);
        self.shards.push(ShardPlacement { parent: halves, splitting_with: halves, ..self.group(parent).clone() });
        self.group_mut(parent).splitting_with = Some(child);
        self.slots = slots;
        Ok(())
    }

    /// The next version, if a split's child `has_had_leader`.
    pub fn end_splits(&self, has_had_leader: impl Fn(u32) -> bool) -> Option<Self> {
        let is_open = |half: u32| !self.group(half).history.is_closed();
        let is_over = |&child: &u32| has_had_leader(child) && self.lineage(child).take(2).all(is_open);
        let mut halves = self.unborn().filter(is_over).flat_map(|child| self.lineage(child).take(2)).peekable();
        let mut draft = halves.peek().map(|_| self.clone())?;
        halves.for_each(|half| draft.group_mut(half).splitting_with = None);
        self.succeeded_by(draft)
    }

    pub(crate) fn has_valid_splits(&self) -> bool {
        self.groups().all(|(number, placed)| {
            let is_other_half = |other: u32| {
                self.shards.get(other as usize).is_some_and(|it| it.splitting_with == Some(number))
                    && self.group(number.max(other)).parent == Some(number.min(other))
            };
            placed.parent.is_none_or(|parent| parent < number) && placed.splitting_with.is_none_or(is_other_half)
        })
    }
}
