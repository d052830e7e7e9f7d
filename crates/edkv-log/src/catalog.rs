//! The catalog: for each group, the current checkpoint and the position of the first record after it.
//!
//! The running log and recovery build the catalog in the same way, by applying entries. Every segment starts with a
//! copy of the catalog, so old segments can be deleted, and recovery knows which files must exist.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::batch::Entry;
use crate::checkpoint::Checkpoint;
use crate::name::Name;
use crate::{Batch, Group, Position};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Catalog {
    /// The id of the current run. New checkpoints carry this id in their file names.
    pub(crate) run: u64,
    pub(crate) groups: BTreeMap<Group, GroupCatalog>,
}

/// One group's part of the catalog.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct GroupCatalog {
    pub(crate) checkpoint: Option<Checkpoint>,
    /// The first record that the checkpoint does not cover. The log must be kept from this position on.
    pub(crate) first_record: Option<Position>,
    /// The checkpoints that have begun and not finished, oldest first.
    begun: Vec<PendingCheckpoint>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct PendingCheckpoint {
    id: u64,
    position: Position,
    next_record: Option<Position>,
}

impl Catalog {
    pub(crate) fn decode(bytes: &[u8]) -> Option<Catalog> {
        postcard::from_bytes(bytes).ok()
    }

    pub(crate) fn to_batch(&self) -> Batch {
        Batch::catalog(&postcard::to_stdvec(self).expect("plain data always encodes"))
    }

    /// Applies an entry, and returns the checkpoint file that the entry makes obsolete, if any.
    pub(crate) fn apply(&mut self, position: Position, entry: Entry<'_>) -> Option<Name> {
        match entry {
            Entry::Record { group, .. } => {
                let stored = self.groups.entry(group).or_default();
                stored.first_record.get_or_insert(position);
                for pending in &mut stored.begun {
                    pending.next_record.get_or_insert(position);
                }
                None
            }
            Entry::BeginCheckpoint { group, id } => {
                self.groups.entry(group).or_default().begun.push(PendingCheckpoint { id, position, next_record: None });
                None
            }
            Entry::FinishCheckpoint { group, id, size } => {
                let finished = Checkpoint { run: self.run, id, size };
                let garbage = self.groups.get_mut(&group).map_or(Some(finished), |held| held.finish(finished));
                Some(garbage?.name(group))
            }
            Entry::AbandonCheckpoint { group, id } => {
                self.groups.get_mut(&group)?.begun.retain(|pending| pending.id != id);
                None
            }
            Entry::Forget { group } => Some(self.groups.remove(&group)?.checkpoint?.name(group)),
            Entry::Catalog(_) => None,
        }
    }

    /// Starts a new run. Unfinished checkpoints of the previous run are dropped.
    pub(crate) fn restart(&mut self, run: u64) {
        self.run = run;
        self.groups.values_mut().for_each(|stored| stored.begun.clear());
        self.groups.retain(|_, stored| !stored.is_empty());
    }

    /// The position of the oldest record that any group still needs.
    pub(crate) fn first_record(&self) -> Option<Position> {
        self.groups.values().filter_map(|stored| stored.first_record).min()
    }

    /// Whether this catalog has the records of `group` follow the checkpoint that `later` names, from the same position.
    /// Here that checkpoint may only have begun.
    pub(crate) fn leads_to(&self, group: Group, later: &GroupCatalog) -> bool {
        self.groups.get(&group).is_some_and(|stored| {
            let is_later = |pending: &PendingCheckpoint| {
                later.checkpoint.is_some_and(|it| (it.run, it.id) == (self.run, pending.id))
                    && pending.next_record == later.first_record
            };
            (stored.checkpoint, stored.first_record) == (later.checkpoint, later.first_record)
                || stored.begun.iter().any(is_later)
        })
    }

    pub(crate) fn checkpoints(&self) -> impl Iterator<Item = (Group, Checkpoint)> {
        self.groups.iter().filter_map(|(&group, stored)| Some((group, stored.checkpoint?)))
    }
}

impl GroupCatalog {
    pub(crate) fn is_empty(&self) -> bool {
        self.checkpoint.is_none() && self.first_record.is_none()
    }

    /// The oldest log position that this group will need once its unfinished checkpoints finish. An unfinished
    /// checkpoint counts from the position where it began, so a group whose checkpoint never finishes eventually
    /// becomes due again.
    pub(crate) fn pin(&self) -> Option<Position> {
        self.first_record.map(|first| self.begun.last().map_or(first, |pending| pending.position))
    }

    /// The id of the latest unfinished checkpoint.
    pub(crate) fn unfinished(&self) -> Option<u64> {
        self.begun.last().map(|pending| pending.id)
    }

    /// Applies a finished checkpoint, and returns the checkpoint that is now obsolete, if any.
    fn finish(&mut self, finished: Checkpoint) -> Option<Checkpoint> {
        let Some(index) = self.begun.iter().position(|pending| pending.id == finished.id) else {
            return Some(finished).filter(|_| self.checkpoint != Some(finished));
        };
        self.first_record = self.begun[index].next_record;
        self.begun.drain(..=index);
        self.checkpoint.replace(finished)
    }
}
