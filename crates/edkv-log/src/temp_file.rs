//! The one way in which edkv replaces a file: write a temporary file, flush it, rename it, and flush the directory.

use std::io;

use crate::disk::{Disk, File};
use crate::name::Name;

/// A file that is written under a temporary name. After a crash, its real name has all of it or none of it.
pub struct TempFile {
    name: String,
    temporary_name: String,
}

impl TempFile {
    /// The file `name`, which is called `NAME.partial` until it is published. This touches no disk.
    pub fn new(name: &str) -> TempFile {
        TempFile { name: name.to_owned(), temporary_name: format!("{name}.partial") }
    }

    /// One of the log's own files, under a temporary name that [`open`](crate::open) deletes.
    pub(crate) fn of_log(name: &Name) -> TempFile {
        TempFile { name: name.to_string(), temporary_name: Name::Incomplete(name.to_string()).to_string() }
    }

    /// The file's name until it is published.
    pub fn temporary_name(&self) -> &str {
        &self.temporary_name
    }

    /// Makes the temporary file, empty, in place of any that an earlier attempt left.
    pub fn create(&self, disk: &dyn Disk) -> io::Result<Box<dyn File>> {
        match disk.remove(&self.temporary_name) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => disk.create(&self.temporary_name),
        }
    }

    /// Gives `file`, which is the temporary file, its real name, durably.
    pub fn publish(&self, disk: &dyn Disk, file: &dyn File) -> io::Result<()> {
        file.sync()?;
        disk.rename(&self.temporary_name, &self.name)?;
        disk.sync()
    }

    /// Creates the file with `bytes`, and publishes it.
    pub fn write(&self, disk: &dyn Disk, bytes: &[u8]) -> io::Result<()> {
        let file = self.create(disk)?;
        file.write_at(0, bytes)?;
        self.publish(disk, &*file)
    }

    /// Deletes whatever a failed attempt has left.
    pub fn discard(&self, disk: &dyn Disk) {
        let _ = disk.remove(&self.temporary_name);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RealDisk;

    #[test]
    fn an_abandoned_attempt_changes_nothing_and_leaves_nothing_in_the_next() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let (disk, temp_file) = (RealDisk::existing(directory.path())?, TempFile::new("file"));
        temp_file.write(&disk, b"old")?;
        temp_file.create(&disk)?.write_at(0, b"abandoned")?;
        assert_eq!(disk.open("file")?.read_all()?, b"old");

        temp_file.write(&disk, b"new")?;
        assert_eq!(disk.open("file")?.read_all()?, b"new");
        assert_eq!(disk.list()?, ["file"]);
        Ok(())
    }
}
