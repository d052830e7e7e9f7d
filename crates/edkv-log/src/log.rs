//! The running log: group commit, with one frame and one flush for each write, and the bookkeeping that bounds the
//! log's size.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::aligned::AlignedBuffer;
use crate::batch::Entry;
use crate::catalog::Catalog;
use crate::checkpoint::{Checkpoint, Files};
use crate::confirmed::ConfirmedEnd;
use crate::disk::{Disk, Lock};
use crate::displaced::Displaced;
use crate::increments::Plan;
use crate::maintenance::Preallocated;
use crate::marker::MarkerRecord;
use crate::name::Name;
use crate::options::{LOG_PER_CHECKPOINT, Options};
use crate::owner::OwnerFile;
use crate::recycled::RecycledFiles;
use crate::segment::{FrameBoundary, Writer};
use crate::space::{GroupUse, Limits, Review};
use crate::{
    Base, Batch, Checkpoints, Error, FreshnessMarker, Group, Maintenance, Position, Reserve, Result, Space, Standing,
    StateSize, pace,
};

/// If maintenance is late, a segment grows to this many times its target size before a write blocks to create the next
/// segment.
const MAX_OVERSIZE: u64 = 4;

/// Every start adds a segment, however little the run writes. This many segments are allowed beyond the log's budget
/// before checkpoints become due.
const MAX_SMALL_SEGMENTS: u64 = 32;

/// A new segment is filled with zeros if half of the one before took this many flushes. With fewer, writing the file twice
/// would cost more than its flushes save.
const FRAMES_WORTH_FILLING: u64 = 64;

/// The writer of a data directory, returned by [`open`](crate::open()). Holds the directory's lock.
pub struct Log {
    disk: Reserve,
    marker: FreshnessMarker,
    displaced: Displaced,
    confirmed: ConfirmedEnd,
    options: Options,
    /// Set by the last space review.
    limits: Limits,
    head: Head,
    /// Whether the head segment has no frame yet, so that the next frame must start with the catalog.
    head_is_new: bool,
    /// The position at which the head segment's first catalog ends.
    head_start: Position,
    /// The earlier segments that are still kept, oldest first.
    closed: VecDeque<Closed>,
    preallocated: Arc<Mutex<Preallocated>>,
    /// The preallocated segment, if it was taken for a frame whose write then failed on a full disk.
    next: Option<Writer>,
    /// Each pending `Maintenance` holds a clone of one of these two: the first if it deletes files, and otherwise the
    /// second.
    deleting_maintenance: Arc<()>,
    other_maintenance: Arc<()>,
    recycled_segments: RecycledFiles,
    /// The first segment whose sectors are known to verify. An earlier run's may be damaged, or of an earlier format.
    first_recyclable: u64,
    recycled_checkpoints: RecycledFiles,
    /// Shared with [`Checkpoints::created`].
    created_checkpoints: Arc<Mutex<BTreeMap<Group, u64>>>,
    /// Obsolete checkpoint files, for the next maintenance to delete.
    garbage: Vec<Name>,
    poisoned: bool,
    standing: Standing,
    /// Whether the head segment's end mark has changed since the last flush.
    has_unflushed_mark: bool,
    _lock: Lock,
}

/// A segment that takes no more frames.
pub(crate) struct Closed {
    pub(crate) number: u64,
    pub(crate) end: Position,
}

/// The end of the log: the segment being written, and the catalog as of the last frame.
pub(crate) struct Head {
    pub(crate) segment: Writer,
    pub(crate) end: FrameBoundary,
    pub(crate) catalog: Catalog,
    /// Where frames are assembled.
    buffer: AlignedBuffer,
    /// Whether anything but records has been written since obsolete segments were last looked for.
    may_free_segments: bool,
}

impl Head {
    pub(crate) fn new(segment: Writer, end: FrameBoundary, catalog: Catalog) -> Head {
        Head { segment, end, catalog, buffer: AlignedBuffer::lasting(), may_free_segments: true }
    }

    /// Writes a frame without flushing, and returns the checkpoint files that the frame makes obsolete.
    pub(crate) fn append_frame(&mut self, batches: &[&Batch], sealed: bool) -> io::Result<Vec<Name>> {
        let (mut start, mut obsolete) = (self.end.position, Vec::new());
        let pieces = Vec::from_iter(batches.iter().flat_map(|batch| batch.pieces()));
        self.end = self.segment.append(&pieces, &mut self.buffer, self.end, sealed)?;
        for batch in batches {
            for (at, entry) in batch.outlines(start) {
                self.may_free_segments |= !matches!(entry, Entry::Record { .. });
                self.catalog.apply(at, entry, &mut obsolete);
            }
            start += batch.len() as u64;
        }
        Ok(obsolete)
    }

    pub(crate) fn marker_record(&self) -> MarkerRecord {
        MarkerRecord { run: self.catalog.run, end: self.end.position }
    }
}

impl Log {
    pub(crate) fn new(
        disk: Reserve,
        (lock, owner_file): (Lock, OwnerFile),
        (marker, displaced, confirmed): (FreshnessMarker, Displaced, ConfirmedEnd),
        options: Options,
        head: Head,
        closed: VecDeque<Closed>,
        preallocated: Preallocated,
    ) -> Log {
        Log {
            standing: Standing::new(disk.clone(), owner_file),
            has_unflushed_mark: false,
            first_recyclable: disk.sector_bytes().map_or(0, |_| head.segment.number),
            disk,
            marker,
            displaced,
            confirmed,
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
            created_checkpoints: Arc::default(),
            garbage: Vec::new(),
            poisoned: false,
            _lock: lock,
        }
    }

    /// Appends the batches, flushes them together, and records the new end. The write is atomic: after a crash, either
    /// all the batches are in the log or none is. If all the batches are empty, nothing is written, unless a frame is
    /// needed to free a segment.
    ///
    /// After a [full-disk error](Error::is_disk_full), write the same batches again. After any other error, all later
    /// writes fail too, because a repeated flush could succeed without saving anything.
    pub fn write<'a>(&mut self, batches: impl IntoIterator<Item = &'a Batch>) -> Result<()> {
        if self.poisoned {
            return Err(Error::Poisoned);
        }
        let mut batches = batches.into_iter().filter(|batch| !batch.is_empty()).peekable();
        let is_empty = batches.peek().is_none();
        if is_empty && !self.wants_frame() {
            return Ok(());
        }
        let catalog = (self.head_is_new || is_empty).then(|| self.head.catalog.to_batch());
        let length_of = |batches: &[&Batch]| batches.iter().map(|batch| batch.len() as u64).sum::<u64>();
        let mut entries = Vec::from_iter(&catalog);
        if self.head_is_new {
            self.head_start = self.head.end.position + length_of(&entries);
        }
        let batches = batches.inspect(|batch| self.displaced.note_written(batch));
        let mut has_data = false;
        for batch in batches {
            has_data = has_data || batch.has_data();
            entries.push(batch);
        }

        self.poisoned = true;
        let next = self.next_segment(length_of(&entries))?;
        match self.head.append_frame(&entries, next.is_some()) {
            Ok(garbage) => self.garbage.extend(garbage),
            Err(error) => {
                // The next attempt overwrites the partial frame.
                self.poisoned = error.kind() != io::ErrorKind::StorageFull;
                self.next = next;
                return if mutant::on("confirm-what-found-no-room") && !self.poisoned {
                    Ok(())
                } else {
                    Err(error.into())
                };
            }
        }
        self.flush_frame(next, !has_data && mutant::on("marker-ignores-votes"))?;
        if has_data {
            self.confirmed.flush(self.head.marker_record())?;
        }
        self.standing.confirm(self.head.end.position, has_data)?;
        self.poisoned = false;
        Ok(())
    }

    /// Makes the segment's end mark durable, as the next write would. Call this when no write has come for a while.
    /// Until then, a power cut leaves only the file `confirmed` to show that the last frame was flushed.
    pub fn rest(&mut self) -> Result<()> {
        if !self.poisoned && std::mem::take(&mut self.has_unflushed_mark) {
            self.head.segment.file.sync().inspect_err(|_| self.poisoned = true)?;
        }
        Ok(())
    }

    /// Returns the maintenance that is due, if any. This is cheap: call it after every write and every space review.
    pub fn maintenance(&mut self) -> Option<Maintenance> {
        if self.poisoned {
            return None;
        }
        let mut garbage = std::mem::take(&mut self.garbage);
        // Until the head segment has its own catalog, recovery needs the catalog in the previous segment.
        if !self.head_is_new && std::mem::take(&mut self.head.may_free_segments) {
            let needed = self.head.catalog.first_record().unwrap_or(Position::MAX);
            let count = self.closed.partition_point(|segment| segment.end <= needed);
            garbage.extend(self.closed.drain(..count).map(|segment| Name::Segment(segment.number)));
        }
        // Obsolete files are reported only once. Any other work is found again later, so skip it while maintenance is
        // pending.
        if garbage.is_empty()
            && [&self.deleting_maintenance, &self.other_maintenance].iter().any(|it| Arc::strong_count(it) > 1)
        {
            return None;
        }
        let Limits { segment_bytes, is_trimming, max_recycled_checkpoint, log_budget, .. } = self.limits;
        // A recycled segment never shrinks, so an oversized one would waste disk space and start-up time indefinitely.
        let largest = if is_trimming { [0, 0] } else { [segment_bytes + segment_bytes / 2, max_recycled_checkpoint] };
        let recycled = [(self.recycled_segments.clone(), largest[0]), (self.recycled_checkpoints.clone(), largest[1])];
        let preallocate = self.next.is_none()
            && self.head.segment.size() >= segment_bytes / 2
            && self.preallocated.try_lock().is_some_and(|preallocated| preallocated.ready.is_none());
        let is_ample = !is_trimming && segment_bytes == self.options.segment_bytes;
        let is_worth_filling = is_ample && self.head.segment.frame_count >= FRAMES_WORTH_FILLING;
        let new_reserve = self.limits.new_reserve.take();
        let is_deleting = !garbage.is_empty() || recycled.iter().any(|(files, largest)| files.has_any_over(*largest));
        (preallocate || new_reserve.is_some() || is_deleting).then(|| Maintenance {
            disk: self.disk.clone(),
            preallocated: self.preallocated.clone(),
            recycled,
            first_recyclable: self.first_recyclable,
            // One large checkpoint frees many segments at once, and the log will need as many again.
            segments_to_come: (log_budget / segment_bytes).saturating_sub(self.closed.len() as u64 + 1) as usize,
            preallocate: preallocate.then_some(if is_worth_filling { segment_bytes } else { 0 }),
            new_reserve,
            garbage,
            _waiting: if is_deleting { &self.deleting_maintenance } else { &self.other_maintenance }.clone(),
        })
    }

    /// Measures the disk, updates the log's limits, and returns what the host should do. Call this often under writes,
    /// and occasionally when idle. Returns `None` if the disk cannot be measured at this moment. If the freshness marker
    /// has been deleted, this also writes the marker again.
    ///
    /// `size_of` gives the state size of each group that the host runs. `is_idle` means that writes have been rare for
    /// a while, so saving space matters more than speed.
    pub fn review_space(
        &mut self,
        size_of: impl Fn(Group) -> Option<StateSize>,
        is_idle: bool,
    ) -> Result<Option<Space>> {
        if !self.poisoned && self.marker.restore_files() {
            self.marker.update(self.head.marker_record(), &self.displaced)?;
        }
        let run = self.head.catalog.run;
        let written = |group, id| self.disk.open(&Checkpoint { run, id, size: 0 }.name(group).to_string())?.size();
        let mut created = BTreeMap::new();
        self.created_checkpoints.lock().retain(|&group, &mut id| {
            let current = self.head.catalog.groups.get(&group).and_then(|stored| stored.latest());
            let is_current = current.is_some_and(|current| (current.run, current.id) == (run, id));
            !is_current && written(group, id).map(|size| created.insert(group, size)).is_ok()
        });
        let groups = self.head.catalog.groups.iter().map(|(&group, stored)| {
            let (size, checkpoint) = (size_of(group), stored.files().map_or(0, Files::size));
            GroupUse {
                group,
                size: size.unwrap_or(StateSize { data: checkpoint, ..StateSize::default() }),
                checkpoint,
                first_record: stored.first_record,
                written: created
                    .get(&group)
                    .copied()
                    .or_else(|| Some(written(group, stored.unfinished()?).unwrap_or(0))),
                may_begin: size.is_some_and(|size| !size.is_receiving && !size.is_lending),
            }
        });
        let groups: Vec<_> = groups.collect();
        // Check before measuring, so that a file deleted between the two steps is counted by at least one of them.
        let can_delete = self.can_delete();
        let Some(measured) = self.disk.measure()? else { return Ok(None) };
        let closed_ends: Vec<_> = self.closed.iter().map(|segment| segment.end).collect();
        let review = Review::new(&groups, &closed_ends, measured, self.options, self.limits, is_idle);
        let log_budget = review.log_budget(|bytes| self.usual_budget(bytes));
        let (mut space, limits) = review.decide(self.due_within(log_budget), can_delete);
        if review.is_ample() {
            let plan = Plan::new(&self.head.catalog, &groups, self.options);
            if plan.log_budget < log_budget {
                space.checkpoints_wanted = review.able_to_begin(self.due_within(plan.log_budget));
            }
            space.bases = plan.bases;
        }
        self.limits = limits;
        self.limits.log_budget = log_budget;
        self.disk.note_review(space.is_full);
        if self.limits.is_trimming && !self.poisoned {
            self.head.segment.trim()?;
            self.preallocated
                .try_lock()
                .map_or(Ok(()), |preallocated| preallocated.ready.iter().try_for_each(Writer::trim))?;
        }
        Ok(Some(space))
    }

    /// Whether a write has used the reserve since the last space review. If so, another review is due.
    pub fn has_used_reserve(&self) -> bool {
        self.disk.was_used()
    }

    /// The directory, backed by the reserve, for the host's own small files.
    pub fn reserve(&self) -> Reserve {
        self.disk.clone()
    }

    /// The groups that should begin a checkpoint now, even with ample space, most urgent first. A group stays in the
    /// list until its checkpoint has begun.
    ///
    /// If the host takes these checkpoints, the log stays near [its budget](Options::min_log_bytes), and the work is
    /// spread evenly. A group with no record since its last checkpoint is never listed.
    pub fn checkpoints_due(&self) -> Vec<Group> {
        self.due_within(self.usual_budget(self.checkpoint_bytes()))
    }

    fn usual_budget(&self, checkpoint_bytes: u64) -> u64 {
        (LOG_PER_CHECKPOINT * checkpoint_bytes).max(self.options.least_budget(self.head.catalog.groups.len()))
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

    /// Returns a handle with which another thread can write checkpoints.
    pub fn checkpoints(&self) -> Checkpoints {
        Checkpoints {
            disk: Arc::new(self.disk.clone()),
            run: self.head.catalog.run,
            recycled: self.recycled_checkpoints.clone(),
            created: self.created_checkpoints.clone(),
            buffer: Arc::new(AlignedBuffer::lasting().into()),
        }
    }

    /// The base of `group`'s checkpoint. [`Space::bases`] says when an increment is better than a new base.
    pub fn base(&self, group: Group) -> Option<Base> {
        self.head.catalog.groups.get(&group)?.base.map(Base)
    }

    /// Returns a handle with which other threads can judge and close the log.
    pub fn standing(&self) -> Standing {
        self.standing.clone()
    }

    /// How much of the log a restart would have to replay.
    pub fn log_bytes(&self) -> u64 {
        self.head.catalog.first_record().map_or(0, |first| self.head.end.position - first)
    }

    /// The total size of the current checkpoints.
    pub fn checkpoint_bytes(&self) -> u64 {
        self.head.catalog.checkpoints().map(|(_, files)| files.size()).sum()
    }

    /// Whether maintenance and one or two more frames would free some files, with no further checkpoint.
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

    /// Whether to write a frame even with no entries. A segment can be deleted only after one frame has sealed it and
    /// another has begun the next segment.
    fn wants_frame(&self) -> bool {
        let has_next = || {
            self.next.is_some() || self.preallocated.try_lock().is_some_and(|preallocated| preallocated.ready.is_some())
        };
        self.limits.is_trimming && (self.head_is_new || (self.is_head_full() && has_next()))
    }

    fn flush_frame(&mut self, next: Option<Writer>, skips_marker: bool) -> io::Result<()> {
        if mutant::on("mark-the-end-before-the-flush") {
            self.head.segment.mark_end(self.head.end.position)?;
        }
        self.head.segment.file.sync()?;
        if !skips_marker {
            self.marker.update(self.head.marker_record(), &self.displaced)?;
        }
        self.head_is_new = next.is_some();
        if let Some(next) = next {
            let full = std::mem::replace(&mut self.head.segment, next);
            self.closed.push_back(Closed { number: full.number, end: self.head.end.position });
        }
        self.has_unflushed_mark = true;
        self.head.segment.mark_end(self.head.end.position)
    }

    /// Returns the next segment, if a frame of `length` fills the head segment and a next segment is available.
    fn next_segment(&mut self, length: u64) -> io::Result<Option<Writer>> {
        let size = self.head.segment.size() + length;
        // Nothing is deleted while the head segment is new, so when space is short, do not switch segments on every
        // frame.
        let must_wait = self.head_is_new && self.limits.is_trimming;
        if self.next.is_some() || size < self.limits.segment_bytes || must_wait {
            Ok(self.next.take())
        } else if self.head.segment.size() / MAX_OVERSIZE < self.limits.segment_bytes {
            Ok(self.preallocated.try_lock().and_then(|mut preallocated| preallocated.ready.take()))
        } else {
            let mut preallocated = self.preallocated.lock();
            preallocated.prepare(&self.disk, 0)?;
            Ok(preallocated.ready.take())
        }
    }
}
