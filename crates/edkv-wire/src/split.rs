//! The record of a shard's split.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// A committed split. The *parent* has kept its lower slots, and a new shard, the *child*, has taken the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Split {
    /// The shard that was split.
    pub parent: u32,
    /// The new shard.
    pub child: u32,
    /// The parent's first slot.
    pub first: u16,
    /// The child's first slot.
    pub at: u16,
    /// The child's last slot.
    pub last: u16,
    /// The version of the placement that ordered the split.
    pub order: u64,
    /// The parent's last epoch with all of those slots. Both halves go on in later epochs.
    pub epoch: u64,
    /// The last entry of that epoch.
    pub index: u64,
}

impl Split {
    /// The parent and the child, each with the slots that the split left it.
    pub fn halves(&self) -> [(u32, RangeInclusive<u16>); 2] {
        [self.parent, self.child].map(|half| (half, self.slots_of(half)))
    }

    /// The [era](crate::feed_name) of the feed of `half` after this split.
    pub fn era_of(&self, half: u32, history: u64) -> u64 {
        history.wrapping_add((2 * self.index + u64::from(half == self.child)).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    /// The id at which both halves' feeds begin.
    pub fn feed_id(&self) -> crate::FeedId {
        crate::FeedId { index: self.index, place: 0 }
    }

    /// The slots that the split left to `half`, which is the parent or the child.
    #[inline]
    pub fn slots_of(&self, half: u32) -> RangeInclusive<u16> {
        if half == self.child { self.at..=self.last } else { self.first..=self.at - 1 }
    }
}
