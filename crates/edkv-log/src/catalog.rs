//! What the log adds up to: for each group, its checkpoint and where its later records begin.
//!
//! The running log and recovery build the catalog in the same way, by applying entries. A copy of it starts every
//! segment, so old segments can be deleted, and recovery knows of every file that should be there.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::batch::Entry;
use crate::checkpoint::Checkpoint;
use crate::name::Name;
use crate::{Batch, Group, Position};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Catalog {
    /// The run that is writing the log, and so the one that new checkpoints belong to.
    pub(crate) run: u64,
    pub(crate) groups: BTreeMap<Group, GroupCatalog>,
}

/// What one group has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct GroupCatalog {
    pub(crate) checkpoint: Option<Checkpoint>,
    /// The first record that the checkpoint does not cover. The log must be kept from here on.
    pub(crate) first_record: Option<Position>,
    /// Checkpoints that are begun and not finished, oldest first.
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

    /// Takes account of an entry, and returns the checkpoint that it makes garbage.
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

    /// Hands the catalog to a new run. Checkpoints that were under way will never finish.
    pub(crate) fn restart(&mut self, run: u64) {
        self.run = run;
        self.groups.values_mut().for_each(|stored| stored.begun.clear());
        self.groups.retain(|_, stored| !stored.is_empty());
    }

    /// The first record that any group still needs.
    pub(crate) fn first_record(&self) -> Option<Position> {
        self.groups.values().filter_map(|stored| stored.first_record).min()
    }

    pub(crate) fn checkpoints(&self) -> impl Iterator<Item = (Group, Checkpoint)> {
        self.groups.iter().filter_map(|(&group, stored)| Some((group, stored.checkpoint?)))
    }
}

impl GroupCatalog {
    pub(crate) fn is_empty(&self) -> bool {
        self.checkpoint.is_none() && self.first_record.is_none()
    }

    /// From where this group will hold the log back once the checkpoints under way are finished. They count from
    /// their beginnings, so that a group that gives one up is asked again in time.
    pub(crate) fn pin(&self) -> Option<Position> {
        self.first_record.map(|first| self.begun.last().map_or(first, |pending| pending.position))
    }

    /// The id of the latest checkpoint that is under way.
    pub(crate) fn unfinished(&self) -> Option<u64> {
        self.begun.last().map(|pending| pending.id)
    }

    /// Returns whichever checkpoint is now of no use.
    fn finish(&mut self, finished: Checkpoint) -> Option<Checkpoint> {
        let Some(index) = self.begun.iter().position(|pending| pending.id == finished.id) else {
            return Some(finished).filter(|_| self.checkpoint != Some(finished));
        };
        self.first_record = self.begun[index].next_record;
        self.begun.drain(..=index);
        self.checkpoint.replace(finished)
    }
}
