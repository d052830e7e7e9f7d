//! Old files that wait to be written over.
//!
//! A flush that extends a file must save its length and its new blocks as well, and waits for whatever else the file
//! system is doing, such as freeing the blocks of a deleted file. One that overwrites saves only the bytes. So a few old
//! segments and checkpoints are kept, and new ones are written over them.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::disk::{Disk, File};
use crate::name::Name;

/// How many old files of one kind may wait.
const MAX_USED_FILES: usize = 4;

/// The old files of one kind. They are named as drafts, so the next start deletes them. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct UsedFiles {
    names: Arc<Mutex<Vec<String>>>,
    max_bytes: Option<u64>,
}

impl UsedFiles {
    /// For a kind that is not worth keeping beyond `max_bytes`.
    pub(crate) fn up_to(max_bytes: u64) -> Self {
        Self { max_bytes: Some(max_bytes), ..Self::default() }
    }

    /// Keeps a file that is garbage, or else deletes it.
    pub(crate) fn discard(&self, disk: &dyn Disk, name: &str) -> io::Result<()> {
        let size = disk.open(name)?.size()?;
        if self.names.lock().len() >= MAX_USED_FILES || self.max_bytes.is_some_and(|max| size > max) {
            return disk.remove(name);
        }
        let used = Name::Draft(name.to_owned()).to_string();
        disk.rename(name, &used)?;
        self.names.lock().push(used);
        Ok(())
    }

    /// Makes the file `name`: from an old one, with whatever that holds, or else empty.
    pub(crate) fn create(&self, disk: &dyn Disk, name: &str) -> io::Result<Box<dyn File>> {
        let used = self.names.lock().pop();
        let Some(used) = used else { return disk.create(name) };
        disk.rename(&used, name)?;
        disk.edit(name)
    }
}
