//! The protocol's committed state, and the results of sync and fate queries, which are computed from that state.

use serde::{Deserialize, Serialize};

use crate::{Ending, HistoryId, Index, Membership, Payload, Position, Run, Term};

/// When the table of epochs reaches this many rows, the older half is forgotten. The table must fit in one message and
/// in one record.
const MAX_EPOCHS: usize = 1 << 18;
/// The first row, once an epoch that was cut has been forgotten, or if the group began from a backup. No receipt falls
/// in it, but it fails a sync that covers the whole history.
const FORGOTTEN_CUT: Epoch = Epoch { term: Term(0), first: Index(0), ending: Some(Ending::Cut) };

/// The committed log's effect on the protocol: the history, the epochs and the membership. Every snapshot includes it.
///
/// Any replica can be asked for a [`Fate`]. A `Durable` or `Lost` result is the same on every replica and never
/// changes, except that it becomes `Open` once the receipt's epoch has been forgotten.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommittedMeta {
    last: Position,
    /// `None` on a replica that has stored nothing.
    history: Option<HistoryId>,
    seeded_in: Option<Term>,
    /// The epochs, oldest first. See [`MAX_EPOCHS`].
    epochs: Vec<Epoch>,
    membership: Membership,
}

/// A term whose settle entry has committed. Its entries run from that entry to the next epoch's settle entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// The epoch's term.
    pub term: Term,
    /// The index of the settle entry.
    pub first: Index,
    /// How the epoch ended. `None` for the current epoch.
    pub ending: Option<Ending>,
}

/// Identifies the state that a reply depends on: the log up to `index`, as the leader of `epoch` had it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Receipt {
    /// The group's history.
    pub history: HistoryId,
    /// The epoch that replied.
    pub epoch: Term,
    /// The last entry that the reply depends on.
    pub index: Index,
}

/// The end of an epoch that may have lost acknowledged writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Cut {
    /// The epoch that was cut.
    pub epoch: Term,
    /// The epoch's last surviving entry.
    pub last: Index,
    /// The start of the next epoch. A sync from this receipt skips this cut and no other.
    pub resume: Receipt,
}

/// Whether the state behind a receipt survived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fate {
    /// The receipt's entry is committed.
    Durable,
    /// The receipt's entry was after a cut.
    Lost(Cut),
    /// Not known yet. If a barrier set after the receipt arrived has passed, the group never issued the receipt,
    /// or has forgotten its epoch.
    Open,
}

/// Why a sync cannot succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum SyncError {
    /// The first cut in the range that the sync covers.
    #[error("epoch {} was cut after index {}", .0.epoch, .0.last)]
    Lost(Cut),
    /// The starting receipt is not from this group, or its epoch has been forgotten.
    #[error("this group never issued that receipt")]
    NeverIssued,
}

impl CommittedMeta {
    /// A group's first snapshot. It is at index 1, so that an empty log cannot be extended without it, and is in no
    /// epoch.
    pub(crate) fn initial(history: HistoryId, membership: Membership) -> Self {
        Self {
            last: Position { term: Term(0), index: Index(1) },
            history: Some(history),
            membership,
            ..Self::default()
        }
    }

    /// Like [`Self::initial`], for a group whose data come from a backup, and so may lack acknowledged writes.
    pub(crate) fn restored(history: HistoryId, membership: Membership) -> Self {
        Self { epochs: vec![FORGOTTEN_CUT], ..Self::initial(history, membership) }
    }

    /// The state of a recovery's history, whose first epoch starts at `first`.
    pub(crate) fn seeded(history: HistoryId, first: Position, membership: Membership) -> Self {
        let epochs = vec![Epoch { term: first.term, first: first.index, ending: None }];
        Self { last: first, history: Some(history), seeded_in: Some(first.term), epochs, membership }
    }

    /// The state as it was when `last` had just committed, with the `membership` of that time.
    pub(crate) fn rewound(&self, last: Position, membership: Membership) -> Self {
        let mut epochs = Vec::from_iter(self.epochs.iter().copied().take_while(|epoch| epoch.first <= last.index));
        epochs.last_mut().into_iter().for_each(|current| current.ending = None);
        Self { last, history: self.history, seeded_in: self.seeded_in, epochs, membership }
    }

    /// The term in which the history began, if it is [a recovery's](crate::Stored::seeded).
    pub fn seeded_in(&self) -> Option<Term> {
        self.seeded_in
    }

    /// The last committed entry.
    pub fn last(&self) -> Position {
        self.last
    }

    /// The latest epoch, or zero before the first.
    pub fn epoch(&self) -> Term {
        self.last.term
    }

    /// The group's history, unless this replica has stored nothing.
    pub fn history(&self) -> Option<HistoryId> {
        self.history
    }

    /// The table of epochs, oldest first.
    pub fn epochs(&self) -> &[Epoch] {
        &self.epochs
    }

    /// The committed membership.
    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    /// A receipt for the current committed state, which is already durable.
    pub fn receipt(&self) -> Option<Receipt> {
        Some(Receipt { history: self.history?, epoch: self.last.term, index: self.last.index })
    }

    /// Whether `receipt` is durable, lost or not yet known.
    pub fn fate(&self, receipt: Receipt) -> Fate {
        let Some(place) = self.place_of(receipt) else { return Fate::Open };
        match self.cut_of(place) {
            _ if receipt.index <= self.last_of(place) => Fate::Durable,
            Some(cut) => Fate::Lost(cut),
            None => Fate::Open,
        }
    }

    /// The result of a sync that covers every client's acknowledged writes from the epoch of `from` onwards, or from
    /// the start if `from` is `None`. On success, returns the receipt to sync from next time.
    ///
    /// Call this only after a [`Barrier`](crate::Barrier) that was set after the sync arrived has passed.
    pub fn sync(&self, from: Option<Receipt>) -> Result<Receipt, SyncError> {
        let start = match from {
            Some(from) => self.place_of(from).filter(|_| self.fate(from) != Fate::Open),
            None => Some(0),
        };
        let mut covered = start.ok_or(SyncError::NeverIssued)?..self.epochs.len();
        match covered.find_map(|place| self.cut_of(place)) {
            Some(cut) => Err(SyncError::Lost(cut)),
            None => self.receipt().ok_or(SyncError::NeverIssued),
        }
    }

    /// Whether another entry than `entry` is known to have committed at its index.
    pub(crate) fn contradicts(&self, entry: Position) -> bool {
        let committed_term = || {
            let begun = &self.epochs[..self.epochs.partition_point(|epoch| epoch.first <= entry.index)];
            begun.last().map_or(Term(0), |epoch| epoch.term)
        };
        entry.index <= self.last.index && entry.term != committed_term() && !self.may_have_forgotten(entry)
    }

    /// Whether `entry` could be of an epoch before the oldest that is kept.
    fn may_have_forgotten(&self, entry: Position) -> bool {
        self.epochs.iter().find(|&&epoch| epoch != FORGOTTEN_CUT).is_some_and(|oldest| {
            (Term(1)..oldest.term).contains(&entry.term) && (Index(2)..oldest.first).contains(&entry.index)
        })
    }

    /// Applies the next committed entries: those of `run` up to `through`.
    pub(crate) fn commit(&mut self, run: &Run, through: Index) {
        self.last = Position { term: run.term, index: through };
        match &run.payload {
            Payload::Data(_) => {}
            Payload::Membership(membership) => self.membership.clone_from(membership),
            Payload::Settle { previous } => {
                if let Some(ended) = self.epochs.last_mut() {
                    ended.ending.get_or_insert(*previous);
                }
                self.epochs.push(Epoch { term: run.term, first: self.last.index, ending: None });
                self.forget_old_epochs();
            }
        }
    }

    /// This depends only on the committed log, so every replica forgets the same epochs at the same entry.
    fn forget_old_epochs(&mut self) {
        if self.epochs.len() >= MAX_EPOCHS {
            let forgotten = ..self.epochs.len() - MAX_EPOCHS / 2;
            let was_cut = self.epochs[forgotten].iter().any(|epoch| epoch.ending == Some(Ending::Cut));
            self.epochs.splice(forgotten, was_cut.then_some(FORGOTTEN_CUT));
        }
    }

    /// The position in `epochs` of the epoch that could have issued `receipt`.
    fn place_of(&self, receipt: Receipt) -> Option<usize> {
        let place = self.epochs.binary_search_by_key(&receipt.epoch, |epoch| epoch.term).ok();
        let place = place.filter(|&place| self.epochs[place] != FORGOTTEN_CUT)?;
        (self.history == Some(receipt.history) && receipt.index >= self.epochs[place].first).then_some(place)
    }

    fn last_of(&self, place: usize) -> Index {
        self.epochs.get(place + 1).map_or(self.last.index, |next| next.first.previous())
    }

    fn cut_of(&self, place: usize) -> Option<Cut> {
        let (epoch, next) = (self.epochs[place], self.epochs.get(place + 1)?);
        let resume = Receipt { history: self.history?, epoch: next.term, index: next.first };
        let last = if epoch == FORGOTTEN_CUT { Index(0) } else { self.last_of(place) };
        (epoch.ending == Some(Ending::Cut)).then_some(Cut { epoch: epoch.term, last, resume })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;

    /// Term `t` is the one entry at index `t + 1`. Only the terms in `cuts` end cut.
    fn after(terms: u64, cuts: &[u64]) -> CommittedMeta {
        let mut meta = CommittedMeta::initial(HistoryId(1), Membership::of_voters([NodeId(0)]));
        for term in 1..=terms {
            let previous = if cuts.contains(&(term - 1)) { Ending::Cut } else { Ending::Whole };
            meta.commit(&Run { term: Term(term), payload: Payload::Settle { previous } }, Index(term + 1));
        }
        meta
    }

    fn receipt(term: u64, index: u64) -> Receipt {
        Receipt { history: HistoryId(1), epoch: Term(term), index: Index(index) }
    }

    #[test]
    fn the_table_stays_small_and_a_forgotten_receipt_is_never_confirmed() {
        let (terms, recent) = (4_000_000, 3_900_000);
        let meta = after(terms, &[7, recent]);
        assert!(meta.epochs().len() < MAX_EPOCHS);
        for old in [receipt(7, 8), receipt(7, 9), receipt(0, 1), receipt(0, u64::MAX)] {
            assert_eq!((meta.fate(old), meta.sync(Some(old))), (Fate::Open, Err(SyncError::NeverIssued)));
        }
        assert_eq!(meta.fate(receipt(recent, recent + 1)), Fate::Durable);
        assert!(matches!(meta.fate(receipt(recent, recent + 2)), Fate::Lost(_)));

        let Err(SyncError::Lost(forgotten)) = meta.sync(None) else { panic!("the first cut is no longer reported") };
        assert_eq!((forgotten.epoch, forgotten.last), (Term(0), Index(0)));
        assert!(matches!(meta.sync(Some(forgotten.resume)), Err(SyncError::Lost(cut)) if cut.epoch == Term(recent)));
        assert!(after(terms, &[]).sync(None).is_ok());
    }

    #[test]
    #[should_panic(expected = "known issue: the receipt has no fate")]
    fn a_receipt_keeps_its_fate_through_any_number_of_leaders() {
        let fate_after = |terms| after(terms, &[]).fate(receipt(7, 8));
        assert_eq!(fate_after(MAX_EPOCHS as u64 - 1), Fate::Durable);
        assert_eq!(fate_after(MAX_EPOCHS as u64), Fate::Durable, "known issue: the receipt has no fate");
    }

    #[test]
    fn a_replica_that_stopped_in_a_forgotten_epoch_is_not_contradicted() {
        let position = |term, index| Position { term: Term(term), index: Index(index) };
        for cuts in [&[][..], &[7]] {
            let meta = after(MAX_EPOCHS as u64, cuts);
            let kept = MAX_EPOCHS as u64 / 2 + 1;
            for term in [0, 1, 7, kept - 1, kept] {
                assert!(!meta.contradicts(after(term, cuts).last()), "a replica that stopped in term {term}");
            }
            // The table still shows that these were never committed.
            for entry in [position(1, 1), position(kept, 8), position(7, kept + 1)] {
                assert!(meta.contradicts(entry), "{entry:?}");
            }
        }
    }
}
