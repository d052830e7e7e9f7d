//! Telling a shard's receipts from those of a forgotten shard with the same number and history: its *namesake*.
//!
//! A refounding can forget splits, and nobody knows how many. The next child then gets a number that was in use, and
//! inherits a history that the forgotten shard may have had. But it cannot have that shard's first slot too, since the
//! forgotten shard's parent serves again only in a new history. So a child that is born after a refounding has its epochs
//! in a range that stands for its first slot, and a receipt with its number and an earlier epoch is refused.

use edkv_wire::{Receipt, SLOTS, Split, Version};

use crate::recovery::FOUNDING_STEP;
use crate::{ClusterId, Origin, Placement};

/// The length of each slot's range of epochs. It lasts for 30 years of an election in every second.
const EPOCHS_OF_A_SLOT: u64 = 1_000_000_000;
/// The ranges repeat after this many epochs, so that a child finds its own above any epoch of its parent.
const LAP: u64 = EPOCHS_OF_A_SLOT * SLOTS as u64;

/// The lowest term in which the child of `split` may campaign.
///
/// Only the split decides that, so a replica needs no placement to know. Every order after a refounding has a high version.
pub fn first_term_of_child(split: &Split) -> u64 {
    if split.order <= FOUNDING_STEP {
        return 0;
    }
    let in_first_lap = u64::from(split.at) * EPOCHS_OF_A_SLOT;
    let laps = split.epoch.saturating_add(1).saturating_sub(in_first_lap).div_ceil(LAP);
    in_first_lap.saturating_add(laps.saturating_mul(LAP))
}

/// Whose a receipt is, as far as its number and its epoch show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Issuer {
    /// If it is anybody's, it is of the shard that has the number now.
    Present,
    /// It may be of a forgotten shard, and must not be confirmed.
    Namesake,
    /// No shard has that number yet, as far as this placement shows, and a forgotten one may have had it.
    Unlisted,
}

/// Who may have given out `receipt`.
pub fn issuer_of(placement: &Placement, receipt: Receipt) -> Issuer {
    let Some(placed) = placement.shards.get(receipt.shard as usize) else {
        return if placement.foundings.is_empty() { Issuer::Present } else { Issuer::Unlisted };
    };
    let is_doubtful = |Origin { history, split }| {
        placed.history.id == Some(history)
            && receipt.epoch < first_term_of_child(&split)
            && is_refounded_between(placement, history, split.order)
    };
    if placed.origin.is_some_and(is_doubtful) { Issuer::Namesake } else { Issuer::Present }
}

/// Whether a split of `parent`, by the order of this version, must wait for the upgrade to be finalized. Until then a
/// node of 0.1.0 may come to lead the child, and would confirm a namesake's receipts.
pub fn bars_split(placement: &Placement, parent: u32, order: u64) -> bool {
    placement.cluster_version < Version::FOURTH
        && placement.group(parent).history.id.is_some_and(|history| is_refounded_between(placement, history, order))
}

/// Whether a backup of so many `shards`, of which one had `history`, may be from after a split that has been forgotten.
pub fn may_have_forgotten_shards(placement: &Placement, shards: u32, history: ClusterId) -> bool {
    let Some(first) = placement.foundings.first() else { return false };
    let kept = placement.shards.iter().filter(|it| it.origin.is_none_or(|origin| origin.split.order < first.version));
    kept.count() < shards as usize && is_refounded_since(placement, history)
}

/// Whether there has been a refounding since the start of `history`.
pub fn is_refounded_since(placement: &Placement, history: ClusterId) -> bool {
    is_refounded_between(placement, history, placement.version + 1)
}

/// Whether there was a refounding between the start of `history` and the version `order`.
fn is_refounded_between(placement: &Placement, history: ClusterId, order: u64) -> bool {
    let ordered_in = placement.ancestry().find(|&(_, last)| order <= last).map_or(placement.cluster_id, |it| it.0);
    placement.foundings.iter().any(|founding| founding.version < order)
        && placement.ids.iter().skip_while(|&&id| id != ordered_in).all(|&id| id != history)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AdminOp, History, RecoveryStep};

    fn two_shards() -> Placement {
        let node = "[[node]]\nid = 'a0'\nzone = 'a'\nclient = 'a0:1'\npeer = 'a0:2'";
        let mut placement =
            Placement::initial(&format!("name = 't'\nshards = 2\nreplicas = 1\n{node}").parse().unwrap());
        let first = History::of(placement.first_id(), 1);
        placement.shards.iter_mut().for_each(|it| it.history = first);
        placement.cluster_version = Version::FOURTH;
        placement
    }

    /// Splits shard 1 in epoch 5.
    fn split(placement: &Placement) -> Placement {
        let (mut ordered, at, order) = (placement.clone(), 12_288, placement.version + 1);
        ordered.order_split(at).unwrap();
        ordered.version = order;
        let split = Split { parent: 1, child: 2, first: 8_192, at, last: SLOTS - 1, order, epoch: 5, index: 9 };
        ordered.end_split(Some(split)).unwrap()
    }

    fn recovered(placement: &Placement, shard: u32, id: ClusterId) -> Placement {
        let close = RecoveryStep::Close { id, shards: vec![(shard, placement.group(shard).history)] };
        let closed = placement.after(&close).unwrap().unwrap();
        closed.after(&RecoveryStep::Open { id, shards: vec![shard] }).unwrap().unwrap()
    }

    fn issuer(placement: &Placement, shard: u32, epoch: u64) -> Issuer {
        issuer_of(placement, Receipt { history: 0, shard, epoch, index: 9 })
    }

    #[test]
    fn only_a_child_whose_history_is_older_than_a_refounding_refuses_low_epochs() {
        let refounded = two_shards().refounded(ClusterId(70), 0);
        assert_eq!(issuer(&refounded, 2, 6), Issuer::Unlisted);
        let doubtful = split(&refounded);
        for placement in [doubtful.clone(), doubtful.refounded(ClusterId(71), 0)] {
            assert_eq!([5, 6, 4_096_000_000_000].map(|epoch| issuer(&placement, 2, epoch)), [Issuer::Namesake; 3]);
            assert_eq!([issuer(&placement, 2, 12_288_000_000_000), issuer(&placement, 1, 5)], [Issuer::Present; 2]);
        }

        let in_a_new_history = recovered(&refounded, 1, ClusterId(72));
        let born_before = split(&two_shards()).refounded(ClusterId(70), 0);
        for placement in [split(&two_shards()), born_before, split(&in_a_new_history)] {
            assert_eq!(issuer(&placement, 2, 6), Issuer::Present);
        }
        assert_eq!(issuer(&recovered(&doubtful, 2, ClusterId(73)), 2, 6), Issuer::Present);
        assert_eq!(issuer(&split(&in_a_new_history.refounded(ClusterId(74), 0)), 2, 6), Issuer::Namesake);
    }

    #[test]
    fn a_split_that_could_give_a_namesake_waits_for_the_upgrade() {
        let old = Placement { cluster_version: Version::THIRD, ..two_shards() };
        let refounded = recovered(&old.refounded(ClusterId(70), 0), 0, ClusterId(71));
        assert!(old.clone().order_split(12_288).is_ok() && refounded.clone().order_split(4_096).is_ok());
        let refusal = refounded.apply(&AdminOp::Split(12_288)).unwrap_err().to_string();
        assert!(refusal.contains("edkv upgrade finalize"), "{refusal}");
    }

    #[test]
    fn a_childs_first_term_follows_its_parents_and_names_its_first_slot() {
        for at in [1, 4_096, SLOTS - 1] {
            let own = u64::from(at) * EPOCHS_OF_A_SLOT;
            for epoch in [1, own - 1, own, LAP - 1, LAP, LAP + own, 3 * LAP + 7] {
                let order = FOUNDING_STEP + 2;
                let split = Split { parent: 0, child: 1, first: 0, at, last: SLOTS - 1, order, epoch, index: 1 };
                let term = first_term_of_child(&split);
                assert!(epoch < term && term <= epoch + LAP && term % LAP == own, "{split:?}: {term}");
            }
        }
    }
}
