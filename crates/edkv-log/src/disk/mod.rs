//! The file system interface that the log needs: one flat directory of files.
//!
//! The traits guarantee only what POSIX does. A file's bytes are durable after [`File::sync`], and its name after
//! [`Disk::sync`]. Until then, a power loss may keep any part of the changes, in whole
//! [sectors](Disk::sector_bytes).

#[cfg(feature = "test-hooks")]
mod memory;
mod real;

use std::any::Any;
use std::io;

#[cfg(feature = "test-hooks")]
pub use memory::MemDisk;
pub use real::RealDisk;
pub(crate) use real::open_in_memory;

/// After this many failed reads, a sector counts as bad.
const READS_OF_A_BAD_SECTOR: usize = 5;
/// Linux reads whole pages, so one bad sector costs this much.
const PAGE_BYTES: usize = 4096;
/// What a bad sector reads as. Zeros would pass for a sector that was never written.
const NOISE: u8 = 0xa5;

/// An exclusive lock on a directory, released on drop.
pub type Lock = Box<dyn Any + Send + Sync>;

/// The size of a file system, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// The total size.
    pub total: u64,
    /// The free space available to an unprivileged user.
    pub free: u64,
}

impl Capacity {
    /// Larger than any real disk, but small enough that sums do not overflow.
    const UNKNOWN: Capacity = Capacity { total: 1 << 60, free: 1 << 60 };
}

/// A directory.
pub trait Disk: Send + Sync {
    /// Locks the directory for this process, or returns `None` if another process holds the lock.
    fn lock(&self) -> io::Result<Option<Lock>>;
    /// The names in the directory, in no particular order.
    fn list(&self) -> io::Result<Vec<String>>;
    /// The size of the file system that holds the directory.
    fn capacity(&self) -> io::Result<Capacity>;
    /// The size of the aligned pieces of a file that a power loss leaves either wholly old or wholly new. `None` if a
    /// write may be torn anywhere.
    fn sector_bytes(&self) -> Option<u16>;
    /// How many threads may verify the directory side by side.
    fn readers(&self) -> usize {
        1
    }
    /// Creates an empty file for writing. Fails if the name exists.
    fn create(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Opens a file for reading.
    fn open(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Opens a file for reading and writing.
    fn edit(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Renames a file atomically, replacing any file that has the new name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Deletes a file.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes every creation, rename and deletion so far durable.
    fn sync(&self) -> io::Result<()>;
}

/// An open file.
pub trait File: Send + Sync {
    /// The file's length in bytes.
    fn size(&self) -> io::Result<u64>;
    /// Fills `buffer` from `offset` on. Fails if the file ends first. A bad sector gives [`io::ErrorKind::InvalidData`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes `bytes` at `offset`. After an error, any part of the bytes may have been written.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Allocates `length` bytes at `offset`, and extends the file with zeros if necessary.
    fn allocate(&self, offset: u64, length: u64) -> io::Result<()>;
    /// Truncates the file to `size` bytes, which must not exceed the current size.
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Makes the file's bytes and length durable.
    fn sync(&self) -> io::Result<()>;

    /// The size of the aligned blocks that [`write_direct`](Self::write_direct) and
    /// [`salvage_direct`](Self::salvage_direct) pass on without copying.
    fn block_bytes(&self) -> usize {
        1
    }

    /// Like [`write_at`](Self::write_at), for bytes that will not be read soon. Whole blocks bypass the page cache, if they
    /// are aligned in memory too. They are durable only after a [`sync`](Self::sync), like any others. No other thread
    /// may use this open file meanwhile.
    fn write_direct(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_at(offset, bytes)
    }

    /// Gives up the file's place in the page cache, because it will not be read again.
    fn evict(&self) {}

    /// Reads the whole file.
    fn read_all(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.size()? as usize];
        self.read_at(0, &mut bytes)?;
        Ok(bytes)
    }

    /// Like [`read_at`](Self::read_at), but a bad sector reads as noise. The caller's checksums then find it damaged.
    fn salvage_at(&self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        let is_final = |read: &io::Result<()>| !read.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::InvalidData);
        if let Some(read) = Some(self.read_at(offset, buffer)).filter(is_final) {
            return read;
        }
        while !buffer.is_empty() {
            let (page, rest) = buffer.split_at_mut(buffer.len().min(PAGE_BYTES - offset as usize % PAGE_BYTES));
            match (0..READS_OF_A_BAD_SECTOR).map(|_| self.read_at(offset, page)).find(is_final) {
                Some(read) => read?,
                None => page.fill(NOISE),
            }
            (offset, buffer) = (offset + page.len() as u64, rest);
        }
        Ok(())
    }

    /// Like [`salvage_at`](Self::salvage_at), for bytes that will not be read again. Whole blocks bypass the page cache, if
    /// `offset` and `buffer` are aligned. No other thread may use this open file meanwhile.
    fn salvage_direct(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.salvage_at(offset, buffer)
    }

    /// [Salvages](Self::salvage_at) the whole file.
    fn salvage_all(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.size()? as usize];
        self.salvage_at(0, &mut bytes).map(|()| bytes)
    }
}
