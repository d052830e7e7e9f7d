//! The log's slow work, kept off the path of a flush: making the next segment, and getting rid of garbage.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use fastrand::Rng;
use parking_lot::Mutex;

use crate::disk::Disk;
use crate::name::Name;
use crate::segment::Writer;
use crate::used::UsedFiles;
use crate::{Owner, Result};

/// Work that [`Log::chores`](crate::Log::chores) hands out, to be run soon on some other thread. Chores may be late or
/// out of order. If they are dropped, their garbage stays until the next [`open`](crate::open()).
#[must_use = "garbage is deleted only if the chores are run"]
pub struct Chores {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) spare: Arc<Mutex<Spare>>,
    pub(crate) used_checkpoints: UsedFiles,
    pub(crate) order_spare: bool,
    pub(crate) garbage: Vec<Name>,
}

impl Chores {
    /// Does the work. An error means that the disk is failing or full.
    pub fn run(self) -> Result<()> {
        if self.order_spare {
            self.spare.lock().prepare(&*self.disk)?;
        }
        let used_segments = self.spare.lock().used.clone();
        for name in &self.garbage {
            let used = if let Name::Segment(_) = name { &used_segments } else { &self.used_checkpoints };
            match used.discard(&*self.disk, &name.to_string()) {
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
}

/// The segment that the log will move to next. The log and its chores share it.
pub(crate) struct Spare {
    owner: Owner,
    stamps: Rng,
    number: u64,
    ready: Option<Writer>,
    used: UsedFiles,
}

impl Spare {
    pub(crate) fn new(owner: Owner, stamps: Rng, number: u64, segment_bytes: u64) -> Spare {
        // A segment never shrinks, so one that grew well past its size would waste disk, and time at a start, for ever.
        let used = UsedFiles::up_to(segment_bytes.saturating_add(segment_bytes / 2));
        Spare { owner, stamps, number, ready: None, used }
    }

    pub(crate) fn prepare(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.ready.is_none() {
            let (draft, writer) = Writer::create(disk, &self.owner, self.number, self.stamps.u64(..), &self.used)?;
            draft.publish(disk, &*writer.file)?;
            self.ready = Some(writer);
            self.number += 1;
        }
        Ok(())
    }

    pub(crate) fn take(&mut self) -> Option<Writer> {
        self.ready.take()
    }
}
