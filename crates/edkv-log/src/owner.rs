//! The owner file: whose directory this is, and what the last start decided about it.

use std::{fmt, io};

use serde::{Deserialize, Serialize};

use crate::ancestors::Ancestors;
use crate::disk::Disk;
use crate::draft::Draft;
use crate::envelope::{self, Magic};
use crate::name::Name;
use crate::used::UsedFiles;
use crate::witness::Testimony;
use crate::{Position, Result};

const MAGIC: &Magic = b"edkv-own";

/// The one node that may use a data directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// The name and the id of its cluster.
    pub cluster: String,
    /// Its id in that cluster.
    pub node: u32,
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node {} of cluster {:?}", self.node, self.cluster)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OwnerFile {
    pub(crate) owner: Owner,
    pub(crate) incarnation: u64,
    pub(crate) loss: Option<u64>,
    /// The last run. Every start is a new run, so two copies of a directory that went separate ways can never be
    /// taken for each other, even if their logs are of one length.
    pub(crate) run: u64,
    /// Whether that run had a witness.
    pub(crate) has_witness: bool,
    pub(crate) ancestors: Ancestors,
    /// What the witness said when that run started. If it says so still, the run died before `open` returned.
    pub(crate) previous_testimony: Option<Testimony>,
    /// The log was durable at least up to here.
    pub(crate) end: Position,
    /// While a loss is being repaired, the set that files are moved aside into.
    pub(crate) repairing: Option<u32>,
}

impl OwnerFile {
    /// The ancestors of the next run, whose start finds `testimony` and a log that ends at `end`.
    pub(crate) fn next_ancestors(&self, end: Position, testimony: Option<Testimony>) -> Ancestors {
        let mut ancestors = self.ancestors.clone();
        let died_starting = testimony.is_some() && testimony == self.previous_testimony;
        ancestors.push(self.run, end, self.has_witness && !died_starting);
        testimony.into_iter().for_each(|testimony| ancestors.note_overwritten(testimony.run));
        ancestors
    }

    /// Returns `None` if the file is damaged.
    pub(crate) fn read(disk: &dyn Disk) -> Result<Option<OwnerFile>> {
        let bytes = disk.open(&Name::Owner.to_string())?.read_all()?;
        Ok(envelope::unwrap(MAGIC, &bytes)?.map(|(file, _)| file))
    }

    /// Replaces the file, atomically and durably.
    pub(crate) fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        let (draft, file) = Draft::create(disk, Name::Owner, &UsedFiles::default())?;
        file.write_at(0, &envelope::wrap(MAGIC, self))?;
        draft.publish(disk, &*file)
    }
}
