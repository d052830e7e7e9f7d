//! The result of opening a data directory, ready for replay.

use std::iter;
use std::sync::Arc;

use crate::checkpoint::{Files, Reader};
use crate::disk::Disk;
use crate::displaced::{Spared, all_spare};
use crate::scan::Scan;
use crate::{Base, Group, Preloaded, Result};

/// What [`open`](crate::open()) found. To rebuild a group, replay its [`chunks`](Recovered::chunks) and then its
/// [`records`](Recovered::records). Several threads may replay at once. The data are read lazily from the disk, so
/// finish replaying before the log's first maintenance.
pub struct Recovered {
    /// A random, non-zero id. Unchanged from the last run only if the freshness marker shows that the directory has
    /// lost nothing.
    pub incarnation: u64,
    /// A random, non-zero id for the latest *known* loss of data: the directory was damaged, or lacked a flush that its
    /// marker recorded. A blank directory or a missing marker is not a known loss.
    pub loss: Option<u64>,
    pub(crate) spared: Vec<Spared>,
    /// What was found and done, as a message for the operator.
    pub finding: String,
    /// Whether `finding` reports lost data, or that no marker can be kept.
    pub is_warning: bool,
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) scan: Scan,
    pub(crate) has_room: Option<Box<dyn Fn() -> bool + Send + Sync>>,
}

impl Recovered {
    /// Whether `group`, which has taken `known_loss` into account, has lost no data since, whatever
    /// [`loss`](Self::loss) is. That is so for a disk that was put back, if the disks in its place stored only
    /// [minor records](crate::Batch::minor_record) of the group.
    pub fn loss_spares(&self, group: Group, known_loss: Option<u64>) -> bool {
        all_spare(&self.spared, group, known_loss)
    }

    /// The groups that have a checkpoint or a record, in order.
    pub fn groups(&self) -> impl Iterator<Item = Group> {
        self.scan.groups()
    }

    /// The size of `group`'s checkpoint and records.
    pub fn bytes_of(&self, group: Group) -> u64 {
        self.files(group).map_or(0, Files::size) + self.scan.records.get(&group).map_or(0, |index| index.bytes)
    }

    /// The file that `group`'s first [chunks](Self::chunks) are of.
    pub fn base(&self, group: Group) -> Option<Base> {
        self.files(group).map(|files| Base(files.base))
    }

    fn files(&self, group: Group) -> Option<Files> {
        self.scan.catalog.groups.get(&group)?.files()
    }

    /// What the host has [made](crate::Preload) of `group`'s whole checkpoint. The [`records`](Self::records) follow that.
    pub fn take_preloaded(&self, group: Group) -> Option<Preloaded> {
        self.scan.preloaded.lock().remove(&group)
    }

    /// Keeps what the replay of another group has made for `group`, until [`Self::take_preloaded`].
    pub fn add_preloaded(&self, group: Group, preloaded: Preloaded) {
        self.scan.preloaded.lock().insert(group, preloaded);
    }

    /// From now on, drops [preloaded](Self::take_preloaded) checkpoints whenever a replay finds that memory has no room.
    /// They may hold many keys that their records will delete, while the records of other groups add keys.
    pub fn limit_preloaded(&mut self, has_room: impl Fn() -> bool + Send + Sync + 'static) {
        self.has_room = Some(Box::new(has_room));
    }

    fn make_room(&self) {
        // Only a state that has files of its own can be made again at no more cost.
        let take_one = || self.scan.preloaded.lock().extract_if(.., |&group, _| self.files(group).is_some()).next();
        while self.has_room.as_ref().is_some_and(|has_room| !has_room()) && take_one().is_some() {}
    }

    /// The chunks of `group`'s base and then its increment, if any. The chunks were verified at opening, so an error means that the disk
    /// is failing now.
    pub fn chunks(&self, group: Group) -> impl Iterator<Item = Result<Vec<u8>>> {
        let mut unread = self.files(group).map(|files| Reader::open(&*self.disk, group, files));
        let mut next = move || {
            let Some(mut reader) = unread.take().transpose()? else { return Ok(None) };
            let mut chunk = Vec::new();
            let found = reader.next_chunk(&mut chunk, None)?;
            unread = Some(Ok(reader));
            Ok(found.then_some(chunk))
        };
        iter::from_fn(move || next().transpose()).inspect(|_| self.make_room())
    }

    /// The records that follow `group`'s checkpoint, in order. An error means that the disk is failing now, and that
    /// the records returned before the error cannot be trusted either.
    pub fn records(&self, group: Group) -> impl Iterator<Item = Result<Vec<u8>>> {
        self.scan.read_records(&*self.disk, group).inspect(|_| self.make_room())
    }
}
