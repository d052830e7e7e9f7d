//! The reserve: a file that holds disk space for the log, so that no other program can take that space.
//!
//! [`Reserve`] wraps the real [`Disk`]. When a write fails for lack of space, the wrapper shrinks the reserve file and
//! retries the write. The wrapper also counts the bytes that segments and checkpoints use. [`space`](crate::space)
//! decides the size of the reserve.
//!
//! Under a quota, the file system refuses writes although it reports free space. The wrapper remembers how much it held
//! at that point, and measures the disk as if that were its size. Now and then it *probes* whether the limit has been
//! raised, by growing the reserve beyond it for a moment.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::Options;
use crate::disk::{Capacity, Disk, File, Lock};
use crate::name::Name;

const FILE_NAME: &str = "reserve";
/// A quota is probed once in this many space reviews, and (below) so many times as often while the disk is full.
const REVIEWS_BETWEEN_PROBES: u32 = 256;
const HASTE_WHILE_FULL: u32 = 64;
/// A quota is forgotten if a probe gets this many steps beyond it: a segment.
const STEPS_TO_PROBE: u64 = 1 << 12;

/// A data directory that falls back on its reserve when the disk is full. A file other than a segment or a checkpoint
/// may use the whole reserve, so such files must be small. Clones share the reserve.
#[derive(Clone)]
pub struct Reserve(Arc<Shared>);

struct Shared {
    disk: Arc<dyn Disk>,
    /// The smallest amount by which the reserve changes: one block, with the default options.
    step: u64,
    /// The total size of the segments and checkpoints, including recycled and unfinished ones.
    used: AtomicU64,
    /// Whether any of the reserve has been released since the last measurement.
    was_used: AtomicBool,
    /// The number of probes that have ended. A probe takes all the space, so a write that fails meanwhile shows nothing.
    probes: AtomicU64,
    /// Locked while the reserve file changes size.
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The part of the reserve that space reviews do not count on. See [`Kind`].
    minimum: u64,
    quota: Option<Quota>,
}

#[derive(Clone, Copy)]
struct Quota {
    /// The most that the segments, the checkpoints and the reserve may take together.
    bytes: u64,
    reviews_until_probe: u32,
}

/// A measurement of a data directory's space.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Measurement {
    pub(crate) capacity: Capacity,
    /// The total, whatever quota has been met.
    pub(crate) file_system: u64,
    pub(crate) used: u64,
    /// The part of the reserve that segments and checkpoints may use.
    pub(crate) reserved: u64,
    /// Whether the next resize would probe a quota.
    pub(crate) is_probe_due: bool,
}

impl Reserve {
    pub(crate) fn new(disk: Arc<dyn Disk>, options: Options) -> Reserve {
        let step = (options.segment_bytes >> 12).max(1);
        Reserve(Arc::new(Shared {
            disk,
            step,
            used: AtomicU64::new(0),
            was_used: AtomicBool::new(false),
            probes: AtomicU64::new(0),
            state: Mutex::default(),
        }))
    }

    /// Called at the end of `open`: counts the existing files, and keeps `minimum` bytes in reserve for the next start.
    pub(crate) fn finish_start(&self, minimum: u64) -> io::Result<()> {
        let sizes = self.list()?.into_iter().filter(|name| is_counted(name)).map(|name| self.open(&name)?.size());
        self.0.used.store(sizes.sum::<io::Result<u64>>()?, Relaxed);
        self.0.state.lock().minimum = minimum;
        // Copying the directory may have made the reserve file sparse. If allocating fails, the reserve holds less than
        // its size.
        let _ = self.0.disk.edit(FILE_NAME).and_then(|file| file.allocate(0, file.size()?));
        Ok(())
    }

    pub(crate) fn was_used(&self) -> bool {
        self.0.was_used.load(Relaxed)
    }

    /// Returns `None` while the reserve is being resized, because the figures would be inconsistent.
    pub(crate) fn measure(&self) -> io::Result<Option<Measurement>> {
        let Some(state) = self.0.state.try_lock() else { return Ok(None) };
        self.0.was_used.store(false, Relaxed);
        // Other threads write and delete meanwhile. Their bytes may count as both used and free, which is harmless until
        // the next review. Bytes that counted as neither would make the disk look full.
        let (used_before, mut capacity) = (self.0.used.load(Relaxed), self.0.disk.capacity()?);
        let used = used_before.max(self.0.used.load(Relaxed));
        let size = self.0.disk.open(FILE_NAME).and_then(|file| file.size()).unwrap_or(0);
        let file_system = capacity.total;
        if let Some(Quota { bytes, .. }) = state.quota {
            capacity.total = capacity.total.min(bytes);
            capacity.free = capacity.free.min(bytes.saturating_sub(used + size));
        }
        Ok(Some(Measurement {
            capacity,
            file_system,
            used,
            reserved: size.saturating_sub(state.minimum),
            is_probe_due: state.quota.is_some_and(|quota| quota.reviews_until_probe == 0),
        }))
    }

    /// Counts a space review towards the next probe.
    pub(crate) fn note_review(&self, is_full: bool) {
        if let Some(quota) = self.0.state.try_lock().as_mut().and_then(|state| state.quota.as_mut()) {
            let reviews = if is_full { HASTE_WHILE_FULL } else { 1 };
            quota.reviews_until_probe = quota.reviews_until_probe.saturating_sub(reviews);
        }
    }

    /// Resizes the reserve to `bytes` above its minimum, or as close to that as the disk allows. Probes a quota first,
    /// if that is due.
    pub(crate) fn resize(&self, bytes: u64) -> io::Result<()> {
        let (Shared { disk, step, used, probes, .. }, mut state) = (&*self.0, self.0.state.lock());
        let file = disk.edit(FILE_NAME).or_else(|_| disk.create(FILE_NAME))?;
        let (wanted, used_before) = (state.minimum + bytes, used.load(Relaxed));
        let probed = state.quota.filter(|quota| quota.reviews_until_probe == 0);
        let beyond = probed.map_or(0, |quota| quota.bytes.saturating_sub(used_before) + STEPS_TO_PROBE * step);
        if !self.extend(&*file, wanted.max(beyond))? {
            let bytes = used_before.max(used.load(Relaxed)) + file.size()?;
            let quota = Quota { bytes, reviews_until_probe: REVIEWS_BETWEEN_PROBES };
            state.quota = self.reports_more_than(0)?.then_some(quota);
        } else if probed.is_some() {
            state.quota = None;
        }
        if file.size()? > wanted {
            file.truncate(wanted)?;
        }
        probes.fetch_add(probed.is_some().into(), Relaxed);
        Ok(())
    }

    /// Grows `file` towards the size `wanted`, and returns whether it got there.
    fn extend(&self, file: &dyn File, wanted: u64) -> io::Result<bool> {
        let mut most = self.0.disk.capacity()?.free;
        while most >= self.0.step && file.size()? < wanted {
            let size = file.size()?;
            let length = (wanted - size).min(most);
            match file.allocate(size, length) {
                Err(error) if is_full(&error) => most = length / 2,
                Err(error) => return Err(error),
                Ok(()) => most = most.min(self.0.disk.capacity()?.free),
            }
        }
        Ok(file.size()? >= wanted)
    }

    /// Whether the reported free space exceeds `bytes` by more than file system overhead could explain.
    fn reports_more_than(&self, bytes: u64) -> io::Result<bool> {
        Ok(self.0.disk.capacity()?.free.saturating_sub(bytes) > 256 * self.0.step)
    }

    /// Retries `attempt` on a full disk, releasing the reserve in doubling steps. Releasing too much would let another
    /// program take the excess.
    fn retry<T>(&self, bytes: u64, kind: Kind, mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        let mut bytes = bytes.max(1).next_multiple_of(self.0.step);
        loop {
            let probes = self.0.probes.load(Relaxed);
            let error = match attempt() {
                Err(error) if is_full(&error) => error,
                outcome => return outcome,
            };
            let mut state = self.0.state.lock();
            if self.0.probes.load(Relaxed) == probes {
                if !self.release(&mut state, bytes, kind)? {
                    return Err(io::Error::new(ErrorKind::StorageFull, error));
                }
                bytes = bytes.saturating_mul(2);
            }
        }
    }

    /// Shrinks the reserve by up to `bytes`, and returns whether anything was released.
    fn release(&self, state: &mut State, bytes: u64, kind: Kind) -> io::Result<bool> {
        self.0.was_used.store(true, Relaxed);
        let Ok(file) = self.0.disk.edit(FILE_NAME) else { return Ok(false) };
        let size = file.size()?;
        // This figure includes the write that failed. A probe will find the exact one.
        if self.reports_more_than(bytes)? {
            state.quota = Some(Quota { bytes: self.0.used.load(Relaxed) + size, reviews_until_probe: 0 });
        }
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

/// How much of the reserve a file may use. Checkpoints leave space for the log to record their completion, and segments
/// leave space for the next start.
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

/// Whether a file counts towards [`Shared::used`]: a segment or a checkpoint, which checkpointing can shrink or free.
fn is_counted(name: &str) -> bool {
    Kind::of(name) != Kind::Other
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// Hides the error's kind. A failed flush must never be retried, so it must not look like a full disk, even if that was
/// the cause.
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

    fn sector_bytes(&self) -> Option<u16> {
        self.0.disk.sector_bytes()
    }

    fn readers(&self) -> usize {
        self.0.disk.readers()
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
        // Until the start has finished, no earlier file is counted.
        self.0.used.update(Relaxed, Relaxed, |used| used.saturating_sub(size));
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
    /// This file's share of [`Shared::used`], if the file is counted. A file has one writer at a time.
    size: Option<AtomicU64>,
}

impl ReservedFile {
    fn write_with(&self, offset: u64, bytes: &[u8], write: impl FnMut() -> io::Result<()>) -> io::Result<()> {
        let length = bytes.len() as u64;
        self.grow(offset + length, || self.reserve.retry(length, self.kind, write))
    }

    /// Counts the file's new `end` as used before `write` takes the space, so that a measurement never misses it.
    fn grow(&self, end: u64, write: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.recount(|size| size.max(end));
        write().inspect_err(|_| self.recount(|size| self.size().unwrap_or(size)))
    }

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
        self.write_with(offset, bytes, || self.file.write_at(offset, bytes))
    }

    fn salvage_direct(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.salvage_direct(offset, buffer)
    }

    fn evict(&self) {
        self.file.evict();
    }

    fn block_bytes(&self) -> usize {
        self.file.block_bytes()
    }

    fn write_direct(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_with(offset, bytes, || self.file.write_direct(offset, bytes))
    }

    fn allocate(&self, offset: u64, length: u64) -> io::Result<()> {
        self.grow(offset + length, || self.file.allocate(offset, length))
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file.truncate(size).inspect(|()| self.recount(|_| size))
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync().map_err(as_final)
    }
}
