//! The log's slow work, kept off the path of a flush: making the next segment, deleting garbage, and resizing the reserve.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use fastrand::Rng;
use parking_lot::Mutex;

use crate::disk::Disk;
use crate::name::Name;
use crate::recycled::RecycledFiles;
use crate::segment::Writer;
use crate::temp_file::TempFile;
use crate::{Owner, Reserve, Result};

/// Work that [`Log::maintenance`](crate::Log::maintenance) hands out, to be run soon on some other thread. Maintenance may be late or
/// out of order. If they are dropped, their garbage stays until the next [`open`](crate::open()).
#[must_use = "garbage is deleted only if the maintenance is run"]
pub struct Maintenance {
    pub(crate) disk: Reserve,
    pub(crate) preallocated: Arc<Mutex<Preallocated>>,
    /// The old segments and the old checkpoints, each with the size of the largest that is worth keeping.
    pub(crate) recycled: [(RecycledFiles, u64); 2],
    pub(crate) preallocate: bool,
    pub(crate) new_reserve: Option<u64>,
    pub(crate) garbage: Vec<Name>,
    /// Tells the log that some maintenance are waiting.
    pub(crate) _waiting: Arc<()>,
}

impl Maintenance {
    /// Does the work. An error means that the disk is failing. What a full disk prevents is handed out again later.
    pub fn run(self) -> Result<()> {
        if self.preallocate {
            self.preallocated.lock().prepare(&self.disk)?;
        }
        for (recycled, max_bytes) in &self.recycled {
            recycled.delete_over(&self.disk, *max_bytes)?;
        }
        for name in &self.garbage {
            let (recycled, max_bytes) = &self.recycled[usize::from(!matches!(name, Name::Segment(_)))];
            match recycled.discard(&self.disk, &name.to_string(), *max_bytes) {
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

/// The segment that the log will move to next. The log and its maintenance share it.
pub(crate) struct Preallocated {
    owner: Owner,
    nonces: Rng,
    number: u64,
    pub(crate) ready: Option<Writer>,
    pub(crate) recycled: RecycledFiles,
}

impl Preallocated {
    pub(crate) fn new(owner: Owner, nonces: Rng, number: u64) -> Preallocated {
        Preallocated { owner, nonces, number, ready: None, recycled: RecycledFiles::default() }
    }

    /// Makes the segment, unless the disk is full.
    pub(crate) fn prepare(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.ready.is_some() {
            return Ok(());
        }
        let created = Writer::create(disk, &self.owner, self.number, self.nonces.u64(..), &self.recycled);
        match created.and_then(|(temp_file, writer)| temp_file.publish(disk, &*writer.file).map(|()| writer)) {
            Ok(writer) => (self.ready, self.number) = (Some(writer), self.number + 1),
            Err(error) if error.kind() == ErrorKind::StorageFull => TempFile::discard(disk, Name::Segment(self.number)),
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
