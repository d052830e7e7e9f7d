//! Atomic file creation: write under a temporary name, then rename, so that a crash never leaves a partial file.

use std::io;

use crate::disk::{Disk, File};
use crate::name::Name;
use crate::recycled::RecycledFiles;

/// A file being written under a temporary name.
pub(crate) struct TempFile(String);

impl TempFile {
    /// Creates the file under a temporary name, which the next start would delete. Reuses a `recycled` file if there is
    /// one.
    pub(crate) fn create(
        disk: &dyn Disk,
        name: Name,
        recycled: &RecycledFiles,
    ) -> io::Result<(TempFile, Box<dyn File>)> {
        let temp_file = TempFile(name.to_string());
        let file = recycled.create(disk, &temp_file.temporary_name())?;
        Ok((temp_file, file))
    }

    /// Syncs the file, renames it to its final name, and syncs the directory.
    pub(crate) fn publish(self, disk: &dyn Disk, file: &dyn File) -> io::Result<()> {
        file.sync()?;
        disk.rename(&self.temporary_name(), &self.0)?;
        disk.sync()
    }

    /// Deletes the temporary file that a failed attempt to create `name` has left.
    pub(crate) fn discard(disk: &dyn Disk, name: Name) {
        let _ = disk.remove(&TempFile(name.to_string()).temporary_name());
    }

    fn temporary_name(&self) -> String {
        Name::Incomplete(self.0.clone()).to_string()
    }
}
