//! The disks that were displaced from this machine, and which groups have been written since.
//!
//! A start on an old copy, or on a blank volume, gives the freshness marker to that disk. The right disk then lacks
//! flushes that the marker saw, and so has a known loss when it is put back. But it has lost nothing of a group for which
//! those flushes held only [minor records](crate::Batch::minor_record). So the marker keeps its record of the displaced
//! disk, and notes each group that has had any other entry since. If none has, there is no loss at all.
//!
//! A reboot takes the marker's record of the right disk. The first start after one therefore lists the disk that it finds
//! instead. If that is an old copy or a blank volume, the right disk has all its flushes.

use serde::{Deserialize, Serialize};

use crate::marker::MarkerRecord;
use crate::{Batch, Group};

/// How many disks are remembered. With all of them the marker still fits in a page.
const MAX_DISPLACED: usize = 8;

/// A set of groups. Beyond 2,048 groups it may also hold some that were never added.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Groups([u64; 32]);

impl Groups {
    fn place(group: Group) -> (usize, u64) {
        (group as usize / 64 % 32, 1 << (group % 64))
    }

    pub(crate) fn insert(&mut self, group: Group) {
        let (word, bit) = Self::place(group);
        self.0[word] |= bit;
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0 == [0; 32]
    }

    pub(crate) fn contains(&self, group: Group) -> bool {
        let (word, bit) = Self::place(group);
        self.0[word] & bit != 0
    }
}

/// The last record of each displaced disk, with the groups written since. Oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Displaced(Vec<(MarkerRecord, Groups)>);

impl Displaced {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn push(&mut self, last_record: MarkerRecord) {
        if self.0.len() == MAX_DISPLACED {
            self.0.remove(0);
        }
        self.0.push((last_record, Groups::default()));
    }

    pub(crate) fn note_written(&mut self, batch: &Batch) {
        if !self.is_empty() {
            batch.changed_groups().for_each(|group| self.note_group(group));
        }
    }

    pub(crate) fn note_group(&mut self, group: Group) {
        self.0.iter_mut().for_each(|(_, written)| written.insert(group));
    }

    /// The groups written since the latest record whose flushes a disk `holds`, if it holds those of any.
    pub(crate) fn written_since(&self, holds: impl Fn(MarkerRecord) -> bool) -> Option<Groups> {
        self.0.iter().rev().find(|(record, _)| holds(*record)).map(|(_, written)| written.clone())
    }
}

/// What one known loss of a directory has left alone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Spared {
    /// The known loss before it.
    pub(crate) earlier_loss: Option<u64>,
    /// The only groups that it concerns.
    pub(crate) written: Groups,
}

/// Whether every loss since `known_loss` has left `group` alone. `losses` begins with the latest, and has no gap.
pub(crate) fn all_spare(losses: &[Spared], group: Group, known_loss: Option<u64>) -> bool {
    losses.iter().take_while(|loss| !loss.written.contains(group)).any(|loss| loss.earlier_loss == known_loss)
}
