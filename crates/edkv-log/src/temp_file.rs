//! Writing a file under a temporary name, so that a crash never leaves half of one.

use std::io;

use crate::disk::{Disk, File};
use crate::name::Name;
use crate::recycled::RecycledFiles;

/// A file that appears under its name whole, or not at all.
pub(crate) struct TempFile(String);

impl TempFile {
    /// Starts the file under a name that recovery takes for garbage, over one of the `recycled` files if there is any.
    pub(crate) fn create(
        disk: &dyn Disk,
        name: Name,
        recycled: &RecycledFiles,
    ) -> io::Result<(TempFile, Box<dyn File>)> {
        let temp_file = TempFile(name.to_string());
        let file = recycled.create(disk, &temp_file.temporary_name())?;
        Ok((temp_file, file))
    }

    /// Gives the file its real name, durably.
    pub(crate) fn publish(self, disk: &dyn Disk, file: &dyn File) -> io::Result<()> {
        file.sync()?;
        disk.rename(&self.temporary_name(), &self.0)?;
        disk.sync()
    }

    /// Deletes whatever a failed attempt at `name` has left.
    pub(crate) fn discard(disk: &dyn Disk, name: Name) {
        let _ = disk.remove(&TempFile(name.to_string()).temporary_name());
    }

    fn temporary_name(&self) -> String {
        Name::Incomplete(self.0.clone()).to_string()
    }
}
