//! The protocol's own committed state, and the verdicts that follow from it.

use serde::{Deserialize, Serialize};

use crate::{Ending, Entry, HistoryId, Index, Membership, Payload, Position, Term};

/// What the committed log says, apart from the host's data. It is the protocol's part of every snapshot.
///
/// Any replica's committed metadata may be asked for a [`Fate`]: a verdict, once there is one, is the same everywhere for ever.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommittedMeta {
    last: Position,
    /// `None` on a replica that has stored nothing.
    history: Option<HistoryId>,
    recovery_generation: Option<Term>,
    /// Every epoch there has been, oldest first.
    epochs: Vec<Epoch>,
    membership: Membership,
}

/// A term whose settle entry has committed. It owns the log from that entry until the next epoch's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// Its term.
    pub term: Term,
    /// The index of its settle entry.
    pub first: Index,
    /// How it ended, once it has.
    pub ending: Option<Ending>,
}

/// Says what an answer rested on: the log up to `index`, as the leader of `epoch` saw it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Receipt {
    /// The group's history.
    pub history: HistoryId,
    /// The epoch that answered.
    pub epoch: Term,
    /// The last entry that the answer depends on.
    pub index: Index,
}

/// The end of an epoch that may have acknowledged more than survived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Cut {
    /// The epoch that was cut.
    pub epoch: Term,
    /// Its last surviving entry.
    pub last: Index,
    /// The start of the next epoch. A sync from here passes over this cut, and over no other.
    pub resume: Receipt,
}

/// What became of a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fate {
    /// It is committed.
    Durable,
    /// It lay beyond a cut.
    Lost(Cut),
    /// This committed metadata cannot say. If a barrier set after the receipt came has passed, the group never issued it.
    Open,
}

/// Why a sync cannot succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum SyncError {
    /// The first cut in the range that the sync covers.
    #[error("epoch {} was cut after index {}", .0.epoch, .0.last)]
    Lost(Cut),
    /// The starting receipt is not one of this group's.
    #[error("this group never issued that receipt")]
    NeverIssued,
}

impl CommittedMeta {
    /// A group's first snapshot. It stands at index 1, so that no log can be extended without it, and in no epoch.
    pub(crate) fn initial(history: HistoryId, membership: Membership) -> Self {
        Self {
            last: Position { term: Term(0), index: Index(1) },
            history: Some(history),
            membership,
            ..Self::default()
        }
    }

    /// A history that begins at `first`, after index 1, so with state that no entry of it made.
    pub(crate) fn for_new_history(history: HistoryId, first: Position, membership: Membership) -> Self {
        let epochs = vec![Epoch { term: first.term, first: first.index, ending: None }];
        Self { last: first, history: Some(history), recovery_generation: Some(first.term), epochs, membership }
    }

    /// The term in which this history began, if it was by [`Replica::force_new_history`](crate::Replica::force_new_history).
    pub fn recovery_generation(&self) -> Option<Term> {
        self.recovery_generation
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

    /// A receipt for the committed state as it is now. It is durable already.
    pub fn receipt(&self) -> Option<Receipt> {
        Some(Receipt { history: self.history?, epoch: self.last.term, index: self.last.index })
    }

    /// The exact verdict on one receipt.
    pub fn fate(&self, receipt: Receipt) -> Fate {
        let Some(place) = self.place_of(receipt) else { return Fate::Open };
        match self.cut_of(place) {
            _ if receipt.index <= self.last_of(place) => Fate::Durable,
            Some(cut) => Fate::Lost(cut),
            None => Fate::Open,
        }
    }

    /// The verdict of a sync that covers all that was acknowledged, to anyone, from the epoch of `from` on; without a
    /// receipt, ever. On success, the receipt to sync from next time.
    ///
    /// Ask only once a [`Barrier`](crate::Barrier) that was set after the sync arrived has passed.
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

    /// Takes in the next committed entry.
    pub(crate) fn commit(&mut self, entry: &Entry) {
        self.last = Position { term: entry.term, index: self.last.index + 1 };
        match &entry.payload {
            Payload::Data(_) => {}
            Payload::Membership(membership) => self.membership.clone_from(membership),
            Payload::Settle { previous } => {
                if let Some(ended) = self.epochs.last_mut() {
                    ended.ending = Some(*previous);
                }
                self.epochs.push(Epoch { term: entry.term, first: self.last.index, ending: None });
            }
        }
    }

    /// Where in the table the epoch is that could have issued `receipt`.
    fn place_of(&self, receipt: Receipt) -> Option<usize> {
        let place = self.epochs.binary_search_by_key(&receipt.epoch, |epoch| epoch.term).ok()?;
        (self.history == Some(receipt.history) && receipt.index >= self.epochs[place].first).then_some(place)
    }

    fn last_of(&self, place: usize) -> Index {
        self.epochs.get(place + 1).map_or(self.last.index, |next| next.first.previous())
    }

    fn cut_of(&self, place: usize) -> Option<Cut> {
        let (epoch, next) = (self.epochs[place], self.epochs.get(place + 1)?);
        let resume = Receipt { history: self.history?, epoch: next.term, index: next.first };
        (epoch.ending == Some(Ending::Cut)).then(|| Cut { epoch: epoch.term, last: self.last_of(place), resume })
    }
}
