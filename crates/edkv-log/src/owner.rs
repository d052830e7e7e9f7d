//! The owner file: which node the directory belongs to, and what the last start concluded about the directory.

use std::{fmt, io};

use serde::{Deserialize, Serialize};

use crate::ancestors::Ancestors;
use crate::disk::Disk;
use crate::displaced::Spared;
use crate::file_header::{self, FIRST_FORMAT, Magic, THIRD_FORMAT};
use crate::marker::MarkerRecord;
use crate::name::Name;
use crate::sighting::Eras;
use crate::temp_file::TempFile;
use crate::{Position, Result, migration};

pub(crate) const MAGIC: &Magic = b"edkv-own";

/// The one node that may use a data directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// The cluster's name and id.
    pub cluster: String,
    /// The node's number in that cluster.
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
    /// The random id of the last run. Every start is a new run, so two diverged copies of a directory are never
    /// mistaken for each other, even if their logs have the same length.
    pub(crate) run: u64,
    /// Whether that run had a freshness marker, and had no sign that the marker went back in time.
    pub(crate) has_marker: bool,
    pub(crate) ancestors: Ancestors,
    /// The marker's record when that run started. If the marker still holds this record, the run crashed before `open`
    /// returned.
    pub(crate) previous_marker_record: Option<MarkerRecord>,
    /// The log was durable at least up to this position.
    pub(crate) end: Position,
    /// While a loss is being repaired, the number of the set that files are moved aside into.
    pub(crate) repairing: Option<u32>,
    /// What `loss` has left alone, if anything, and then what each loss before it has, with no gap.
    pub(crate) spared: Vec<Spared>,
    pub(crate) eras: Eras,
    /// The node whose sighting ended the last run.
    pub(crate) accused_by: Option<String>,
}

impl OwnerFile {
    /// The ancestors of the next run, given that its start finds `marker_record` and a log that ends at `end`.
    pub(crate) fn next_ancestors(&self, end: Position, marker_record: Option<MarkerRecord>) -> Ancestors {
        let mut ancestors = self.ancestors.clone();
        let died_starting = marker_record.is_some() && marker_record == self.previous_marker_record;
        ancestors.push(self.run, end, self.has_marker && !died_starting);
        marker_record.into_iter().for_each(|marker_record| ancestors.note_overwritten(marker_record.run));
        ancestors
    }

    /// Returns `None` if the file is damaged.
    pub(crate) fn read(disk: &dyn Disk) -> Result<Option<OwnerFile>> {
        let bytes = disk.open(&Name::Owner.to_string())?.salvage_all()?;
        match file_header::format_of(MAGIC, &bytes) {
            Some(FIRST_FORMAT) => Ok(migration::read_owner_file(&bytes)),
            _ => Ok(file_header::unwrap_in(THIRD_FORMAT, MAGIC, &bytes)?.map(|(file, _)| file)),
        }
    }

    /// Replaces the file, atomically and durably.
    pub(crate) fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        TempFile::of_log(&Name::Owner).write(disk, &file_header::wrap_in(THIRD_FORMAT, MAGIC, self))
    }
}
