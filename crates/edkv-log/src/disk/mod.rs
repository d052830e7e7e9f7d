//! All that the log asks of a file system: one flat directory of files.
//!
//! The traits promise only what POSIX does. A file's bytes are durable after [`File::sync`], its name after
//! [`Disk::sync`], and until then a power loss may keep any part of them.

mod memory;
mod real;

use std::any::Any;
use std::io;

pub use memory::MemDisk;
pub use real::RealDisk;
pub(crate) use real::open_in_memory;

/// Keeps other processes out of a directory until it is dropped.
pub type Lock = Box<dyn Any + Send + Sync>;

/// The size of a file system, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// All of it.
    pub total: u64,
    /// What a user without privileges may still take.
    pub free: u64,
}

impl Capacity {
    /// More than any disk has, and little enough to add to.
    const UNKNOWN: Capacity = Capacity { total: 1 << 60, free: 1 << 60 };
}

/// A directory.
pub trait Disk: Send + Sync {
    /// Takes the directory for this process, or returns `None` if another has it.
    fn lock(&self) -> io::Result<Option<Lock>>;
    /// The names in the directory, in no particular order.
    fn list(&self) -> io::Result<Vec<String>>;
    /// The size of the file system that holds the directory.
    fn capacity(&self) -> io::Result<Capacity>;
    /// Makes an empty file to write to. It is an error if the name is taken.
    fn create(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Opens a file to read it.
    fn open(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Opens a file to read and write it.
    fn edit(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Renames a file in one step, replacing any that has the new name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Deletes a file.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes every creation, renaming and deletion so far durable.
    fn sync(&self) -> io::Result<()>;
}

/// An open file.
pub trait File: Send + Sync {
    /// The file's length in bytes.
    fn size(&self) -> io::Result<u64>;
    /// Fills `buffer` from `offset` on. It is an error if the file ends first.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes `bytes` at `offset`. After an error, any part of them may have been written.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Takes space for `length` bytes at `offset`, and extends the file with zeros if it ends before that.
    fn allocate(&self, offset: u64, length: u64) -> io::Result<()>;
    /// Cuts the file down to `size` bytes, which is no more than it has.
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Makes the file's bytes and length durable.
    fn sync(&self) -> io::Result<()>;

    /// The whole file.
    fn read_all(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.size()? as usize];
        self.read_at(0, &mut bytes)?;
        Ok(bytes)
    }
}
