//! One member's answer in a census.

use ed_raft::{Ending, Fate, Term};
use edkv_cluster::Origin;
use edkv_wire::{Receipt, Split};
use serde::{Deserialize, Serialize};

use super::Family;
use super::coverage::{for_protocol, place_of};
use crate::rebalance::Host;
use crate::replica::Shard;

/// What a shard says of its epochs after some place in its log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tally {
    /// So many of them have ended cut, and these shards have been split from it, each at this place.
    Counted(u64, Vec<Receipt>),
    /// The place is not durable in the shard's present history, or the shard has forgotten it.
    Unknown,
}

impl Tally {
    /// Stands for the birth of `shard`, in whichever history it has now. No epoch has the number 0.
    pub(super) fn from_birth(shard: u32) -> Receipt {
        Receipt { history: 0, shard, epoch: 0, index: 0 }
    }

    /// The tally of the epochs after that of `since`. It has every cut so far only after a barrier.
    pub(super) fn of(shard: &Shard, since: Receipt) -> Self {
        let children = shard.splits().iter().filter(|it| it.parent == shard.number() && it.epoch > since.epoch);
        if since == Self::from_birth(shard.number()) {
            Self::Counted(cuts_since_birth(shard), children.map(|it| Self::from_birth(it.child)).collect())
        } else if shard.replica().committed_meta().fate(for_protocol(since)) == Fate::Durable {
            let birth = |split: &Split| Receipt { shard: split.child, ..place_of(split, since.history) };
            Self::Counted(cuts_after(shard, since.epoch), children.map(birth).collect())
        } else {
            Self::Unknown
        }
    }
}

/// A leader of `8d601802` counts only from a true place in its log. This is such a place for `shard`, and the shard's number
/// of cuts up to there. Every relative has inherited the epochs from before the first split.
pub(super) fn foothold(host: &impl Host, shard: u32) -> Option<(Receipt, u64)> {
    let placement = host.placement();
    if let Some(Origin { history, split }) = placement.shards.get(shard as usize)?.origin {
        return Some((Receipt { shard, ..place_of(&split, history.0) }, 0));
    }
    let Origin { history, split } = placement.children_of(shard).last()?;
    let inherited = |it: &mut Shard| {
        (it.splits().first() == Some(&split)).then(|| cuts_since(it, 0).wrapping_sub(cuts_after(it, split.epoch)))
    };
    let cuts = placement.slots.shards().find_map(|relative| host.with_shard(relative, inherited)?)?;
    Some((place_of(&split, history.0), cuts))
}

/// The number that `shard` would now give in a census of `family`.
pub(super) fn own_cuts(shard: &Shard, family: Family) -> u64 {
    match family {
        Family::Issuer(since) | Family::Halves(since, _) => cuts_after(shard, since.epoch.max(born_in(shard))),
        Family::Kin(_) | Family::Cluster => cuts_since_birth(shard),
    }
}

/// The last epoch that `shard` has inherited from its parent, or 0.
fn born_in(shard: &Shard) -> u64 {
    shard.splits().iter().find(|split| split.child == shard.number()).map_or(0, |split| split.epoch)
}

fn cuts_after(shard: &Shard, epoch: u64) -> u64 {
    let epochs = shard.replica().committed_meta().epochs();
    let later = &epochs[epochs.partition_point(|it| it.term.0 <= epoch)..];
    later.iter().filter(|it| it.ending == Some(Ending::Cut) && !ends_with_split(shard, it.term.0)).count() as u64
}

/// An epoch whose last entry is a committed split has lost nothing, whatever the next leader could tell.
pub(super) fn ends_with_split(shard: &Shard, epoch: u64) -> bool {
    shard.splits().iter().any(|split| split.epoch == epoch)
}

/// A recovery, and the forgetting of old epochs, both drop cuts from the table. The number must not come back to an
/// earlier value for that. So it starts from the recovery's random id, and counts each forgotten term as a cut.
/// A child's number starts from 0, whatever the child inherits, so that a split leaves the family's sum as it is.
fn cuts_since_birth(shard: &Shard) -> u64 {
    cuts_since(shard, born_in(shard))
}

fn cuts_since(shard: &Shard, born_in: u64) -> u64 {
    let meta = shard.replica().committed_meta();
    let recovery = meta.seeded_in().filter(|term| term.0 > born_in).and(meta.history()).map_or(0, |id| id.0);
    let forgotten = match meta.epochs() {
        [first, oldest_kept, ..] if first.term == Term(0) => oldest_kept.term.0.saturating_sub(born_in),
        _ => 0,
    };
    recovery.wrapping_add(forgotten + cuts_after(shard, born_in))
}
