//! Checkpoint files: a file header that holds the file's own name, followed by chunks.
//!
//! A *base* holds a group's whole state. An *increment* holds all that has changed since a base, which its header names.
//! So each increment replaces the one before, and a group has at most two files.
//!
//! A chunk is a length (4 bytes), a checksum (4) and that many bytes. Each checksum is seeded with the previous one, so
//! a chunk verifies only at its own position in its own file. The log records the file's size, which detects
//! truncation.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::aligned::{AlignedBuffer, PIECE_BYTES};
use crate::disk::{Disk, File};
use crate::file_header::{self, FIRST_FORMAT, FOURTH_FORMAT, Magic};
use crate::name::Name;
use crate::read_ahead::{Part, ReadAhead};
use crate::recycled::RecycledFiles;
use crate::{Error, Group, Result};

const BASE_MAGIC: &Magic = b"edkv-chk";
const INCREMENT_MAGIC: &Magic = b"edkv-inc";
/// No release may give a checkpoint a longer header.
const MAX_HEADER_BYTES: u64 = 4096;

/// Identifies a finished checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub(crate) run: u64,
    pub(crate) id: u64,
    pub(crate) size: u64,
}

impl Checkpoint {
    pub(crate) fn name(self, group: Group) -> Name {
        Name::Checkpoint { group, run: self.run, id: self.id }
    }
}

/// A group's base, to which an [increment](Checkpoints::create_increment) can be added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Base(pub(crate) Checkpoint);

impl Base {
    /// The id with which the checkpoint was begun.
    pub fn id(self) -> u64 {
        self.0.id
    }
}

/// The files that make up a group's checkpoint.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Files {
    pub(crate) base: Checkpoint,
    pub(crate) increment: Option<Checkpoint>,
}

impl Files {
    pub(crate) fn iter(self) -> impl Iterator<Item = Checkpoint> {
        std::iter::once(self.base).chain(self.increment)
    }

    pub(crate) fn size(self) -> u64 {
        self.iter().map(|file| file.size).fold(0, u64::saturating_add)
    }
}

/// Creates checkpoint files for one [`Log`](crate::Log), from any thread.
#[derive(Clone)]
pub struct Checkpoints {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) run: u64,
    pub(crate) recycled: RecycledFiles,
    /// The id of each group's newest file, until that file is deleted or becomes the group's checkpoint. The file can
    /// take its space long before the log writes the record that begins it.
    pub(crate) created: Arc<Mutex<BTreeMap<Group, u64>>>,
    /// Lent to one writer at a time. Any others have buffers of their own.
    pub(crate) buffer: Arc<Mutex<AlignedBuffer>>,
}

impl Checkpoints {
    /// Creates the file for a checkpoint begun by [`Batch::begin_checkpoint`](crate::Batch::begin_checkpoint). There is
    /// no need to wait for that batch to be flushed.
    pub fn create(&self, group: Group, id: u64) -> Result<CheckpointWriter> {
        self.create_after(group, id, None)
    }

    /// Like [`create`](Self::create), for a file whose chunks will be replayed after those of `base`. Only for a cluster
    /// of version 4 or later.
    pub fn create_increment(&self, group: Group, id: u64, base: Base) -> Result<CheckpointWriter> {
        self.create_after(group, id, Some(base.0))
    }

    fn create_after(&self, group: Group, id: u64, base: Option<Checkpoint>) -> Result<CheckpointWriter> {
        let name = Name::Checkpoint { group, run: self.run, id }.to_string();
        let (header, checksum) = header(group, &name, base);
        let file = self.recycled.create(&*self.disk, &name)?;
        self.created.lock().insert(group, id);
        let mut writer = CheckpointWriter {
            checkpoints: self.clone(),
            file,
            unfinished: Some(name),
            buffer: std::mem::take(&mut self.buffer.lock()),
            filled: 0,
            size: 0,
            checksum,
            has_failed: false,
        };
        writer.append(&header)?;
        Ok(writer)
    }

    /// Gives back the memory that is kept for the next writer, unless a writer has it now.
    pub fn release_buffer(&self) {
        self.buffer.lock().release();
    }

    /// Deletes a checkpoint's file, for which no [`Batch::finish_checkpoint`](crate::Batch::finish_checkpoint) will be
    /// written.
    pub fn discard(&self, group: Group, id: u64) {
        // If this fails, the next start deletes the file.
        let _ = self.disk.remove(&Name::Checkpoint { group, run: self.run, id }.to_string());
    }
}

/// A checkpoint being written. Dropping an unfinished writer deletes the file. After an error, all later calls fail too.
pub struct CheckpointWriter {
    checkpoints: Checkpoints,
    file: Box<dyn File>,
    /// The file's name, or `None` once the checkpoint is finished.
    unfinished: Option<String>,
    /// Holds the `filled` bytes that follow the file's first `size`.
    buffer: AlignedBuffer,
    filled: usize,
    size: u64,
    checksum: u32,
    has_failed: bool,
}

impl CheckpointWriter {
    /// Adds a chunk. Replay holds one chunk in memory at a time, and is fastest with chunks of 64 KiB or more.
    pub fn write(&mut self, chunk: &[u8]) -> Result<()> {
        self.write_parts(&[chunk])
    }

    /// Adds one chunk that is all of `parts`.
    pub fn write_parts(&mut self, parts: &[&[u8]]) -> Result<()> {
        if self.has_failed {
            return Err(Error::Poisoned);
        }
        self.checksum = checksum(self.checksum, parts);
        self.append([length_of(parts).to_le_bytes(), self.checksum.to_le_bytes()].as_flattened())?;
        parts.iter().try_for_each(|part| self.append(part))
    }

    /// Makes the file durable, and returns the size to pass to
    /// [`Batch::finish_checkpoint`](crate::Batch::finish_checkpoint).
    pub fn finish(mut self) -> Result<u64> {
        let size = self.size + self.filled as u64;
        if self.file.size()? > size {
            self.file.truncate(size)?;
        }
        self.flush()?;
        self.checkpoints.disk.sync()?;
        self.unfinished = None;
        Ok(size)
    }

    fn append(&mut self, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            if self.filled == PIECE_BYTES {
                self.flush()?;
            }
            let (now, later) = bytes.split_at(bytes.len().min(PIECE_BYTES - self.filled));
            self.buffer.first(self.filled + now.len())[self.filled..].copy_from_slice(now);
            (self.filled, bytes) = (self.filled + now.len(), later);
        }
        Ok(())
    }

    /// Writes the buffer. Each piece is synced, so that a flush of the log never waits behind more.
    fn flush(&mut self) -> Result<()> {
        if std::mem::replace(&mut self.has_failed, true) {
            return Err(Error::Poisoned);
        }
        self.file.write_direct(self.size, self.buffer.first(self.filled))?;
        self.file.sync()?;
        self.size += std::mem::take(&mut self.filled) as u64;
        self.has_failed = false;
        Ok(())
    }
}

impl Drop for CheckpointWriter {
    fn drop(&mut self) {
        if self.buffer.is_lasting {
            *self.checkpoints.buffer.lock() = std::mem::take(&mut self.buffer);
        }
        // If this fails, the next start deletes the file.
        let _ = self.unfinished.as_ref().map(|name| self.checkpoints.disk.remove(name));
    }
}

/// Reads and verifies the chunks of a base, and then those of its increment.
pub(crate) struct Reader(Vec<FileReader>);

impl Reader {
    /// Fails at once if either file is missing, or has the wrong size or header.
    pub(crate) fn open(disk: &dyn Disk, group: Group, files: Files) -> Result<Reader> {
        let open = |(file, base)| FileReader::open(disk, group, file, base);
        files.iter().zip([None, Some(files.base)]).map(open).collect::<Result<_>>().map(Reader)
    }

    /// The chunks of the increment alone, for as long as they verify. Call this before reading ahead.
    pub(crate) fn increment(&self) -> impl Iterator<Item = Vec<u8>> + use<> {
        let mut file = self.0.get(1).cloned();
        let next = move || {
            let mut chunk = Vec::new();
            file.as_mut()?.read_chunk(&mut chunk, None).ok().map(|()| chunk)
        };
        std::iter::from_fn(next).fuse()
    }

    /// What is still to be read.
    pub(crate) fn parts(&self) -> Vec<Part> {
        self.0.iter().map(|reader| (reader.file.clone(), reader.offset..reader.size)).collect()
    }

    /// Reads the next chunk into `chunk`. Returns false after the last. `ahead` has the [parts](Self::parts).
    pub(crate) fn next_chunk(&mut self, chunk: &mut Vec<u8>, ahead: Option<&mut ReadAhead>) -> Result<bool> {
        let unfinished = self.0.iter_mut().find(|file| file.offset < file.size);
        unfinished.map_or(Ok(false), |file| file.read_chunk(chunk, ahead).map(|()| true))
    }

    /// Drops the files from the page cache.
    pub(crate) fn evict(&self) {
        self.0.iter().for_each(|reader| reader.file.evict());
    }
}

#[derive(Clone)]
struct FileReader {
    file: Arc<dyn File>,
    name: String,
    offset: u64,
    size: u64,
    checksum: u32,
}

impl FileReader {
    fn open(disk: &dyn Disk, group: Group, checkpoint: Checkpoint, base: Option<Checkpoint>) -> Result<Self> {
        let name = checkpoint.name(group).to_string();
        let (expected, checksum) = header(group, &name, base);
        let mut reader = Self { file: disk.open(&name)?.into(), name, offset: 0, size: checkpoint.size, checksum };
        let mut found = Vec::new();
        reader.require(reader.file.size()? == reader.size)?;
        reader.read(expected.len(), &mut found, None)?;
        if found != expected {
            let mut start = vec![0; reader.size.min(MAX_HEADER_BYTES) as usize];
            reader.file.salvage_at(0, &mut start)?;
            file_header::refuse_newer(FIRST_FORMAT, BASE_MAGIC, &start)?;
            file_header::refuse_newer(FOURTH_FORMAT, INCREMENT_MAGIC, &start)?;
        }
        reader.require(found == expected)?;
        Ok(reader)
    }

    fn read_chunk(&mut self, chunk: &mut Vec<u8>, mut ahead: Option<&mut ReadAhead>) -> Result<()> {
        self.read(8, chunk, ahead.as_deref_mut())?;
        let fields = chunk.as_chunks().0;
        let [length, expected] = [fields[0], fields[1]].map(u32::from_le_bytes);
        self.read(length as usize, chunk, ahead)?;
        self.checksum = checksum(self.checksum, &[chunk]);
        self.require(self.checksum == expected)
    }

    fn read(&mut self, length: usize, buffer: &mut Vec<u8>, ahead: Option<&mut ReadAhead>) -> Result<()> {
        self.require(length as u64 <= self.size - self.offset)?;
        if let Some(ahead) = ahead {
            ahead.read(length, buffer)?;
        } else {
            buffer.resize(length, 0);
            self.file.salvage_at(self.offset, buffer)?;
        }
        self.offset += length as u64;
        Ok(())
    }

    fn require(&self, sound: bool) -> Result<()> {
        if sound { Ok(()) } else { Err(Error::Damaged(self.name.clone())) }
    }
}

/// Returns the file's header, and the seed of the first chunk's checksum.
fn header(group: Group, name: &str, base: Option<Checkpoint>) -> (Vec<u8>, u32) {
    let header = match base {
        None => file_header::wrap(BASE_MAGIC, &name),
        Some(base) => {
            file_header::wrap_in(FOURTH_FORMAT, INCREMENT_MAGIC, &(name, base.name(group).to_string(), base.size))
        }
    };
    (header, crc32fast::hash(name.as_bytes()))
}

fn length_of(parts: &[&[u8]]) -> u32 {
    u32::try_from(crate::segment::length_of(parts)).expect("a chunk is shorter than 4 GiB")
}

fn checksum(previous: u32, parts: &[&[u8]]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(previous);
    hasher.update(&length_of(parts).to_le_bytes());
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize()
}
