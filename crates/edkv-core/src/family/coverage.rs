//! How a receipt says that it covers a family.
//!
//! The shard, the epoch and the index stay a true place, and the family and its number of cuts are folded into the
//! history. So a program that compares only receipts of one history and shard compares only those that cover the same.

use edkv_wire::{Receipt, SLOTS};

use super::tally::{cuts_before, place_of};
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

/// The name that earlier builds gave to the family of every shard.
const EVERY_SHARD: u64 = 3 * SLOTS as u64;
/// Earlier builds could put a tag into a receipt's index, which then was at least this.
const TAGGED_INDEX: u64 = 1 << 62;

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
}

impl Coverage {
    pub(super) fn new(family: Family, cuts: u64) -> Self {
        Self { family, cuts: 0, has_crossed: false, is_of_command: false }.with_cuts(cuts)
    }

    pub(super) fn with_cuts(self, cuts: u64) -> Self {
        Self { cuts: cuts % (1 << CUT_BITS), ..self }
    }

    /// The coverage of a mark at `place`. `shard` has given that, unless it has left the node since. If `counts` are out of
    /// date, a sync from the mark fails.
    pub fn of_mark(place: Receipt, shard: Option<&Shard>, family: Family, counts: &Counts) -> Self {
        Self::new(family, counts.total_with(place.shard, shard.map_or(0, |it| cuts_before(it, place.epoch))))
    }

    /// The same coverage, for the receipt of a data command.
    #[must_use]
    pub fn for_command(self) -> Self {
        Self { is_of_command: true, ..self }
    }

    /// The receipt that is at `place`, and has this coverage.
    pub fn at(self, place: Receipt) -> Receipt {
        let tag = (name_of(self.family) << 1 | u64::from(self.has_crossed)) << CUT_BITS | self.cuts;
        let tag = tag | if self.is_of_command { OF_COMMAND } else { 0 };
        Receipt { history: place.history.wrapping_add(tag.wrapping_mul(SPREAD)), ..place }
    }

    /// Undoes [`Self::at`], if `receipt` is of the history of `shard`, and names one of its families, of which `kin` is one.
    pub(super) fn read(
        receipt: Receipt,
        shard: &Shard,
        kin: impl FnOnce() -> Option<Family>,
    ) -> Option<(Receipt, Self)> {
        let history = shard.receipt_history()?;
        let tag = Some(tag_of(receipt, history)).filter(|&tag| tag != 0)?;
        let halves = shard.splits().iter().map(|split| Family::Halves(place_of(split, history), split.child));
        let family = kin().into_iter().chain(halves).find(|&it| name_of(it) == name_in(tag))?;
        let (has_crossed, is_of_command) = (tag >> CUT_BITS & 1 == 1, tag & OF_COMMAND != 0);
        Some((Receipt { history, ..receipt }, Self { has_crossed, is_of_command, ..Self::new(family, tag) }))
    }

    /// Whether `receipt` is in a form that only earlier builds could sync from. An application may have saved it.
    pub fn is_retired(receipt: Receipt, shard: &Shard) -> bool {
        shard.receipt_history().is_some_and(|history| match tag_of(receipt, history) {
            0 => receipt.index >= TAGGED_INDEX,
            tag => name_in(tag) == EVERY_SHARD,
        })
    }

    /// The place of `receipt` if it is a data command's in `history`, and otherwise `receipt` itself.
    pub fn place_of_command(receipt: Receipt, history: u64) -> Receipt {
        if tag_of(receipt, history) / OF_COMMAND == 1 { Receipt { history, ..receipt } } else { receipt }
    }
}

fn tag_of(receipt: Receipt, history: u64) -> u64 {
    receipt.history.wrapping_sub(history).wrapping_mul(GATHER)
}

fn name_in(tag: u64) -> u64 {
    (tag & !OF_COMMAND) >> (CUT_BITS + 1)
}

fn name_of(family: Family) -> u64 {
    let (kind, shard) = match family {
        Family::Issuer(_) => (0, 0),
        Family::Halves(_, child) => (1, child),
        Family::Kin(founder) => (2, founder),
    };
    kind * u64::from(SLOTS) + u64::from(shard)
}
