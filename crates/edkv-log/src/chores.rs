//! The log's slow work, kept off the path of a flush: making the next segment, and deleting garbage.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use fastrand::Rng;
use parking_lot::Mutex;

use crate::disk::Disk;
use crate::name::Name;
use crate::segment::Writer;
use crate::{Owner, Result};

/// Work that [`Log::chores`](crate::Log::chores) hands out, to be run soon on some other thread. Chores may be late or
/// out of order. If they are dropped, their garbage stays until the next [`open`](crate::open).
#[must_use = "garbage is deleted only if the chores are run"]
pub struct Chores {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) spare: Option<Arc<Mutex<Spare>>>,
    pub(crate) garbage: Vec<Name>,
}

impl Chores {
    /// Does the work. An error means that the disk is failing or full.
    pub fn run(self) -> Result<()> {
        if let Some(spare) = self.spare {
            spare.lock().prepare(&*self.disk)?;
        }
        for name in &self.garbage {
            match self.disk.remove(&name.to_string()) {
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
}

impl Spare {
    pub(crate) fn new(owner: Owner, stamps: Rng, number: u64) -> Spare {
        Spare { owner, stamps, number, ready: None }
    }

    pub(crate) fn prepare(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.ready.is_none() {
            let (draft, writer) = Writer::create(disk, &self.owner, self.number, self.stamps.u64(..))?;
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
