//! The log's slow work, kept off the path of a flush: making the next segment, deleting garbage, and resizing the reserve.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use fastrand::Rng;
use parking_lot::Mutex;

use crate::disk::Disk;
use crate::draft::Draft;
use crate::name::Name;
use crate::segment::Writer;
use crate::used::UsedFiles;
use crate::{Owner, Reserve, Result};

/// Work that [`Log::chores`](crate::Log::chores) hands out, to be run soon on some other thread. Chores may be late or
/// out of order. If they are dropped, their garbage stays until the next [`open`](crate::open()).
#[must_use = "garbage is deleted only if the chores are run"]
pub struct Chores {
    pub(crate) disk: Reserve,
    pub(crate) spare: Arc<Mutex<Spare>>,
    /// The old segments and the old checkpoints, each with the size of the largest that is worth keeping.
    pub(crate) used: [(UsedFiles, u64); 2],
    pub(crate) order_spare: bool,
    pub(crate) new_reserve: Option<u64>,
    pub(crate) garbage: Vec<Name>,
    /// Tells the log that some chores are waiting.
    pub(crate) _waiting: Arc<()>,
}

impl Chores {
    /// Does the work. An error means that the disk is failing. What a full disk prevents is handed out again later.
    pub fn run(self) -> Result<()> {
        if self.order_spare {
            self.spare.lock().prepare(&self.disk)?;
        }
        for (used, max_bytes) in &self.used {
            used.delete_over(&self.disk, *max_bytes)?;
        }
        for name in &self.garbage {
            let (used, max_bytes) = &self.used[usize::from(!matches!(name, Name::Segment(_)))];
            match used.discard(&self.disk, &name.to_string(), *max_bytes) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
                _ => {}
            }
        }
        // Garbage that came back after a power loss could, beside damage, bring a forgotten group back with it.
        if !self.garbage.is_empty() {
            self.disk.sync()?;
        }
        // The reserve holds no data, and the next review finds it as small as it is.
        let _ = self.new_reserve.map(|bytes| self.disk.resize(bytes));
        Ok(())
    }
}

/// The segment that the log will move to next. The log and its chores share it.
pub(crate) struct Spare {
    owner: Owner,
    stamps: Rng,
    number: u64,
    pub(crate) ready: Option<Writer>,
    pub(crate) used: UsedFiles,
}

impl Spare {
    pub(crate) fn new(owner: Owner, stamps: Rng, number: u64) -> Spare {
        Spare { owner, stamps, number, ready: None, used: UsedFiles::default() }
    }

    /// Makes the segment, unless the disk is full.
    pub(crate) fn prepare(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.ready.is_some() {
            return Ok(());
        }
        let created = Writer::create(disk, &self.owner, self.number, self.stamps.u64(..), &self.used);
        match created.and_then(|(draft, writer)| draft.publish(disk, &*writer.file).map(|()| writer)) {
            Ok(writer) => (self.ready, self.number) = (Some(writer), self.number + 1),
            Err(error) if error.kind() == ErrorKind::StorageFull => Draft::discard(disk, Name::Segment(self.number)),
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
