//! The running log: one frame and one flush for each write, and the bookkeeping that keeps its size bounded.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::batch::Entries;
use crate::catalog::Catalog;
use crate::chores::Spare;
use crate::disk::{Disk, Lock};
use crate::name::Name;
use crate::segment::{FrameBuffer, Link, Writer};
use crate::used::UsedFiles;
use crate::witness::Testimony;
use crate::{Batch, Checkpoints, Chores, Error, Group, Position, Result, Witness, pace};

/// If chores are late, a segment grows to this many times its size before the log stops to make the next one itself.
const MAX_OVERSIZE: u64 = 4;

/// Every start adds a segment, however little it then writes. This many are allowed beyond what the budget explains.
const MAX_SMALL_SEGMENTS: u64 = 32;

/// How much log is kept for each byte of checkpoint. More means less writing of checkpoints, and a longer replay.
const LOG_PER_CHECKPOINT: u64 = 2;

/// The sizes that the log works to. They may differ from one start to the next.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The size at which a segment is full. Disk is given back a segment at a time.
    pub segment_bytes: u64,
    /// How much log may be kept, if that is more than twice the total of the checkpoints.
    pub min_log_bytes: u64,
}

impl Default for Options {
    fn default() -> Options {
        Options { segment_bytes: 16 << 20, min_log_bytes: 64 << 20 }
    }
}

/// The writing end of a data directory, made by [`open`](crate::open()). It holds the directory's lock.
pub struct Log {
    disk: Arc<dyn Disk>,
    witness: Witness,
    options: Options,
    head: Head,
    /// Whether the head has no frame yet, so that the next one must start with the catalog.
    head_is_new: bool,
    /// The earlier segments that are kept, oldest first.
    closed: VecDeque<Closed>,
    spare: Arc<Mutex<Spare>>,
    spare_is_ordered: bool,
    used_checkpoints: UsedFiles,
    /// Checkpoints for the next chores to delete.
    garbage: Vec<Name>,
    poisoned: bool,
    _lock: Lock,
}

/// A segment that takes no more frames.
pub(crate) struct Closed {
    pub(crate) number: u64,
    pub(crate) end: Position,
}

/// The end of the log: the segment being written, and what the log adds up to so far.
pub(crate) struct Head {
    pub(crate) segment: Writer,
    pub(crate) end: Link,
    pub(crate) catalog: Catalog,
    pub(crate) frame: FrameBuffer,
}

impl Head {
    /// Writes the frame without flushing it, and returns the checkpoints that it makes garbage.
    pub(crate) fn append_frame(&mut self, sealed: bool) -> io::Result<Vec<Name>> {
        let start = self.end;
        self.end = self.segment.append(&mut self.frame, start, sealed)?;
        let entries = Entries::new(self.frame.entries(), start.position);
        Ok(entries.filter_map(|(position, entry)| self.catalog.apply(position, entry)).collect())
    }

    pub(crate) fn testimony(&self) -> Testimony {
        Testimony { run: self.catalog.run, end: self.end.position }
    }
}

impl Log {
    pub(crate) fn new(
        disk: Arc<dyn Disk>,
        lock: Lock,
        witness: Witness,
        options: Options,
        head: Head,
        closed: VecDeque<Closed>,
        spare: Spare,
    ) -> Log {
        Log {
            disk,
            witness,
            options,
            head,
            head_is_new: false,
            closed,
            spare: Arc::new(Mutex::new(spare)),
            spare_is_ordered: false,
            used_checkpoints: UsedFiles::default(),
            garbage: Vec::new(),
            poisoned: false,
            _lock: lock,
        }
    }

    /// Appends the batches, flushes once, and raises the witness. After a crash, either all of them are there or none.
    /// If they are all empty, it does nothing.
    ///
    /// Once a write has failed, all later ones fail too: a second flush could succeed without saving anything.
    pub fn write<'a>(&mut self, batches: impl IntoIterator<Item = &'a Batch>) -> Result<()> {
        if self.poisoned {
            return Err(Error::Poisoned);
        }
        let mut batches = batches.into_iter().filter(|batch| !batch.is_empty()).peekable();
        if batches.peek().is_none() {
            return Ok(());
        }
        self.head.frame.start();
        if std::mem::take(&mut self.head_is_new) {
            self.head.frame.add(self.head.catalog.to_batch().bytes());
        }
        batches.for_each(|batch| self.head.frame.add(batch.bytes()));

        self.poisoned = true;
        self.flush_frame()?;
        self.poisoned = false;
        Ok(())
    }

    /// Takes the work that has come up, if any. Call it after every write: it is cheap.
    pub fn chores(&mut self) -> Option<Chores> {
        if self.poisoned {
            return None;
        }
        let mut garbage = std::mem::take(&mut self.garbage);
        // Until the head has a catalog of its own, recovery needs the one in the segment before.
        if !self.head_is_new {
            let needed = self.head.catalog.first_record().unwrap_or(Position::MAX);
            let count = self.closed.partition_point(|segment| segment.end <= needed);
            garbage.extend(self.closed.drain(..count).map(|segment| Name::Segment(segment.number)));
        }
        let order_spare = !self.spare_is_ordered && self.head.segment.size >= self.options.segment_bytes / 2;
        self.spare_is_ordered |= order_spare;
        let any = order_spare || !garbage.is_empty();
        any.then(|| Chores {
            disk: self.disk.clone(),
            spare: self.spare.clone(),
            used_checkpoints: self.used_checkpoints.clone(),
            order_spare,
            garbage,
        })
    }

    /// The groups that should begin a checkpoint now, most urgent first. A group is named until it has begun one.
    ///
    /// If they do, the log stays near the larger of [`Options::min_log_bytes`] and twice the checkpoints, and
    /// the work comes evenly. A group with no record since its checkpoint is never named.
    pub fn in_the_way(&self) -> Vec<Group> {
        let (end, budget) =
            (self.head.end.position, (LOG_PER_CHECKPOINT * self.checkpoint_bytes()).max(self.options.min_log_bytes));
        let max_closed = budget / self.options.segment_bytes.max(1) + MAX_SMALL_SEGMENTS;
        let budget = match self.closed.iter().nth_back(max_closed as usize) {
            Some(one_too_many) => budget.min(end - one_too_many.end),
            None => budget,
        };
        pace::due(self.head.catalog.groups.iter().map(|(&group, holdings)| (holdings.pin(), group)), end, budget)
    }

    /// A handle with which another thread can write checkpoints.
    pub fn checkpoints(&self) -> Checkpoints {
        Checkpoints { disk: self.disk.clone(), run: self.head.catalog.run, used: self.used_checkpoints.clone() }
    }

    /// How much of the log a restart would have to replay.
    pub fn log_bytes(&self) -> u64 {
        self.head.catalog.first_record().map_or(0, |first| self.head.end.position - first)
    }

    /// The total size of the checkpoints in effect.
    pub fn checkpoint_bytes(&self) -> u64 {
        self.head.catalog.checkpoints().map(|(_, checkpoint)| checkpoint.size).sum()
    }

    fn flush_frame(&mut self) -> io::Result<()> {
        let next = self.next_segment()?;
        self.garbage.extend(self.head.append_frame(next.is_some())?);
        self.head.segment.file.sync()?;
        self.witness.raise(self.head.testimony())?;
        if let Some(next) = next {
            let full = std::mem::replace(&mut self.head.segment, next);
            self.closed.push_back(Closed { number: full.number, end: self.head.end.position });
            self.head_is_new = true;
            self.spare_is_ordered = false;
        }
        Ok(())
    }

    /// The segment to move to, if the frame at hand fills the head and there is one.
    fn next_segment(&mut self) -> io::Result<Option<Writer>> {
        let size = self.head.segment.size + self.head.frame.entries().len() as u64;
        if size < self.options.segment_bytes {
            Ok(None)
        } else if self.head.segment.size / MAX_OVERSIZE < self.options.segment_bytes {
            Ok(self.spare.try_lock().and_then(|mut spare| spare.take()))
        } else {
            let mut spare = self.spare.lock();
            spare.prepare(&*self.disk)?;
            Ok(spare.take())
        }
    }
}
