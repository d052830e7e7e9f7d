//! A deterministic in-memory disk that injects the worst failures that POSIX allows.
//!
//! The disk keeps two views of all names and bytes: what a process sees, and what is durable. A sync copies changes
//! from the first view to the second. A power loss copies a random subset of the unsynced changes, and discards the
//! rest.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;
use parking_lot::{Mutex, MutexGuard};

use super::{Capacity, Disk, File, Lock};

/// A power loss tears an unsynced write into at most this many pieces, and each piece survives or is lost
/// independently.
const MAX_TORN_PIECES: usize = 4;

/// A simulated directory. Clones share the directory; [`MemDisk::copy`] makes an independent one.
#[derive(Clone, Default)]
pub struct MemDisk(Arc<Mutex<State>>);

#[derive(Clone, Default)]
struct State {
    inodes: BTreeMap<InodeId, Inode>,
    next_inode: InodeId,
    names: BTreeMap<String, InodeId>,
    durable_names: BTreeMap<String, InodeId>,
    unsynced_names: Vec<NameChange>,
    /// Incremented by each crash, which invalidates the open files and the lock of the previous process.
    process: u64,
    locked: bool,
    steps_left: Option<u64>,
    /// How many reads succeed before one fails.
    reads_left: Option<u64>,
    fails_every_read: bool,
    capacity: Option<u64>,
    /// Whether the capacity is enforced without being reported.
    is_quota: bool,
    failing_flushes: bool,
    sector_bytes: Option<u16>,
}

type InodeId = u64;

#[derive(Clone, Default)]
struct Inode {
    bytes: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Range<usize>>,
    /// Every read of this byte fails.
    bad_byte: Option<usize>,
}

/// A file creation, a deletion, or both at once (a rename).
#[derive(Clone)]
struct NameChange {
    remove: Option<String>,
    add: Option<(String, InodeId)>,
}

impl MemDisk {
    /// An empty, healthy disk.
    pub fn new() -> MemDisk {
        MemDisk::default()
    }

    /// Makes a power loss or a full disk tear a write only between sectors of this size. With `None`, as at first, a write
    /// can be torn at any byte.
    pub fn set_sector_bytes(&self, bytes: Option<u16>) {
        self.0.lock().sector_bytes = bytes;
    }

    /// Simulates a process crash. The lock and the open files are released. All writes remain visible, synced or not.
    pub fn crash(&self) {
        let mut state = self.0.lock();
        state.process += 1;
        state.locked = false;
        state.steps_left = None;
    }

    /// Simulates a power loss. `seed` picks which unsynced names, and which pieces of unsynced writes, survive.
    pub fn power_loss(&self, seed: u64) {
        self.crash();
        let mut rng = Rng::with_seed(seed);
        let state = &mut *self.0.lock();
        for change in state.unsynced_names.iter().filter(|_| rng.bool()) {
            change.apply(&mut state.durable_names);
        }
        state.names = state.durable_names.clone();
        state.sync_names();
        let sector = state.sector();
        state.inodes.values_mut().for_each(|inode| inode.lose_power(sector, &mut rng));
    }

    /// Simulates a backup: returns a separate, healthy disk that durably holds what a process would now read from this
    /// disk.
    pub fn copy(&self) -> MemDisk {
        let copy = MemDisk::new();
        copy.set_sector_bytes(self.sector_bytes());
        self.files().iter().for_each(|(name, bytes)| copy.put_file(name, bytes.clone()));
        copy
    }

    /// Lets `steps` more modifying calls succeed, and fails all later ones until the next crash or power loss. Tests
    /// use this to stop a process at a chosen point inside a call to the log.
    pub fn fail_after(&self, steps: u64) {
        self.0.lock().steps_left = Some(steps);
    }

    /// Lets `reads` more reads succeed, and fails the next one only.
    pub fn fail_one_read_after(&self, reads: u64) {
        self.0.lock().reads_left = Some(reads);
    }

    /// Fails every later read, as bad sectors do.
    pub fn fail_every_read(&self) {
        self.0.lock().fails_every_read = true;
    }

    /// Fails every later read of the byte at `offset` in the file that is now called `name`, as a bad sector does.
    pub fn fail_reads_of(&self, name: &str, offset: usize) {
        let State { names, inodes, .. } = &mut *self.0.lock();
        inodes.entry(names[name]).and_modify(|inode| inode.bad_byte = Some(offset));
    }

    /// Limits the total size of the files. A write that would pass `bytes` is partial, and fails. `None` removes the
    /// limit.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity = bytes;
    }

    /// Like [`Self::set_capacity`], but the disk goes on reporting ample space.
    pub fn set_quota(&self, bytes: u64) {
        let mut state = self.0.lock();
        (state.capacity, state.is_quota) = (Some(bytes), true);
    }

    /// Makes file syncs fail as they do on Linux: the bytes stay readable, but no later sync makes them durable. The
    /// error is "disk full", because that is the error that a caller is most likely to retry by mistake.
    pub fn set_failing_flushes(&self, failing: bool) {
        self.0.lock().failing_flushes = failing;
    }

    /// Flips one bit, picked by `seed`, in one file. Returns the file's name, or `None` if all files are empty.
    pub fn flip_bit(&self, seed: u64) -> Option<String> {
        let mut rng = Rng::with_seed(seed);
        let state = &mut *self.0.lock();
        let files: Vec<_> = state.names.iter().filter(|(_, id)| !state.inodes[id].bytes.is_empty()).collect();
        let (name, id) = rng.choice(files)?;
        let inode = state.inodes.get_mut(id)?;
        let (at, bit) = (rng.usize(..inode.bytes.len()), 1 << rng.u8(..8));
        [&mut inode.bytes, &mut inode.durable].into_iter().filter_map(|view| view.get_mut(at)).for_each(|b| *b ^= bit);
        Some(name.clone())
    }

    /// Every file, as a process would read it.
    pub fn files(&self) -> BTreeMap<String, Vec<u8>> {
        let state = self.0.lock();
        state.names.iter().map(|(name, id)| (name.clone(), state.inodes[id].bytes.clone())).collect()
    }

    /// Creates or replaces a file durably, bypassing the log. Tests use this to inject arbitrary damage.
    pub fn put_file(&self, name: &str, bytes: Vec<u8>) {
        let mut state = self.0.lock();
        state.add(name, Inode { durable: bytes.clone(), bytes, unsynced: Vec::new(), bad_byte: None });
        state.sync_names();
    }

    /// The total size of the files.
    pub fn used(&self) -> u64 {
        self.0.lock().used()
    }

    /// Begins a modifying call, and counts the call against [`MemDisk::fail_after`].
    fn step(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.0.lock();
        if let Some(steps) = &mut state.steps_left {
            *steps = steps.checked_sub(1).ok_or_else(|| io::Error::other("the simulated disk has stopped"))?;
        }
        Ok(state)
    }

    fn file(&self, state: &State, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(MemFile { disk: self.clone(), process: state.process, inode: state.find(name)? }))
    }
}

impl State {
    fn sector(&self) -> usize {
        self.sector_bytes.map_or(1, usize::from)
    }

    fn find(&self, name: &str) -> io::Result<InodeId> {
        self.names.get(name).copied().ok_or_else(|| io::Error::new(ErrorKind::NotFound, format!("{name} is missing")))
    }

    fn add(&mut self, name: &str, inode: Inode) {
        self.next_inode += 1;
        self.inodes.insert(self.next_inode, inode);
        self.change(NameChange { remove: None, add: Some((name.to_owned(), self.next_inode)) });
    }

    fn change(&mut self, change: NameChange) {
        change.apply(&mut self.names);
        self.unsynced_names.push(change);
    }

    fn sync_names(&mut self) {
        self.unsynced_names.clear();
        self.durable_names.clone_from(&self.names);
        self.inodes.retain(|id, _| self.names.values().any(|named| named == id));
    }

    fn used(&self) -> u64 {
        self.names.values().map(|id| self.inodes[id].bytes.len() as u64).sum()
    }
}

impl NameChange {
    fn apply(&self, names: &mut BTreeMap<String, InodeId>) {
        if let Some(name) = &self.remove {
            names.remove(name);
        }
        names.extend(self.add.clone());
    }
}

impl Inode {
    fn save(&mut self, range: Range<usize>) {
        overwrite(&mut self.durable, range.start, &self.bytes[range]);
    }

    fn lose_power(&mut self, sector: usize, rng: &mut Rng) {
        for mut write in std::mem::take(&mut self.unsynced) {
            for pieces_left in (0..rng.usize(1..=MAX_TORN_PIECES)).rev() {
                let end = if pieces_left == 0 { write.end } else { rng.usize(write.start..=write.end) };
                if rng.bool() {
                    self.save(write.start / sector * sector..end.next_multiple_of(sector).min(self.bytes.len()));
                }
                write.start = end;
            }
        }
        // The new length can reach the disk without the bytes.
        if rng.bool() {
            self.durable.resize(self.bytes.len(), 0);
        }
        self.bytes.clone_from(&self.durable);
    }
}

fn overwrite(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    file.resize(file.len().max(offset + bytes.len()), 0);
    file[offset..][..bytes.len()].copy_from_slice(bytes);
}

impl Disk for MemDisk {
    fn lock(&self) -> io::Result<Option<Lock>> {
        let mut state = self.0.lock();
        if std::mem::replace(&mut state.locked, true) {
            return Ok(None);
        }
        Ok(Some(Box::new(MemLock { disk: self.clone(), process: state.process })))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().names.keys().cloned().collect())
    }

    fn capacity(&self) -> io::Result<Capacity> {
        let state = self.0.lock();
        Ok(state
            .capacity
            .filter(|_| !state.is_quota)
            .map_or(Capacity::UNKNOWN, |total| Capacity { total, free: total.saturating_sub(state.used()) }))
    }

    fn sector_bytes(&self) -> Option<u16> {
        self.0.lock().sector_bytes
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let mut state = self.step()?;
        if state.names.contains_key(name) {
            return Err(io::Error::new(ErrorKind::AlreadyExists, format!("{name} exists")));
        }
        state.add(name, Inode::default());
        self.file(&state, name)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.file(&self.0.lock(), name)
    }

    fn edit(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.open(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.step()?;
        let inode = state.find(from)?;
        state.change(NameChange { remove: Some(from.to_owned()), add: Some((to.to_owned(), inode)) });
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.step()?;
        state.find(name)?;
        state.change(NameChange { remove: Some(name.to_owned()), add: None });
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.step()?.sync_names();
        Ok(())
    }
}

struct MemLock {
    disk: MemDisk,
    process: u64,
}

impl Drop for MemLock {
    fn drop(&mut self) {
        let mut state = self.disk.0.lock();
        if state.process == self.process {
            state.locked = false;
        }
    }
}

struct MemFile {
    disk: MemDisk,
    process: u64,
    inode: InodeId,
}

impl MemFile {
    fn inode<'a>(&self, state: &'a mut State) -> io::Result<&'a mut Inode> {
        let inode = state.inodes.get_mut(&self.inode).filter(|_| state.process == self.process);
        inode.ok_or_else(|| io::Error::other("the file was deleted, or its process has crashed"))
    }
}

impl File for MemFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.inode(&mut self.disk.0.lock())?.bytes.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (mut state, offset) = (self.disk.0.lock(), offset as usize);
        let bad_byte = self.inode(&mut state)?.bad_byte;
        if state.fails_every_read || bad_byte.is_some_and(|it| (offset..offset + buffer.len()).contains(&it)) {
            return Err(io::Error::new(ErrorKind::InvalidData, "a simulated sector is bad"));
        }
        if let Some(reads) = state.reads_left.take() {
            state.reads_left =
                Some(reads.checked_sub(1).ok_or_else(|| io::Error::other("a simulated read has failed"))?);
        }
        let bytes = self.inode(&mut state)?.bytes.get(offset..offset + buffer.len());
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (mut state, offset) = (self.disk.step()?, offset as usize);
        let free = state.capacity.map_or(usize::MAX, |capacity| capacity.saturating_sub(state.used()) as usize);
        let (sector, inode) = (state.sector(), self.inode(&mut state)?);
        let limit = inode.bytes.len().saturating_add(free);
        let fits =
            if offset + bytes.len() <= limit { bytes.len() } else { (limit / sector * sector).saturating_sub(offset) };
        overwrite(&mut inode.bytes, offset, &bytes[..fits]);
        inode.unsynced.push(offset..offset + fits);
        if fits < bytes.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn allocate(&self, offset: u64, length: u64) -> io::Result<()> {
        let size = self.size()?;
        self.write_at(size, &vec![0; (offset + length).saturating_sub(size) as usize])
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let (mut state, size) = (self.disk.step()?, size as usize);
        let inode = self.inode(&mut state)?;
        inode.bytes.truncate(size);
        inode.unsynced.iter_mut().for_each(|write| *write = write.start.min(size)..write.end.min(size));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.disk.step()?;
        let failing = state.failing_flushes;
        let inode = self.inode(&mut state)?;
        let writes = std::mem::take(&mut inode.unsynced);
        if failing {
            return Err(io::Error::new(ErrorKind::StorageFull, "the simulated disk failed to flush"));
        }
        writes.into_iter().for_each(|write| inode.save(write));
        inode.durable.truncate(inode.bytes.len());
        Ok(())
    }
}
