//! [`Disk`] on the real file system.

use std::fs::{self, DirBuilder, OpenOptions, TryLockError};
use std::io;
use std::num::NonZero;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::{Advice, Mode, OFlags};
use rustix::io::Errno;

use super::{Capacity, Disk, File, Lock};

/// The `statfs` type numbers of tmpfs and ramfs.
const MEMORY_FILE_SYSTEMS: [u32; 2] = [0x0102_1994, 0x8584_58f6];

/// A multiple of nearly every device's sectors, and the size of nearly every file system's blocks.
const BLOCK_BYTES: usize = 4096;

/// How Linux reports bytes that the medium has lost, or that fail the device's or the file system's own checksum.
const BAD_SECTOR_ERRORS: [Errno; 5] = [Errno::IO, Errno::NODATA, Errno::ILSEQ, Errno::BADMSG, Errno::UCLEAN];

/// A real directory. Error messages name the operation and the path.
///
/// If another directory appears at the same path, as when a volume is mounted late, every operation fails. That
/// directory's files have the same names, and would otherwise be overwritten and deleted.
#[derive(Debug)]
pub struct RealDisk {
    path: PathBuf,
    /// Held open, so that the inode number cannot be reused for another directory.
    directory: fs::File,
}

impl RealDisk {
    /// Opens the directory at `path`. Creates the directory and its parents, durably, if they are missing.
    pub fn create(path: impl AsRef<Path>) -> io::Result<RealDisk> {
        let path = std::path::absolute(path)?;
        let missing = path.ancestors().take_while(|directory| !directory.exists()).count();
        fs::create_dir_all(&path).map_err(context("create", &path))?;
        path.ancestors().skip(1).take(missing).try_for_each(sync_directory)?;
        RealDisk::existing(path)
    }

    /// Opens the directory at `path`, which must exist.
    pub fn existing(path: impl AsRef<Path>) -> io::Result<RealDisk> {
        let path = path.as_ref();
        let path = path.canonicalize().map_err(context("find", path))?;
        Ok(RealDisk { directory: fs::File::open(&path).map_err(context("open", &path))?, path })
    }

    /// The directory's canonical path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The directory's path. Fails if the path now leads to a different directory.
    fn checked_path(&self) -> io::Result<&Path> {
        let (ours, found) =
            (self.directory.metadata()?, fs::metadata(&self.path).map_err(context("find", &self.path))?);
        if (ours.dev(), ours.ino()) != (found.dev(), found.ino()) {
            let path = self.path.display();
            return Err(io::Error::other(format!("{path} was mounted, unmounted or replaced while it was in use")));
        }
        Ok(&self.path)
    }

    fn open_with(&self, name: &str, options: &OpenOptions) -> io::Result<Box<dyn File>> {
        let path = self.checked_path()?.join(name);
        let file = options.open(&path).map_err(context("open", &path))?;
        Ok(Box::new(RealFile::new(file, path)))
    }
}

/// Closing would not release the lock while a child process, between its fork and its exec, has a copy of the descriptor.
struct DirectoryLock(fs::File);

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

impl Disk for RealDisk {
    /// Locks the directory itself, because a lock file could be deleted while locked.
    fn lock(&self) -> io::Result<Option<Lock>> {
        let directory = fs::File::open(self.checked_path()?).map_err(context("open", &self.path))?;
        match directory.try_lock() {
            Ok(()) => Ok(Some(Box::new(DirectoryLock(directory)))),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(context("lock", &self.path)(error)),
        }
    }

    fn list(&self) -> io::Result<Vec<String>> {
        fs::read_dir(self.checked_path()?)
            .and_then(|entries| entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect())
            .map_err(context("list", &self.path))
    }

    #[allow(clippy::useless_conversion, reason = "the widths differ between platforms")]
    fn capacity(&self) -> io::Result<Capacity> {
        let found = nix::sys::statvfs::statvfs(self.checked_path()?).map_err(io::Error::from);
        let found = found.map_err(context("measure", &self.path))?;
        let bytes =
            |blocks| u64::from(blocks).saturating_mul(found.fragment_size().into()).min(Capacity::UNKNOWN.total);
        // Some file systems report no size at all.
        let capacity = Capacity { total: bytes(found.blocks()), free: bytes(found.blocks_available()) };
        Ok(if capacity.total == 0 { Capacity::UNKNOWN } else { capacity })
    }

    /// Every device's sectors are a multiple of this.
    fn sector_bytes(&self) -> Option<u16> {
        Some(512)
    }

    /// At least two, so that one can compute while the other waits for the device.
    fn readers(&self) -> usize {
        std::thread::available_parallelism().map_or(1, usize::from).clamp(2, 8)
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.open_with(name, OpenOptions::new().read(true).write(true).create_new(true))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.open_with(name, OpenOptions::new().read(true))
    }

    fn edit(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.open_with(name, OpenOptions::new().read(true).write(true))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let from = self.checked_path()?.join(from);
        fs::rename(&from, self.path.join(to)).map_err(context("rename", &from))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.checked_path()?.join(name);
        fs::remove_file(&path).map_err(context("delete", &path))
    }

    fn sync(&self) -> io::Result<()> {
        sync_directory(self.checked_path()?)
    }
}

/// Opens or creates a file on tmpfs that no other user can have created or can modify.
///
/// Any user may create names in a directory such as `/dev/shm`. So neither the directory nor the file may be a symbolic
/// link, and each is checked through its open descriptor, which cannot be swapped after the check.
pub(crate) fn open_in_memory(directory: &Path, name: &str) -> io::Result<Box<dyn File>> {
    // Strip any trailing slash, which would make `open` follow a symbolic link despite `NOFOLLOW`.
    let directory: PathBuf = directory.components().collect();
    DirBuilder::new().recursive(true).mode(0o700).create(&directory).map_err(context("create", &directory))?;
    let flags = OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let parent = rustix::fs::open(&directory, flags | OFlags::DIRECTORY, Mode::empty());
    let parent = require_own(parent, &directory)?;
    if !MEMORY_FILE_SYSTEMS.contains(&(rustix::fs::fstatfs(&parent)?.f_type as u32)) {
        return Err(io::Error::other(format!("{} is not in memory (tmpfs)", directory.display())));
    }
    let path = directory.join(name);
    let file = rustix::fs::openat(&parent, name, flags | OFlags::RDWR | OFlags::CREATE, Mode::RUSR | Mode::WUSR);
    Ok(Box::new(RealFile::new(require_own(file, &path)?, path)))
}

/// Rejects a file or directory that another user owns or may write, and a file with more than one hard link.
fn require_own(opened: rustix::io::Result<OwnedFd>, path: &Path) -> io::Result<fs::File> {
    let problem = match opened.map(fs::File::from) {
        Err(_) if path.is_symlink() => "is a symbolic link",
        Err(error) => return Err(context("open", path)(error.into())),
        Ok(file) => match file.metadata()? {
            found if found.mode() & 0o022 != 0 => "can be written by other users",
            found if found.uid() != rustix::process::geteuid().as_raw() => "belongs to another user",
            found if !found.is_dir() && (!found.is_file() || found.nlink() > 1) => "is a link or a special file",
            _ => return Ok(file),
        },
    };
    Err(io::Error::other(format!("{} {problem}; name a directory that only this user can write", path.display())))
}

struct RealFile {
    file: fs::File,
    path: PathBuf,
    /// The offset and length of the last small write through the page cache, until a direct write or a flush has followed it.
    last_cached: Mutex<Option<(u64, NonZero<u64>)>>,
}

impl RealFile {
    fn new(file: fs::File, path: PathBuf) -> RealFile {
        RealFile { file, path, last_cached: Mutex::new(None) }
    }

    /// The outcome of `transfer` with `O_DIRECT`. The flag is set only meanwhile, so that all other calls may be unaligned.
    fn directly(&self, transfer: impl FnOnce() -> io::Result<()>) -> io::Result<io::Result<()>> {
        let set_flags = |flags| rustix::fs::fcntl_setfl(&self.file, flags).map_err(io::Error::from);
        let outcome = set_flags(OFlags::DIRECT).and_then(|()| transfer());
        set_flags(OFlags::empty()).map(|()| outcome)
    }

    /// Writes with `O_DIRECT`, or returns false if the file system refuses that.
    fn write_blocks(&self, offset: u64, blocks: &[u8]) -> io::Result<bool> {
        if let Some((offset, length)) = self.last_cached.lock().take() {
            // This sends the page to the device without waiting, so it shares the blocks' round trip.
            _ = rustix::fs::fadvise(&self.file, offset, Some(length), Advice::DontNeed);
        }
        match self.directly(|| self.file.write_all_at(blocks, offset))? {
            // Linux refuses with `EINVAL`, but passes on whatever a file system in user space says.
            Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::INVAL | Errno::OPNOTSUPP)) => Ok(false),
            written => written.map(|()| true),
        }
    }
}

impl File for RealFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata().map_err(context("measure", &self.path))?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let classify = |error: io::Error| match Errno::from_io_error(&error) {
            Some(errno) if BAD_SECTOR_ERRORS.contains(&errno) => io::Error::new(io::ErrorKind::InvalidData, error),
            _ => error,
        };
        self.file.read_exact_at(buffer, offset).map_err(classify).map_err(context("read", &self.path))
    }

    /// Whatever has failed a direct read, the ordinary one gives the verdict.
    fn salvage_direct(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let whole = buffer.len() / BLOCK_BYTES * BLOCK_BYTES;
        let read = self.directly(|| self.file.read_exact_at(&mut buffer[..whole], offset));
        let done = read.map_err(context("read", &self.path))?.map_or(0, |()| whole);
        self.salvage_at(offset + done as u64, &mut buffer[done..])
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset).map_err(context("write", &self.path))?;
        if let Some(length) = NonZero::new(bytes.len() as u64).filter(|_| bytes.len() < BLOCK_BYTES) {
            *self.last_cached.lock() = Some((offset, length));
        }
        Ok(())
    }

    fn evict(&self) {
        _ = rustix::fs::fadvise(&self.file, 0, None, Advice::DontNeed);
    }

    fn block_bytes(&self) -> usize {
        BLOCK_BYTES
    }

    fn write_direct(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let first_block = offset.next_multiple_of(BLOCK_BYTES as u64);
        let (head, rest) = bytes.split_at(bytes.len().min((first_block - offset) as usize));
        self.write_at(offset, head)?;
        let (blocks, tail) = rest.split_at(rest.len() / BLOCK_BYTES * BLOCK_BYTES);
        if !blocks.is_empty() && self.write_blocks(first_block, blocks).map_err(context("write", &self.path))? {
            self.write_at(first_block + blocks.len() as u64, tail)
        } else {
            self.write_at(first_block, rest)
        }
    }

    /// `posix_fallocate` falls back on writing zeros if the file system cannot allocate directly.
    fn allocate(&self, offset: u64, length: u64) -> io::Result<()> {
        let outcome =
            if length == 0 { Ok(()) } else { nix::fcntl::posix_fallocate(&self.file, offset as _, length as _) };
        outcome.map_err(io::Error::from).map_err(context("extend", &self.path))
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size).map_err(context("truncate", &self.path))
    }

    fn sync(&self) -> io::Result<()> {
        *self.last_cached.lock() = None;
        self.file.sync_data().map_err(context("flush", &self.path))
    }
}

fn sync_directory(path: &Path) -> io::Result<()> {
    fs::File::open(path).and_then(|directory| directory.sync_all()).map_err(context("flush", path))
}

fn context(action: &str, path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("cannot {action} {}: {error}", path.display()))
}
