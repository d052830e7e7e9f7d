//! How a receipt says that it covers a family.
//!
//! The shard, the epoch and the index stay a true place, and the family and its number of cuts are folded into the
//! history. So a program that compares only receipts of one history and shard compares only those that cover the same.
//!
//! Our clients of `8d601802` take a second history for a recovery. They get the family in the index's high bits instead.

use ed_raft::{HistoryId, Index, Term};
use edkv_wire::{Receipt, SLOTS, Split};

use super::tally::own_cuts;
use super::{Counts, Family};
use crate::replica::Shard;

/// A history keeps this many bits of the number of cuts. Another 34 must name one of the shard's families, which
/// tells the receipt from one of another history.
const CUT_BITS: u32 = 28;
/// The bit of a history's tag for [`Coverage::is_of_command`]. It is above every family's name.
const OF_COMMAND: u64 = 1 << 45;
/// An odd factor, which spreads a tag over all 64 bits, so that a mistyped history is no tag.
const SPREAD: u64 = 0xbf58_476d_1ce4_e5b9;
/// The inverse of [`SPREAD`].
const GATHER: u64 = 0x96de_1b17_3f11_9089;
const _: () = assert!(SPREAD.wrapping_mul(GATHER) == 1);

/// An index that holds a tag has this bit. Below come the tag, and so many bits of the true index.
const TAGGED_INDEX: u64 = 1 << 62;
const INDEX_BITS: u32 = 41;
const CUT_BITS_IN_INDEX: u32 = 14;

/// A family, and how many of its cuts are behind a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coverage {
    pub(super) family: Family,
    pub(super) cuts: u64,
    /// Whether the receipt has come from a sync across a split. The client's keys may then be in either half, so the
    /// epochs of the receipt's shard would mislead it.
    pub(super) has_crossed: bool,
    /// Whether the receipt is a data command's. It then stands for no write of another shard, until a sync starts from it.
    pub(super) is_of_command: bool,
    is_in_index: bool,
}

impl Coverage {
    pub(super) fn new(family: Family, cuts: u64) -> Self {
        Self { family, cuts: 0, has_crossed: false, is_of_command: false, is_in_index: false }.with_cuts(cuts)
    }

    pub(super) fn with_cuts(self, cuts: u64) -> Self {
        Self { cuts: cuts % (1 << self.cut_bits()), ..self }
    }

    /// The coverage of a mark that `shard` gives now. If `counts` are out of date, a sync from the mark fails.
    pub fn of_mark(shard: &Shard, family: Family, counts: &Counts) -> Self {
        Self::new(family, counts.total_with(shard.number(), own_cuts(shard, family)))
    }

    /// The same, for the receipt of a data command that `shard` is about to run.
    pub fn of_command(shard: &Shard, family: Family, counts: &Counts) -> Self {
        Self { is_of_command: true, ..Self::of_mark(shard, family, counts) }
    }

    /// The same coverage, in a form that the client accepts.
    pub fn for_client(self, takes_any_history: bool) -> Self {
        Self { is_in_index: self.is_in_index || !takes_any_history, ..self }.with_cuts(self.cuts)
    }

    /// The receipt that is at `place`, and has this coverage. `splits` are those of the shard that gives it.
    pub fn at(self, place: Receipt, splits: &[Split]) -> Receipt {
        let tag = |name: u64, bits: u32| (name << 1 | u64::from(self.has_crossed)) << bits | self.cuts;
        let rank = || families(splits, place.history, Some(self.family).filter(|it| matches!(it, Family::Kin(_))));
        if self.is_in_index
            && let Some(rank) = rank().position(|it| it == Some(self.family))
            && let tag = tag(rank as u64, CUT_BITS_IN_INDEX)
            && tag < TAGGED_INDEX >> INDEX_BITS
            && place.index >> INDEX_BITS == 0
        {
            return match self.family {
                Family::Halves(split, _) if self.cuts == 0 => split,
                _ => Receipt { index: TAGGED_INDEX | tag << INDEX_BITS | place.index, ..place },
            };
        }
        let tag = tag(name_of(self.family), CUT_BITS) | if self.is_of_command { OF_COMMAND } else { 0 };
        Receipt { history: place.history.wrapping_add(tag.wrapping_mul(SPREAD)), ..place }
    }

    /// Undoes [`Self::at`], if `receipt` is of the history of `shard`, and names one of its families.
    pub(super) fn read(
        receipt: Receipt,
        shard: &Shard,
        kin: impl FnOnce() -> Option<Family>,
    ) -> Option<(Receipt, Self)> {
        let history = shard.replica().committed_meta().history()?.0;
        let (place, tag, form) = if history != receipt.history {
            let tag = tag_of(receipt, history);
            let is_named = |&it: &Family| name_of(it) == (tag & !OF_COMMAND) >> (CUT_BITS + 1);
            let family = families(shard.splits(), history, kin()).flatten().find(is_named)?;
            (Receipt { history, ..receipt }, tag, Self { is_of_command: tag & OF_COMMAND != 0, ..Self::new(family, 0) })
        } else {
            let tag = receipt.index.checked_sub(TAGGED_INDEX)? >> INDEX_BITS;
            // A rank means the same only to the shard that gave it, and to the shards that have come from that since.
            let is_heir = |split: &Split| split.parent == receipt.shard && split.epoch >= receipt.epoch;
            (receipt.shard == shard.number() || shard.splits().iter().any(is_heir)).then_some(())?;
            let family = families(shard.splits(), history, kin()).nth((tag >> (CUT_BITS_IN_INDEX + 1)) as usize)??;
            (
                Receipt { index: receipt.index % (1 << INDEX_BITS), ..receipt },
                tag,
                Self::new(family, 0).for_client(false),
            )
        };
        Some((place, Self { has_crossed: tag >> form.cut_bits() & 1 == 1, ..form.with_cuts(tag) }))
    }

    /// The place of `receipt` if it is a data command's in `history`, and otherwise `receipt` itself.
    pub fn place_of_command(receipt: Receipt, history: u64) -> Receipt {
        if tag_of(receipt, history) / OF_COMMAND == 1 { Receipt { history, ..receipt } } else { receipt }
    }

    fn cut_bits(self) -> u32 {
        if self.is_in_index { CUT_BITS_IN_INDEX } else { CUT_BITS }
    }
}

fn tag_of(receipt: Receipt, history: u64) -> u64 {
    receipt.history.wrapping_sub(history).wrapping_mul(GATHER)
}

/// The families of a shard that has had `splits`. A later split changes no family's rank in the list.
fn families(splits: &[Split], history: u64, kin: Option<Family>) -> impl Iterator<Item = Option<Family>> {
    let halves = splits.iter().map(move |split| Some(Family::Halves(place_of(split, history), split.child)));
    [kin, Some(Family::Cluster)].into_iter().chain(halves)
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
