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
const MAX_RECYCLED_FILES: usize = 4;

/// The old files of one kind. They are named as temp files, so the next start deletes them. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct RecycledFiles {
    /// Each one's name and size.
    files: Arc<Mutex<Vec<(String, u64)>>>,
}

impl RecycledFiles {
    /// Keeps a file that is garbage if it is no larger than `max_bytes`, or else deletes it.
    pub(crate) fn discard(&self, disk: &dyn Disk, name: &str, max_bytes: u64) -> io::Result<()> {
        let (size, recycled) = (disk.open(name)?.size()?, Name::Incomplete(name.to_owned()).to_string());
        if self.files.lock().len() >= MAX_RECYCLED_FILES || size > max_bytes {
            return disk.remove(name);
        }
        disk.rename(name, &recycled).map(|()| self.files.lock().push((recycled, size))).or_else(|_| disk.remove(name))
    }

    pub(crate) fn has_any_over(&self, max_bytes: u64) -> bool {
        self.files.lock().iter().any(|&(_, size)| size > max_bytes)
    }

    pub(crate) fn delete_over(&self, disk: &dyn Disk, max_bytes: u64) -> io::Result<()> {
        let unwanted: Vec<_> = self.files.lock().extract_if(.., |(_, size)| *size > max_bytes).collect();
        unwanted.iter().try_for_each(|(name, _)| disk.remove(name))
    }

    /// Makes the file `name`: from an old one, with whatever that holds, or else empty.
    pub(crate) fn create(&self, disk: &dyn Disk, name: &str) -> io::Result<Box<dyn File>> {
        let recycled = self.files.lock().pop();
        let Some((recycled, _)) = recycled else { return disk.create(name) };
        disk.rename(&recycled, name).inspect_err(|_| drop(disk.remove(&recycled)))?;
        disk.edit(name)
    }
}
