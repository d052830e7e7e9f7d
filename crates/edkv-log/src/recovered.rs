//! What a start found, ready to be replayed.

use std::iter;
use std::sync::Arc;

use crate::checkpoint::Reader;
use crate::disk::Disk;
use crate::scan::Scan;
use crate::{Group, Result};

/// What [`open`](crate::open()) found. To rebuild a group, take its [`chunks`](Recovered::chunks) and then its
/// [`records`](Recovered::records); any number of threads may do so at once. They are read from the disk as they are
/// taken, so finish before the log's first maintenance.
pub struct Recovered {
    /// The same as in the last run only if the freshness marker shows that the directory has lost nothing since. Never zero.
    pub incarnation: u64,
    /// A random id, never zero, of the latest time that the directory was *known* to have lost data: it was damaged,
    /// or it lacked something that its freshness marker saw. A blank directory or a missing freshness marker does not count.
    pub loss: Option<u64>,
    /// What was found and done, in words for the operator.
    pub finding: String,
    /// Whether the finding is that data was lost, or that there can be no freshness marker.
    pub is_warning: bool,
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) scan: Scan,
}

impl Recovered {
    /// The groups that have a checkpoint or a record, in order.
    pub fn groups(&self) -> impl Iterator<Item = Group> {
        self.scan.groups()
    }

    /// The chunks of `group`'s checkpoint, if it has one. They verified a moment ago, so an error means that the disk
    /// is failing now.
    pub fn chunks(&self, group: Group) -> impl Iterator<Item = Result<Vec<u8>>> {
        let checkpoint = self.scan.catalog.groups.get(&group).and_then(|stored| stored.checkpoint);
        let mut unread = checkpoint.map(|checkpoint| Reader::open(&*self.disk, group, checkpoint));
        let mut next = move || {
            let Some(mut reader) = unread.take().transpose()? else { return Ok(None) };
            let mut chunk = Vec::new();
            let found = reader.next_chunk(&mut chunk)?;
            unread = Some(Ok(reader));
            Ok(found.then_some(chunk))
        };
        iter::from_fn(move || next().transpose())
    }

    /// The records that follow `group`'s checkpoint, in order. An error means the same, and spoils those before it too.
    pub fn records(&self, group: Group) -> impl Iterator<Item = Result<Vec<u8>>> {
        self.scan.read_records(&*self.disk, group)
    }
}
