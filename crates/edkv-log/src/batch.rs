//! Log entries, and the buffer that holds them until a flush.
//!
//! An entry is a kind (1 byte), a group (4), a length (4) and that many bytes. A batch holds entries in their on-disk
//! form, so the thread that fills the batch does the encoding, not the log's thread.

use crate::checkpoint::Checkpoint;
use crate::file_header::{take_u32, take_u64};
use crate::{Base, Error, Group, Pieces, Position, Result};

const RECORD: u8 = 1;
const BEGIN_CHECKPOINT: u8 = 2;
const FINISH_CHECKPOINT: u8 = 3;
const FORGET: u8 = 4;
const CATALOG: u8 = 5;
const ABANDON_CHECKPOINT: u8 = 6;
const FINISH_INCREMENT: u8 = 7;
const CATALOG_WITH_INCREMENTS: u8 = 8;
const LAST_KIND: u8 = CATALOG_WITH_INCREMENTS;

/// A cleared batch always keeps room for so many entries, if it has that.
const KEPT_OUTLINES: usize = 16 << 10;

/// Entries to pass to [`Log::write`](crate::Log::write). Clear and reuse the batch to avoid allocations.
#[derive(Clone, Debug, Default)]
pub struct Batch {
    bytes: Pieces,
    outlines: Vec<Outline>,
}

/// What the log must know of an entry, so that it need not decode the batch.
#[derive(Clone, Copy, Debug)]
struct Outline {
    start: usize,
    /// Without its bytes.
    entry: Entry<'static>,
    is_minor: bool,
}

impl Batch {
    /// An empty batch.
    pub fn new() -> Batch {
        Batch::default()
    }

    /// Adds a record for `group`. `encode` appends the record to the buffer, and must not change the existing bytes.
    pub fn record(&mut self, group: Group, encode: impl FnOnce(&mut Vec<u8>)) {
        self.sharing_record(group, |pieces| encode(pieces.copied()));
    }

    /// Like [`record`](Self::record), for a record that has long stretches in other buffers.
    pub fn sharing_record(&mut self, group: Group, encode: impl FnOnce(&mut Pieces)) {
        self.push(Entry::Record { group, bytes: &[] }, false, encode);
    }

    /// Like [`record`](Self::record), for a record that holds no data of the group, such as a vote. A disk that was
    /// displaced, and lacks only such records of a group, [has lost nothing of it](crate::Recovered::loss_spares).
    pub fn minor_record(&mut self, group: Group, encode: impl FnOnce(&mut Vec<u8>)) {
        self.push(Entry::Record { group, bytes: &[] }, true, |pieces| encode(pieces.copied()));
    }

    /// Begins checkpoint `id`, which must capture `group`'s state as of this entry, covering all the group's earlier
    /// records. A group must not reuse an id between one [`open`](crate::open()) and the next.
    pub fn begin_checkpoint(&mut self, group: Group, id: u64) {
        self.push_with(Entry::BeginCheckpoint { group, id }, &id.to_le_bytes());
    }

    /// Makes checkpoint `id` replace `group`'s previous checkpoint and the records that it covers. `size` is the result
    /// of [`finish`](crate::CheckpointWriter::finish).
    ///
    /// If the group has since been forgotten, or has finished a checkpoint that began later, the file is deleted
    /// instead.
    pub fn finish_checkpoint(&mut self, group: Group, id: u64, size: u64) {
        let body = [id.to_le_bytes(), size.to_le_bytes()];
        self.push_with(Entry::FinishCheckpoint { group, id, size }, body.as_flattened());
    }

    /// Like [`finish_checkpoint`](Self::finish_checkpoint), for an [increment](crate::Checkpoints::create_increment). That
    /// replaces the group's previous increment, and the records that it covers. If `base` is no longer the group's, the
    /// file is deleted instead.
    pub fn finish_increment(&mut self, group: Group, id: u64, size: u64, base: Base) {
        let body = [id, size, base.0.run, base.0.id, base.0.size].map(u64::to_le_bytes);
        self.push_with(Entry::FinishIncrement { group, id, size, base }, body.as_flattened());
    }

    /// Records that checkpoint `id` will never be finished.
    pub fn abandon_checkpoint(&mut self, group: Group, id: u64) {
        self.push_with(Entry::AbandonCheckpoint { group, id }, &id.to_le_bytes());
    }

    /// Drops `group`'s checkpoint and all its records so far.
    pub fn forget(&mut self, group: Group) {
        self.push_with(Entry::Forget { group }, &[]);
    }

    /// Whether any entry changes a group's data, as no [minor record](Self::minor_record) or checkpoint does.
    pub fn has_data(&self) -> bool {
        self.changed_groups().next().is_some()
    }

    /// Moves all of `other`'s entries to the end of this batch.
    pub fn append(&mut self, other: &mut Batch) {
        if self.is_empty() {
            return std::mem::swap(self, other);
        }
        let length = self.len();
        self.outlines.extend(other.outlines.drain(..).map(|it| Outline { start: length + it.start, ..it }));
        self.bytes.append(&mut other.bytes);
    }

    /// How many bytes the entries will take in the log.
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Whether there are no entries.
    pub fn is_empty(&self) -> bool {
        self.outlines.is_empty()
    }

    /// Drops the entries, and keeps the buffers for reuse.
    pub fn clear(&mut self) {
        self.bytes.clear();
        let count = self.outlines.len();
        self.outlines.clear();
        self.outlines.shrink_to(KEPT_OUTLINES.max(8 * count));
    }

    pub(crate) fn catalog(encoded: &[u8], has_increments: bool) -> Batch {
        let mut batch = Batch::new();
        batch.push_with(Entry::Catalog { bytes: &[], has_increments }, encoded);
        batch
    }

    pub(crate) fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        self.bytes.iter()
    }

    /// The entries without their bytes, and their positions if the batch is written at `start`.
    pub(crate) fn outlines(&self, start: Position) -> impl Iterator<Item = (Position, Entry<'static>)> {
        self.outlines.iter().map(move |it| (start + it.start as u64, it.entry))
    }

    /// The group of each entry that changes a group's data.
    pub(crate) fn changed_groups(&self) -> impl Iterator<Item = Group> {
        self.outlines.iter().filter(|it| !it.is_minor).filter_map(|it| it.entry.changed_group())
    }

    fn push_with(&mut self, entry: Entry<'static>, body: &[u8]) {
        self.push(entry, false, |pieces| pieces.copied().extend(body));
    }

    fn push(&mut self, entry: Entry<'static>, is_minor: bool, encode: impl FnOnce(&mut Pieces)) {
        let (kind, group) = match entry {
            Entry::Record { group, .. } => (RECORD, group),
            Entry::BeginCheckpoint { group, .. } => (BEGIN_CHECKPOINT, group),
            Entry::FinishCheckpoint { group, .. } => (FINISH_CHECKPOINT, group),
            Entry::FinishIncrement { group, .. } => (FINISH_INCREMENT, group),
            Entry::AbandonCheckpoint { group, .. } => (ABANDON_CHECKPOINT, group),
            Entry::Forget { group } => (FORGET, group),
            Entry::Catalog { has_increments: false, .. } => (CATALOG, 0),
            Entry::Catalog { has_increments: true, .. } => (CATALOG_WITH_INCREMENTS, 0),
        };
        self.outlines.push(Outline { start: self.len(), entry, is_minor });
        let header = self.bytes.copied();
        header.push(kind);
        header.extend(group.to_le_bytes());
        header.extend([0; 4]);
        let (header_end, start) = (header.len(), self.len());
        encode(&mut self.bytes);
        let length = u32::try_from(self.len() - start).expect("a record is shorter than 4 GiB");
        self.bytes.copied()[header_end - 4..header_end].copy_from_slice(&length.to_le_bytes());
    }
}

/// A decoded entry.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Entry<'a> {
    Record {
        group: Group,
        bytes: &'a [u8],
    },
    BeginCheckpoint {
        group: Group,
        id: u64,
    },
    FinishCheckpoint {
        group: Group,
        id: u64,
        size: u64,
    },
    FinishIncrement {
        group: Group,
        id: u64,
        size: u64,
        base: Base,
    },
    AbandonCheckpoint {
        group: Group,
        id: u64,
    },
    Forget {
        group: Group,
    },
    /// An encoded [`Catalog`](crate::catalog::Catalog), which summarises all earlier entries. Every segment starts with
    /// one.
    Catalog {
        bytes: &'a [u8],
        has_increments: bool,
    },
}

impl Entry<'_> {
    /// The group whose data the entry may change.
    pub(crate) fn changed_group(self) -> Option<Group> {
        match self {
            Entry::Record { group, .. } | Entry::Forget { group } => Some(group),
            // A checkpoint holds only what records before it did.
            _ => None,
        }
    }
}

/// Iterates over encoded entries and their positions. Stops at the end of the bytes, or at a malformed entry.
pub(crate) struct Entries<'a> {
    rest: &'a [u8],
    position: Position,
}

impl<'a> Entries<'a> {
    pub(crate) fn new(bytes: &'a [u8], position: Position) -> Entries<'a> {
        Entries { rest: bytes, position }
    }

    pub(crate) fn bytes_left(&self) -> usize {
        self.rest.len()
    }

    /// Whether all the entries can be decoded. An entry of a later release is an error, and not damage.
    pub(crate) fn are_well_formed(mut self) -> Result<bool> {
        self.by_ref().for_each(drop);
        match self.rest.first() {
            Some(&kind) if kind > LAST_KIND => Err(Error::UnknownEntry(kind)),
            left => Ok(left.is_none()),
        }
    }
}

impl<'a> Iterator for Entries<'a> {
    type Item = (Position, Entry<'a>);

    fn next(&mut self) -> Option<Self::Item> {
        let (&kind, mut rest) = self.rest.split_first()?;
        let group = take_u32(&mut rest)?;
        let length = take_u32(&mut rest)?;
        let mut bytes = rest.split_off(..length as usize)?;
        let entry = match kind {
            RECORD => Entry::Record { group, bytes },
            BEGIN_CHECKPOINT => Entry::BeginCheckpoint { group, id: take_u64(&mut bytes)? },
            FINISH_CHECKPOINT => {
                Entry::FinishCheckpoint { group, id: take_u64(&mut bytes)?, size: take_u64(&mut bytes)? }
            }
            ABANDON_CHECKPOINT => Entry::AbandonCheckpoint { group, id: take_u64(&mut bytes)? },
            FORGET => Entry::Forget { group },
            FINISH_INCREMENT => {
                let mut next = || take_u64(&mut bytes);
                let (id, size, base) = (next()?, next()?, Checkpoint { run: next()?, id: next()?, size: next()? });
                Entry::FinishIncrement { group, id, size, base: Base(base) }
            }
            CATALOG | CATALOG_WITH_INCREMENTS => Entry::Catalog { bytes, has_increments: kind != CATALOG },
            _ => return None,
        };
        let position = self.position;
        self.position += (self.rest.len() - rest.len()) as u64;
        self.rest = rest;
        Some((position, entry))
    }
}
