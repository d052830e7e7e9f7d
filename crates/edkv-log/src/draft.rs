//! Writing a file under a temporary name, so that a crash never leaves half of one.

use std::io;

use crate::disk::{Disk, File};
use crate::name::Name;

/// A file that appears under its name whole, or not at all.
pub(crate) struct Draft(String);

impl Draft {
    /// Starts the file under a name that recovery takes for garbage.
    pub(crate) fn create(disk: &dyn Disk, name: String) -> io::Result<(Draft, Box<dyn File>)> {
        let draft = Draft(name);
        let file = disk.create(&draft.temporary_name())?;
        Ok((draft, file))
    }

    /// Like [`Draft::create`], but starts from the file `used`, with whatever it holds.
    pub(crate) fn reuse(disk: &dyn Disk, used: &str, name: String) -> io::Result<(Draft, Box<dyn File>)> {
        let draft = Draft(name);
        disk.rename(used, &draft.temporary_name())?;
        let file = disk.edit(&draft.temporary_name())?;
        Ok((draft, file))
    }

    /// Gives the file its real name, durably.
    pub(crate) fn publish(self, disk: &dyn Disk, file: &dyn File) -> io::Result<()> {
        file.sync()?;
        disk.rename(&self.temporary_name(), &self.0)?;
        disk.sync()
    }

    fn temporary_name(&self) -> String {
        Name::Draft(self.0.clone()).to_string()
    }
}
