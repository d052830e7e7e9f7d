//! How a receipt says that it covers a family.
//!
//! The shard, the epoch and the index stay a true place, and the family and its number of cuts are folded into the
//! history. So a program that compares only receipts of one history and shard compares only those that cover the same.

use ed_raft::{HistoryId, Index, Term};
use edkv_wire::{Receipt, SLOTS, Split};

use super::tally::own_cuts;
use super::{Counts, Family};
use crate::replica::Shard;

/// A receipt keeps this many bits of the number of cuts. Another 35 must name one of the shard's families, which
/// tells the receipt from one of another history.
const CUT_BITS: u32 = 28;
/// An odd factor, which spreads a tag over all 64 bits, so that a mistyped history is no tag.
const SPREAD: u64 = 0xbf58_476d_1ce4_e5b9;
/// The inverse of [`SPREAD`].
const GATHER: u64 = 0x96de_1b17_3f11_9089;
const _: () = assert!(SPREAD.wrapping_mul(GATHER) == 1);

/// A family, and how many of its cuts are behind a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coverage {
    pub(super) family: Family,
    pub(super) cuts: u64,
    /// Whether the receipt has come from a sync across a split. The client's keys may then be in either half, so the
    /// epochs of the receipt's shard would mislead it.
    pub(super) has_crossed: bool,
}

impl Coverage {
    pub(super) fn new(family: Family, cuts: u64) -> Self {
        Self { family, cuts: cuts % (1 << CUT_BITS), has_crossed: false }
    }

    pub(super) fn with_cuts(self, cuts: u64) -> Self {
        Self { has_crossed: self.has_crossed, ..Self::new(self.family, cuts) }
    }

    /// The coverage of a mark that `shard` gives now. If `counts` are out of date, a sync from the mark fails.
    pub fn of_mark(shard: &Shard, family: Family, counts: &Counts) -> Self {
        Self::new(family, counts.total_with(shard.number(), own_cuts(shard, family)))
    }

    /// The receipt that is at `place`, and has this coverage.
    pub fn at(self, place: Receipt) -> Receipt {
        let tag = (name_of(self.family) << 1 | u64::from(self.has_crossed)) << CUT_BITS | self.cuts;
        Receipt { history: place.history.wrapping_add(tag.wrapping_mul(SPREAD)), ..place }
    }

    /// Undoes [`Self::at`], if `receipt` is of the history of `shard`, and names one of its families.
    pub(super) fn read(
        receipt: Receipt,
        shard: &Shard,
        kin: impl FnOnce() -> Option<Family>,
    ) -> Option<(Receipt, Self)> {
        let history = shard.replica().committed_meta().history().map(|id| id.0).filter(|&id| id != receipt.history)?;
        let tag = receipt.history.wrapping_sub(history).wrapping_mul(GATHER);
        let halves = shard.splits().iter().map(|split| Family::Halves(place_of(split, history), split.child));
        let family = halves.chain(kin()).chain([Family::Cluster]).find(|&it| name_of(it) == tag >> (CUT_BITS + 1))?;
        Some((Receipt { history, ..receipt }, Self { has_crossed: tag >> CUT_BITS & 1 == 1, ..Self::new(family, tag) }))
    }
}

fn name_of(family: Family) -> u64 {
    let (kind, shard) = match family {
        Family::Issuer(_) => (0, 0),
        Family::Halves(_, child) => (1, child),
        Family::Kin(founder) => (2, founder),
        Family::Cluster => (3, 0),
    };
    kind * u64::from(SLOTS) + u64::from(shard)
}

/// The place of `split` in the parent's log.
pub(super) fn place_of(split: &Split, history: u64) -> Receipt {
    Receipt { history, shard: split.parent, epoch: split.epoch, index: split.index }
}

pub(super) fn for_protocol(Receipt { history, epoch, index, .. }: Receipt) -> ed_raft::Receipt {
    ed_raft::Receipt { history: HistoryId(history), epoch: Term(epoch), index: Index(index) }
}
