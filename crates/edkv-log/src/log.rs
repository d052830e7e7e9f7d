//! The running log: one frame and one flush for each write, and the bookkeeping that keeps its size bounded.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::batch::Entries;
use crate::catalog::Catalog;
use crate::checkpoint::Checkpoint;
use crate::disk::{Disk, Lock};
use crate::maintenance::Preallocated;
use crate::marker::MarkerRecord;
use crate::name::Name;
use crate::recycled::RecycledFiles;
use crate::segment::{FrameBoundary, FrameBuffer, Writer};
use crate::space::{GroupUse, Limits, Review};
use crate::{
    Batch, Checkpoints, Error, FreshnessMarker, Group, Maintenance, Position, Reserve, Result, Space, StateSize, pace,
};

/// If maintenance are late, a segment grows to this many times its size before the log stops to make the next one itself.
const MAX_OVERSIZE: u64 = 4;

/// Every start adds a segment, however little it then writes. This many are allowed beyond what the budget explains.
const MAX_SMALL_SEGMENTS: u64 = 32;

/// How much log is kept for each byte of checkpoint. More means less writing of checkpoints, and a longer replay.
const LOG_PER_CHECKPOINT: u64 = 2;

/// The sizes that the log works to. They may differ from one start to the next.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The size at which a segment is full, on a disk with ample room. Disk is given back a segment at a time.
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
    disk: Reserve,
    marker: FreshnessMarker,
    options: Options,
    /// From the last review of the space.
    limits: Limits,
    head: Head,
    /// Whether the head has no frame yet, so that the next one must start with the catalog.
    head_is_new: bool,
    /// Where the head's first catalog ends.
    head_start: Position,
    /// The earlier segments that are kept, oldest first.
    closed: VecDeque<Closed>,
    preallocated: Arc<Mutex<Preallocated>>,
    /// The preallocated, if it was taken for a frame that the disk had no room for.
    next: Option<Writer>,
    /// Maintenance hold a clone of one of these until they have run: the first if they delete files, or else the second.
    deleting_maintenance: Arc<()>,
    other_maintenance: Arc<()>,
    recycled_segments: RecycledFiles,
    recycled_checkpoints: RecycledFiles,
    /// Checkpoints for the next maintenance to delete.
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
    pub(crate) end: FrameBoundary,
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

    pub(crate) fn marker_record(&self) -> MarkerRecord {
        MarkerRecord { run: self.catalog.run, end: self.end.position }
    }
}

impl Log {
    pub(crate) fn new(
        disk: Reserve,
        lock: Lock,
        marker: FreshnessMarker,
        options: Options,
        head: Head,
        closed: VecDeque<Closed>,
        preallocated: Preallocated,
    ) -> Log {
        Log {
            disk,
            marker,
            options,
            limits: Limits::usual(options),
            head_start: head.end.position,
            head,
            head_is_new: false,
            closed,
            recycled_segments: preallocated.recycled.clone(),
            preallocated: Arc::new(Mutex::new(preallocated)),
            next: None,
            deleting_maintenance: Arc::default(),
            other_maintenance: Arc::default(),
            recycled_checkpoints: RecycledFiles::default(),
            garbage: Vec::new(),
            poisoned: false,
            _lock: lock,
        }
    }

    /// Appends the batches, flushes once, and updates the freshness marker. After a crash, either all of them are there or none.
    /// If they are all empty, it writes nothing, unless a frame is all that it takes to free a segment.
    ///
    /// After an error that [is a full disk](Error::is_disk_full), write the same batches again. After any other, all
    /// later writes fail too: a second flush could succeed without saving anything.
    pub fn write<'a>(&mut self, batches: impl IntoIterator<Item = &'a Batch>) -> Result<()> {
        if self.poisoned {
            return Err(Error::Poisoned);
        }
        let mut batches = batches.into_iter().filter(|batch| !batch.is_empty()).peekable();
        let is_empty = batches.peek().is_none();
        if is_empty && !self.wants_frame() {
            return Ok(());
        }
        self.head.frame.start();
        if self.head_is_new || is_empty {
            self.head.frame.add(self.head.catalog.to_batch().bytes());
        }
        if self.head_is_new {
            self.head_start = self.head.end.position + self.head.frame.entries().len() as u64;
        }
        batches.for_each(|batch| self.head.frame.add(batch.bytes()));

        self.poisoned = true;
        let next = self.next_segment()?;
        match self.head.append_frame(next.is_some()) {
            Ok(garbage) => self.garbage.extend(garbage),
            Err(error) => {
                // The next attempt writes over whatever part of the frame is there.
                self.poisoned = error.kind() != io::ErrorKind::StorageFull;
                self.next = next;
                return Err(error.into());
            }
        }
        self.flush_frame(next)?;
        self.poisoned = false;
        Ok(())
    }

    /// Takes the work that has come up, if any. Call it after every write and every review: it is cheap.
    pub fn maintenance(&mut self) -> Option<Maintenance> {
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
        // Anything but garbage is found again later, so it is not handed out while other maintenance are waiting.
        if garbage.is_empty()
            && [&self.deleting_maintenance, &self.other_maintenance].iter().any(|it| Arc::strong_count(it) > 1)
        {
            return None;
        }
        let Limits { segment_bytes, is_trimming, max_recycled_checkpoint, .. } = self.limits;
        // A segment never shrinks, so one that grew well past its size would waste disk, and time at a start, for ever.
        let largest = if is_trimming { [0, 0] } else { [segment_bytes + segment_bytes / 2, max_recycled_checkpoint] };
        let recycled = [(self.recycled_segments.clone(), largest[0]), (self.recycled_checkpoints.clone(), largest[1])];
        let preallocate = self.next.is_none()
            && self.head.segment.size >= segment_bytes / 2
            && self.preallocated.try_lock().is_some_and(|preallocated| preallocated.ready.is_none());
        let new_reserve = self.limits.new_reserve.take();
        let is_deleting = !garbage.is_empty() || recycled.iter().any(|(files, largest)| files.has_any_over(*largest));
        (preallocate || new_reserve.is_some() || is_deleting).then(|| Maintenance {
            disk: self.disk.clone(),
            preallocated: self.preallocated.clone(),
            recycled,
            preallocate,
            new_reserve,
            garbage,
            _waiting: if is_deleting { &self.deleting_maintenance } else { &self.other_maintenance }.clone(),
        })
    }

    /// Measures the disk, sets the log's own limits, and says what the host should do. Call it often while writes
    /// come, and now and then when they do not. It returns `None` if the disk cannot be measured at this moment.
    ///
    /// `size_of` gives the state of each group that the host runs. If `is_idle`, few writes have come for a while, so
    /// that space is worth more than speed.
    pub fn review_space(
        &mut self,
        size_of: impl Fn(Group) -> Option<StateSize>,
        is_idle: bool,
    ) -> Result<Option<Space>> {
        let run = self.head.catalog.run;
        let written = |group, id| self.disk.open(&Checkpoint { run, id, size: 0 }.name(group).to_string())?.size();
        let groups = self.head.catalog.groups.iter().map(|(&group, stored)| {
            let (size, checkpoint) = (size_of(group), stored.checkpoint.map_or(0, |checkpoint| checkpoint.size));
            GroupUse {
                group,
                size: size.unwrap_or(StateSize { data: checkpoint, ..StateSize::default() }),
                checkpoint,
                first_record: stored.first_record,
                written: stored.unfinished().map(|id| written(group, id).unwrap_or(0)),
                may_begin: size.is_some_and(|size| !size.is_receiving),
            }
        });
        let groups: Vec<_> = groups.collect();
        // Before measuring, so that files which are deleted in between are not missed by both.
        let can_delete = self.can_delete();
        let Some(measured) = self.disk.measure()? else { return Ok(None) };
        let review = Review::new(&groups, measured, self.options, is_idle);
        let space;
        let paced = self.due_within(review.log_budget(|bytes| self.usual_budget(bytes)));
        (space, self.limits) = review.decide(paced, can_delete);
        if self.limits.is_trimming && !self.poisoned {
            self.head.segment.trim()?;
            self.preallocated
                .try_lock()
                .map_or(Ok(()), |preallocated| preallocated.ready.iter().try_for_each(Writer::trim))?;
        }
        Ok(Some(space))
    }

    /// Whether a write has needed the reserve since the last review, so that another is due.
    pub fn has_used_reserve(&self) -> bool {
        self.disk.was_used()
    }

    /// The directory with its reserve, for the host's own small files.
    pub fn reserve(&self) -> Reserve {
        self.disk.clone()
    }

    /// The groups that should begin a checkpoint now whatever the space, most urgent first.
    /// A group is named until it has begun one.
    ///
    /// If they do, the log stays near the larger of [`Options::min_log_bytes`] and twice the checkpoints, and
    /// the work comes evenly. A group with no record since its checkpoint is never named.
    pub fn checkpoints_due(&self) -> Vec<Group> {
        self.due_within(self.usual_budget(self.checkpoint_bytes()))
    }

    fn usual_budget(&self, checkpoint_bytes: u64) -> u64 {
        (LOG_PER_CHECKPOINT * checkpoint_bytes).max(self.options.min_log_bytes)
    }

    fn due_within(&self, budget: u64) -> Vec<Group> {
        let end = self.head.end.position;
        let max_closed = budget / self.limits.segment_bytes.max(1) + MAX_SMALL_SEGMENTS;
        let budget = match self.closed.iter().nth_back(max_closed as usize) {
            Some(one_too_many) => budget.min(end - one_too_many.end),
            None => budget,
        };
        pace::due(self.head.catalog.groups.iter().map(|(&group, stored)| (stored.pin(), group)), end, budget)
    }

    /// A handle with which another thread can write checkpoints.
    pub fn checkpoints(&self) -> Checkpoints {
        Checkpoints {
            disk: Arc::new(self.disk.clone()),
            run: self.head.catalog.run,
            recycled: self.recycled_checkpoints.clone(),
        }
    }

    /// How much of the log a restart would have to replay.
    pub fn log_bytes(&self) -> u64 {
        self.head.catalog.first_record().map_or(0, |first| self.head.end.position - first)
    }

    /// The total size of the checkpoints in effect.
    pub fn checkpoint_bytes(&self) -> u64 {
        self.head.catalog.checkpoints().map(|(_, checkpoint)| checkpoint.size).sum()
    }

    /// Whether maintenance and a frame or two would free some files.
    fn can_delete(&self) -> bool {
        let needed = self.head.catalog.first_record().unwrap_or(Position::MAX);
        !self.garbage.is_empty()
            || Arc::strong_count(&self.deleting_maintenance) > 1
            || self.closed.front().is_some_and(|oldest| oldest.end <= needed)
            || (self.is_head_full() && needed == Position::MAX)
            || [&self.recycled_segments, &self.recycled_checkpoints].iter().any(|files| files.has_any_over(0))
    }

    fn is_head_full(&self) -> bool {
        !self.head_is_new && self.head.end.position - self.head_start >= self.limits.segment_bytes
    }

    /// A segment can be deleted only after a frame has sealed it, and another has begun the next.
    fn wants_frame(&self) -> bool {
        let has_next = || {
            self.next.is_some() || self.preallocated.try_lock().is_some_and(|preallocated| preallocated.ready.is_some())
        };
        self.limits.is_trimming && (self.head_is_new || (self.is_head_full() && has_next()))
    }

    fn flush_frame(&mut self, next: Option<Writer>) -> io::Result<()> {
        self.head.segment.file.sync()?;
        self.marker.update(self.head.marker_record())?;
        self.head_is_new = next.is_some();
        if let Some(next) = next {
            let full = std::mem::replace(&mut self.head.segment, next);
            self.closed.push_back(Closed { number: full.number, end: self.head.end.position });
        }
        Ok(())
    }

    /// The segment to move to, if the frame at hand fills the head and there is one.
    fn next_segment(&mut self) -> io::Result<Option<Writer>> {
        let size = self.head.segment.size + self.head.frame.entries().len() as u64;
        // Nothing is deleted while the head is new, so it must not always be.
        let must_wait = self.head_is_new && self.limits.is_trimming;
        if self.next.is_some() || size < self.limits.segment_bytes || must_wait {
            Ok(self.next.take())
        } else if self.head.segment.size / MAX_OVERSIZE < self.limits.segment_bytes {
            Ok(self.preallocated.try_lock().and_then(|mut preallocated| preallocated.ready.take()))
        } else {
            let mut preallocated = self.preallocated.lock();
            preallocated.prepare(&self.disk)?;
            Ok(preallocated.ready.take())
        }
    }
}
