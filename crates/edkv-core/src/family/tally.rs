//! One member's answer in a census.

use ed_raft::{Ending, Fate, Term};
use edkv_wire::{Receipt, Split};
use serde::{Deserialize, Serialize};

use super::Family;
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
        } else if shard.replica().committed_meta().fate(shard.for_protocol(since)) == Fate::Durable {
            let birth = |split: &Split| Receipt { shard: split.child, ..place_of(split, since.history) };
            Self::Counted(cuts_after(shard, since.epoch), children.map(birth).collect())
        } else {
            Self::Unknown
        }
    }
}

/// The number that `shard` would now give in a census of `family`.
pub(super) fn own_cuts(shard: &Shard, family: Family) -> u64 {
    match family {
        Family::Issuer(since) | Family::Halves(since, _) => cuts_after(shard, since.epoch.max(born_in(shard))),
        Family::Kin(_) => cuts_since_birth(shard),
    }
}

/// The number that `shard` gave in a census of its kin while `epoch` was its latest.
pub(super) fn cuts_before(shard: &Shard, epoch: u64) -> u64 {
    cuts_since_birth(shard).wrapping_sub(cuts_after(shard, epoch.saturating_sub(1).max(born_in(shard))))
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
    let (meta, born_in) = (shard.replica().committed_meta(), born_in(shard));
    let recovery = meta.seeded_in().filter(|term| term.0 > born_in).and(meta.history()).map_or(0, |id| id.0);
    let forgotten = match meta.epochs() {
        [first, oldest_kept, ..] if first.term == Term(0) => oldest_kept.term.0.saturating_sub(born_in),
        _ => 0,
    };
    recovery.wrapping_add(forgotten + cuts_after(shard, born_in))
}

/// The place of `split` in the parent's log.
pub(super) fn place_of(split: &Split, history: u64) -> Receipt {
    Receipt { history, shard: split.parent, epoch: split.epoch, index: split.index }
}
