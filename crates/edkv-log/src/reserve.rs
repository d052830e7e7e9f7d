//! The reserve: a file that holds disk space for the log, so that no other program can take it.
//!
//! [`Reserve`] is a [`Disk`] around the real one. When the file system refuses a write for lack of space, it shortens
//! the file and writes again. It also keeps count of the bytes that segments and checkpoints take. How large the file
//! should be is decided in [`space`](crate::space).

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::Options;
use crate::disk::{Capacity, Disk, File, Lock};
use crate::name::Name;

const FILE_NAME: &str = "reserve";

/// A data directory that falls back on its reserve. A file that is no segment or checkpoint may use all of the
/// reserve, so it must be small. Clones share it.
#[derive(Clone)]
pub struct Reserve(Arc<Shared>);

struct Shared {
    disk: Arc<dyn Disk>,
    /// The least that is worth giving up or taking back: one block, with the default options.
    step: u64,
    /// The total size of the segments and the checkpoints, recycled and unfinished ones included.
    used: AtomicU64,
    /// Whether some of the reserve has been given up since the last measurement.
    was_used: AtomicBool,
    /// Locked while the file's size changes.
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The last part, which is not planned with. See [`Kind`].
    minimum: u64,
    /// Whether the file system refuses space although it reports plenty, as it does under a quota.
    was_refused: bool,
}

/// The space that a data directory has, at one moment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Measurement {
    pub(crate) capacity: Capacity,
    pub(crate) used: u64,
    /// What segments and checkpoints may take from the reserve.
    pub(crate) reserved: u64,
    pub(crate) was_refused: bool,
}

impl Reserve {
    pub(crate) fn new(disk: Arc<dyn Disk>, options: Options) -> Reserve {
        let step = (options.segment_bytes >> 12).max(1);
        Reserve(Arc::new(Shared {
            disk,
            step,
            used: AtomicU64::new(0),
            was_used: AtomicBool::new(false),
            state: Mutex::default(),
        }))
    }

    /// Ends a start: counts the files that it has left, and keeps `minimum` bytes for the next one.
    pub(crate) fn finish_start(&self, minimum: u64) -> io::Result<()> {
        let sizes = self.list()?.into_iter().filter(|name| is_counted(name)).map(|name| self.open(&name)?.size());
        self.0.used.store(sizes.sum::<io::Result<u64>>()?, Relaxed);
        self.0.state.lock().minimum = minimum;
        // A copy of the directory may have made the file sparse. If it cannot be filled now, it holds less than it seems.
        let _ = self.0.disk.edit(FILE_NAME).and_then(|file| file.allocate(0, file.size()?));
        Ok(())
    }

    pub(crate) fn was_used(&self) -> bool {
        self.0.was_used.load(Relaxed)
    }

    /// Returns `None` while the reserve is changing size, when the figures would not add up.
    pub(crate) fn measure(&self) -> io::Result<Option<Measurement>> {
        let Some(state) = self.0.state.try_lock() else { return Ok(None) };
        self.0.was_used.store(false, Relaxed);
        // A file that is deleted between the two readings counts twice, which is harmless for a moment.
        let (used, mut capacity) = (self.0.used.load(Relaxed), self.0.disk.capacity()?);
        let size = self.0.disk.open(FILE_NAME).and_then(|file| file.size()).unwrap_or(0);
        if state.was_refused {
            capacity.free = 0;
        }
        Ok(Some(Measurement {
            capacity,
            used,
            reserved: size.saturating_sub(state.minimum),
            was_refused: state.was_refused,
        }))
    }

    /// Makes the reserve hold `bytes` beyond its floor, or as much of that as the disk has.
    pub(crate) fn resize(&self, bytes: u64) -> io::Result<()> {
        let (Shared { disk, step, .. }, mut state) = (&*self.0, self.0.state.lock());
        let file = disk.edit(FILE_NAME).or_else(|_| disk.create(FILE_NAME))?;
        let wanted = state.minimum + bytes;
        if file.size()? > wanted {
            file.truncate(wanted)?;
        }
        // After a refusal, only asking again can show that there is room.
        let wanted = wanted + if state.was_refused { *step } else { 0 };
        let mut most = disk.capacity()?.free;
        while most >= *step {
            let size = file.size()?;
            let length = wanted.saturating_sub(size).min(most);
            match file.allocate(size, length) {
                Err(error) if is_full(&error) => most = length / 2,
                Err(error) => return Err(error),
                Ok(()) if size + length < wanted => most = most.min(disk.capacity()?.free),
                Ok(()) => {
                    state.was_refused = false;
                    return Ok(());
                }
            }
        }
        state.was_refused = self.reports_more_than(0)?;
        Ok(())
    }

    /// Whether the free space that is reported passes `bytes` by more than a file system's bookkeeping could take.
    fn reports_more_than(&self, bytes: u64) -> io::Result<bool> {
        Ok(self.0.disk.capacity()?.free.saturating_sub(bytes) > 256 * self.0.step)
    }

    /// Gives up no more than `attempt` turns out to need, since another program may take whatever is left over.
    fn retry<T>(&self, bytes: u64, kind: Kind, mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        let mut bytes = bytes.max(1).next_multiple_of(self.0.step);
        loop {
            match attempt() {
                Err(error) if is_full(&error) && !self.release(bytes, kind)? => {
                    return Err(io::Error::new(ErrorKind::StorageFull, error));
                }
                Err(error) if is_full(&error) => bytes = bytes.saturating_mul(2),
                outcome => return outcome,
            }
        }
    }

    /// Returns whether there was anything to give up.
    fn release(&self, bytes: u64, kind: Kind) -> io::Result<bool> {
        let mut state = self.0.state.lock();
        self.0.was_used.store(true, Relaxed);
        state.was_refused |= self.reports_more_than(bytes)?;
        let Ok(file) = self.0.disk.edit(FILE_NAME) else { return Ok(false) };
        let size = file.size()?;
        let kept = match kind {
            Kind::Checkpoint => state.minimum,
            Kind::Segment => state.minimum / 2,
            Kind::Other => 0,
        };
        let bytes = bytes.min(size.saturating_sub(kept));
        file.truncate(size - bytes)?;
        Ok(bytes > 0)
    }

    fn wrap(&self, name: &str, file: Box<dyn File>) -> io::Result<Box<dyn File>> {
        let size = is_counted(name).then(|| file.size()).transpose()?.map(AtomicU64::new);
        Ok(Box::new(ReservedFile { file, reserve: self.clone(), kind: Kind::of(name), size }))
    }
}

/// How deep into the reserve a file may go. Checkpoints leave the log room to finish them, and the log leaves room for
/// the next start.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Checkpoint,
    Segment,
    Other,
}

impl Kind {
    fn of(name: &str) -> Kind {
        match Name::parse(name) {
            Some(Name::Incomplete(name)) => Kind::of(&name),
            Some(Name::Checkpoint { .. }) => Kind::Checkpoint,
            Some(Name::Segment(_)) => Kind::Segment,
            _ => Kind::Other,
        }
    }
}

/// Whether a file is one that checkpoints can make smaller or needless.
fn is_counted(name: &str) -> bool {
    Kind::of(name) != Kind::Other
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// A flush that has failed must never be tried again, so it must not look like a full disk even if that was the cause.
fn as_final(error: io::Error) -> io::Error {
    io::Error::other(error)
}

impl Disk for Reserve {
    fn lock(&self) -> io::Result<Option<Lock>> {
        self.0.disk.lock()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.disk.list()
    }

    fn capacity(&self) -> io::Result<Capacity> {
        self.0.disk.capacity()
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.wrap(name, self.retry(0, Kind::of(name), || self.0.disk.create(name))?)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.wrap(name, self.0.disk.open(name)?)
    }

    fn edit(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.wrap(name, self.0.disk.edit(name)?)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.retry(0, Kind::of(to), || self.0.disk.rename(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let size = if is_counted(name) { self.0.disk.open(name)?.size()? } else { 0 };
        self.0.disk.remove(name)?;
        self.0.used.fetch_sub(size, Relaxed);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.0.disk.sync().map_err(as_final)
    }
}

struct ReservedFile {
    file: Box<dyn File>,
    reserve: Reserve,
    kind: Kind,
    /// Its part of [`Shared::used`], if it is counted. A file has one writer at a time.
    size: Option<AtomicU64>,
}

impl ReservedFile {
    fn recount(&self, new_size: impl FnOnce(u64) -> u64) {
        if let Some(counted) = &self.size {
            let size = new_size(counted.load(Relaxed));
            self.reserve.0.used.fetch_add(size.wrapping_sub(counted.swap(size, Relaxed)), Relaxed);
        }
    }
}

impl File for ReservedFile {
    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let length = bytes.len() as u64;
        let outcome = self.reserve.retry(length, self.kind, || self.file.write_at(offset, bytes));
        self.recount(|size| if outcome.is_ok() { size.max(offset + length) } else { self.size().unwrap_or(size) });
        outcome
    }

    fn allocate(&self, offset: u64, length: u64) -> io::Result<()> {
        self.file.allocate(offset, length).inspect(|()| self.recount(|size| size.max(offset + length)))
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file.truncate(size).inspect(|()| self.recount(|_| size))
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync().map_err(as_final)
    }
}
