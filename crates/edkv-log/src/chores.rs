//! The log's slow work, kept off the path of a flush: making the next segment, and getting rid of garbage.
//!
//! New segments and checkpoints are written over old ones where possible. A flush that extends a file must save its
//! length and its new blocks as well, and waits for whatever else the file system is doing, such as freeing the blocks
//! of a deleted file. One that overwrites saves only the bytes.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use fastrand::Rng;
use parking_lot::Mutex;

use crate::disk::Disk;
use crate::name::Name;
use crate::segment::Writer;
use crate::{Owner, Result};

/// How many old files of each kind may wait to be written over.
const MAX_USED_FILES: usize = 4;

/// Work that [`Log::chores`](crate::Log::chores) hands out, to be run soon on some other thread. Chores may be late or
/// out of order. If they are dropped, their garbage stays until the next [`open`](crate::open).
#[must_use = "garbage is deleted only if the chores are run"]
pub struct Chores {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) spare: Arc<Mutex<Spare>>,
    pub(crate) used_checkpoints: Arc<Mutex<Vec<Name>>>,
    pub(crate) order_spare: bool,
    pub(crate) garbage: Vec<Name>,
}

impl Chores {
    /// Does the work. An error means that the disk is failing or full.
    pub fn run(self) -> Result<()> {
        if self.order_spare {
            self.spare.lock().prepare(&*self.disk)?;
        }
        for name in &self.garbage {
            match self.discard(name) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
                _ => {}
            }
        }
        // Garbage that came back after a power loss could, beside damage, bring a forgotten group back with it.
        if !self.garbage.is_empty() {
            self.disk.sync()?;
        }
        Ok(())
    }

    fn discard(&self, name: &Name) -> io::Result<()> {
        let text = name.to_string();
        let size = self.disk.open(&text)?.size()?;
        let keep = || {
            let used = Name::Draft(text.clone());
            self.disk.rename(&text, &used.to_string()).map(|()| used)
        };
        match name {
            Name::Segment(_) if self.spare.lock().wants(size) => keep().map(|used| self.spare.lock().used.push(used)),
            Name::Checkpoint { .. } if self.used_checkpoints.lock().len() < MAX_USED_FILES => {
                keep().map(|used| self.used_checkpoints.lock().push(used))
            }
            _ => self.disk.remove(&text),
        }
    }
}

/// The segment that the log will move to next. The log and its chores share it.
pub(crate) struct Spare {
    owner: Owner,
    stamps: Rng,
    number: u64,
    segment_bytes: u64,
    ready: Option<Writer>,
    /// Old segments to write over. They are named as drafts, so the next start deletes them.
    used: Vec<Name>,
}

impl Spare {
    pub(crate) fn new(owner: Owner, stamps: Rng, number: u64, segment_bytes: u64) -> Spare {
        Spare { owner, stamps, number, segment_bytes, ready: None, used: Vec::new() }
    }

    pub(crate) fn prepare(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.ready.is_none() {
            let (draft, writer) = Writer::create(disk, &self.owner, self.number, self.stamps.u64(..), self.used.pop())?;
            draft.publish(disk, &*writer.file)?;
            self.ready = Some(writer);
            self.number += 1;
        }
        Ok(())
    }

    pub(crate) fn take(&mut self) -> Option<Writer> {
        self.ready.take()
    }

    /// A file never shrinks, so one that grew well past its size would waste disk, and time at a start, for ever.
    fn wants(&self, size: u64) -> bool {
        self.used.len() < MAX_USED_FILES && size <= self.segment_bytes.saturating_add(self.segment_bytes / 2)
    }
}
