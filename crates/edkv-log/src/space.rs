//! Disk space policy: what to checkpoint, how much to reserve, and when to refuse or delay writes.
//!
//! Freeing space needs space, because a new checkpoint is written before the files that it replaces are deleted. Every
//! decision here follows from four figures:
//!
//! - *needed*: the most extra space that checkpointing every group, one at a time and in any order, would take.
//! - *spare*: the free space plus the reserve, minus *needed*. Every write reduces this figure.
//! - *headroom*: what *spare* would be after those checkpoints. Only a change in the size of the data, or another
//!   program's use of the disk, changes this figure.
//! - *garbage*: *headroom* minus *spare*, which is the space that those checkpoints would free.
//!
//! | Condition | Response |
//! |---|---|
//! | Headroom is less than a snapshot of the largest group, plus a margin | The host refuses writes that add data |
//! | The checkpoints that would free the log do not fit | The host refuses writes that log more than they free |
//! | The log passes a third of the headroom | Checkpoints at an even pace, sooner than usual |
//! | Garbage passes half of the headroom | No file is kept for recycling |
//! | Garbage passes two thirds of the headroom | Every group is checkpointed |
//! | Garbage passes three quarters of the headroom, and under half of the margin is spare | The host delays all writes until space is freed |
//! | The files near their *ceiling* | The host slows the log to the pace of the checkpoints |
//! | The files pass their ceiling, however much space is free | No file is kept for recycling, and the host delays all writes until space is freed |
//!
//! There is no I/O here. All sizes scale with [`Options::segment_bytes`], so that a simulator can use small ones.

use std::collections::{BTreeMap, BTreeSet};

use crate::options::LOG_PER_CHECKPOINT;
use crate::reserve::Measurement;
use crate::{Base, Group, Options, Position};

/// The current size of a group's state, as a checkpoint would store it. The host supplies this, and must not
/// underestimate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StateSize {
    /// The size of the committed data.
    pub data: u64,
    /// How much `data` will grow as the replica catches up with its leader.
    pub to_come: u64,
    /// The extra bytes that a checkpoint would hold for uncommitted writes.
    pub uncommitted: u64,
    /// Whether the group is receiving a snapshot into its records, and so cannot take a checkpoint.
    pub is_receiving: bool,
    /// The size of that snapshot, if it is at most half of the data that it will replace, and so frees what it logs.
    pub smaller_snapshot: Option<u64>,
    /// Whether the group's state rests on another group's files, so that it should take a checkpoint soon.
    pub is_borrowing: bool,
    /// Whether another group's state rests on this group's files, so that it cannot take a checkpoint.
    pub is_lending: bool,
    /// The id of the base to which the group could add an increment, and about that increment's size.
    pub increment: Option<(u64, u64)>,
}

/// What [`Log::review_space`](crate::Log::review_space) found, and what the host should do.
#[derive(Clone, Debug, Default)]
pub struct Space {
    /// The file system's size.
    pub total_bytes: u64,
    /// The size of the file system, even under a quota. A refusal that soon passes looks like a quota too.
    pub file_system_bytes: u64,
    /// The file system's free space.
    pub free_bytes: u64,
    /// The space that other programs, a quota and the margin leave to the directory's files.
    pub usable_bytes: u64,
    /// The size of the segments and checkpoints.
    pub used_bytes: u64,
    /// The part of the reserve that segments and checkpoints may use.
    pub reserved_bytes: u64,
    /// How much the data may still grow.
    pub growth_bytes: u64,
    /// Whether the data may not grow, or only by what is [to come](StateSize::to_come). The host should then accept
    /// only writes that delete.
    pub is_full: bool,
    /// Whether the checkpoints that would free the log do not fit until data are deleted. The host should then accept
    /// only writes that free as much as they log.
    pub is_stuck: bool,
    /// The most bytes that can pass through the log at once, such as a snapshot's, and leave room for every checkpoint.
    pub passing_bytes: u64,
    /// The most bytes that can be written before any file is freed.
    pub left_bytes: u64,
    /// The host should delay all writes while its unflushed writes add up to this many bytes.
    pub credit_bytes: u64,
    /// The host should log a byte only for so many bytes of [checkpoint work](Space::work_of_a_checkpoint). The files then
    /// never reach their ceiling, at which all writes would wait. Zero while the files are far below that.
    pub work_per_byte: f64,
    /// What a checkpoint counts for, in addition to its bytes.
    pub work_of_a_checkpoint: u64,
    /// The most bytes that other hosts should have in flight to this host, since they learn late that the disk is full.
    pub in_flight_bytes: u64,
    /// The groups that should begin a checkpoint now, in this order.
    pub checkpoints_due: Vec<Group>,
    /// The groups whose checkpoints would keep a restart short, in order. The host should take them in its spare time.
    pub checkpoints_wanted: Vec<Group>,
    /// The groups whose next checkpoint should be an increment, each with its base.
    pub bases: BTreeMap<Group, Base>,
    /// The groups that are due, but are receiving a snapshot. Each should take a checkpoint before it accepts another.
    pub checkpoints_postponed: Vec<Group>,
    /// The groups that should abandon the snapshot that they are receiving.
    pub snapshots_to_abandon: Vec<Group>,
}

/// The limits that the log applies to itself until the next review.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Limits {
    /// The size at which a segment is full.
    pub(crate) segment_bytes: u64,
    /// Whether space is short: delete old files instead of recycling them, and seal a full segment without waiting for
    /// a write.
    pub(crate) is_trimming: bool,
    /// A larger obsolete checkpoint is deleted instead of recycled.
    pub(crate) max_recycled_checkpoint: u64,
    /// The new size of the reserve, if the size should change.
    pub(crate) new_reserve: Option<u64>,
    /// The size near which the log stays.
    pub(crate) log_budget: u64,
    /// See [`Review::ceiling`].
    ceiling: u64,
}

impl Limits {
    pub(crate) fn usual(options: Options) -> Limits {
        let segment_bytes = options.segment_bytes;
        Limits {
            segment_bytes,
            is_trimming: false,
            max_recycled_checkpoint: u64::MAX,
            new_reserve: None,
            log_budget: 0,
            ceiling: u64::MAX,
        }
    }
}

/// One group's use of the disk.
#[derive(Clone, Copy, Debug)]
pub(crate) struct GroupUse {
    pub(crate) group: Group,
    pub(crate) size: StateSize,
    /// The size of the current base and increment.
    pub(crate) checkpoint: u64,
    /// The position of the first record after that checkpoint.
    pub(crate) first_record: Option<Position>,
    /// How much of the next checkpoint has been written, if one has begun.
    pub(crate) written: Option<u64>,
    /// Whether the group is able to begin a checkpoint.
    pub(crate) may_begin: bool,
}

impl GroupUse {
    fn next_checkpoint(&self) -> u64 {
        self.size.data + self.size.uncommitted
    }

    fn is_urgent(&self) -> bool {
        self.size.is_borrowing && self.written.is_none()
    }

    /// How much smaller a new checkpoint would be than the current one. An eighth is added to the estimate, so that an
    /// underestimate cannot cause endless checkpoints.
    fn shrinkage(&self) -> u64 {
        self.checkpoint.saturating_sub(self.next_checkpoint() + self.next_checkpoint() / 8)
    }
}

fn needed<'a>(groups: impl Iterator<Item = &'a GroupUse> + Clone) -> u64 {
    let growth: u64 = groups.clone().map(|it| it.size.data.saturating_sub(it.checkpoint)).sum();
    growth + groups.map(|it| it.size.data.min(it.checkpoint)).max().unwrap_or(0)
}

/// The size that the files stay below while checkpoints keep up: the checkpoints, the log's budget, the files that are
/// being written or recycled, and some slack.
///
/// Deletes lower that figure before they free any file, and must not delay writers. So the ceiling falls from its
/// `previous` value only as the `used` space does.
fn ceiling(groups: &[GroupUse], options: Options, used: u64, previous: u64) -> u64 {
    let sizes = groups.iter().map(|it| it.size.data);
    let (data, largest) = (sizes.clone().sum::<u64>(), sizes.max().unwrap_or(0));
    // An increment adds to a checkpoint. So do uncommitted writes, but a disk that lags must not raise its own ceiling.
    let checkpoints: u64 = groups.iter().map(|it| it.checkpoint.clamp(it.size.data, it.size.data * 3 / 2)).sum();
    let slack = data / 2 + 7 * largest + 5 * options.segment_bytes;
    let usual = checkpoints + LOG_PER_CHECKPOINT * data + options.least_budget(groups.len()) + slack;
    usual.max(previous.min(used + used / 8 + 2 * options.segment_bytes))
}

/// The figures of one space review. The module comment defines `headroom`, `spare` and `garbage`.
pub(crate) struct Review<'a> {
    /// In the order of their numbers.
    groups: &'a [GroupUse],
    /// Where each segment that takes no more frames ends, in order.
    closed_ends: &'a [Position],
    measured: Measurement,
    segment: u64,
    is_idle: bool,
    /// The total size of all groups' data. `largest` is the size of the largest group's.
    data: u64,
    largest: u64,
    /// The free space, plus the reserve, plus the space that unfinished checkpoints have used.
    room: u64,
    /// Space for the writes that are already in flight when the host is told to refuse writes.
    margin: u64,
    headroom: u64,
    spare: u64,
    garbage: u64,
    /// The most that the files should take. They pass this only if checkpoints lag behind the writers.
    ceiling: u64,
}

impl<'a> Review<'a> {
    pub(crate) fn new(
        groups: &'a [GroupUse],
        closed_ends: &'a [Position],
        measured: Measurement,
        options: Options,
        previous: Limits,
        is_idle: bool,
    ) -> Self {
        let data = groups.iter().map(|it| it.size.data).sum();
        let largest = groups.iter().map(|it| it.size.data).max().unwrap_or(0);
        let available = measured.capacity.free + measured.reserved;
        let (room, needed) =
            (available + groups.iter().filter_map(|it| it.written).sum::<u64>(), needed(groups.iter()));
        let ours = available + measured.used;
        Review {
            groups,
            closed_ends,
            measured,
            segment: options.segment_bytes,
            is_idle,
            data,
            largest,
            room,
            margin: (measured.capacity.total / 8).min(16 * options.segment_bytes),
            headroom: ours.saturating_sub(data + largest),
            spare: room.saturating_sub(needed),
            garbage: (ours + needed).saturating_sub(room + data + largest),
            ceiling: ceiling(groups, options, measured.used, previous.ceiling),
        }
    }

    /// The log's size budget. `usual` gives the budget that the options allow for a total checkpoint size.
    pub(crate) fn log_budget(&self, usual: impl FnOnce(u64) -> u64) -> u64 {
        let checkpoints = self.groups.iter().map(|it| it.checkpoint.min(it.size.data)).sum();
        usual(checkpoints).min((self.headroom / 3).max(self.least_garbage()))
    }

    /// `paced` lists the groups that are due by the log's budget. `can_delete` means that some files can be deleted
    /// with no further checkpoint.
    pub(crate) fn decide(&self, paced: Vec<Group>, can_delete: bool) -> (Space, Limits) {
        let (is_stuck, limits, paced) = (self.is_stuck(), self.limits(), BTreeSet::from_iter(paced));
        let is_deleting = can_delete && limits.is_trimming;
        let postponed = self.groups.iter().filter(|it| it.size.is_receiving && !is_stuck && paced.contains(&it.group));
        let checkpoints_postponed = postponed.map(|it| it.group).collect();
        let checkpoints_due = self.checkpoints_due(&paced, is_stuck);
        let is_freeing =
            is_deleting || !checkpoints_due.is_empty() || self.groups.iter().any(|it| it.written.is_some());
        let low_water = (self.headroom / 4).min(self.margin / 2);
        let credit_bytes = match self.spare.saturating_sub(low_water) {
            0 if is_freeing => 0,
            _ if is_freeing && self.is_overgrown() => 0,
            // A quarter, because each new byte is stored in both the log and the next checkpoint, and a review may lag
            // by one flush.
            spare => (spare / 4).min(self.most_credit()).min(self.room_below_ceiling()).max(self.least_garbage()),
        };
        let is_stuck = is_stuck && !is_deleting;
        let (growth_bytes, usable) = if is_stuck { (0, self.room) } else { (self.growth(), self.headroom) };
        let space = Space {
            total_bytes: self.measured.capacity.total,
            file_system_bytes: self.measured.file_system,
            free_bytes: self.measured.capacity.free,
            usable_bytes: self.ours().saturating_sub(self.margin),
            used_bytes: self.measured.used,
            reserved_bytes: self.measured.reserved,
            growth_bytes,
            is_full: growth_bytes == 0 || self.is_full_once_caught_up(),
            is_stuck,
            passing_bytes: if is_stuck { 0 } else { self.headroom - low_water },
            left_bytes: self.room,
            credit_bytes,
            work_per_byte: self.work_per_byte(&paced),
            work_of_a_checkpoint: self.least_garbage(),
            in_flight_bytes: (self.growth() + self.margin / 2).min(usable) / 4,
            checkpoints_due,
            checkpoints_wanted: Vec::new(),
            bases: BTreeMap::new(),
            checkpoints_postponed,
            snapshots_to_abandon: self.snapshots_to_abandon(low_water),
        };
        (space, limits)
    }

    /// Whether there is room for increments, and no checkpoint is needed for the space that it frees. Every other rule
    /// here assumes that a checkpoint replaces all of its group's files.
    pub(crate) fn is_ample(&self) -> bool {
        let shrinkage: u64 = self.groups.iter().map(GroupUse::shrinkage).sum();
        self.spare > self.data + self.margin && shrinkage <= self.tolerance() && !self.is_trimming()
    }

    /// Those of `groups` that can begin a checkpoint.
    pub(crate) fn able_to_begin(&self, mut groups: Vec<Group>) -> Vec<Group> {
        let find = |group: &Group| self.groups.binary_search_by_key(group, |it| it.group).map(|at| &self.groups[at]);
        groups.retain(|group| find(group).is_ok_and(|it| it.may_begin && it.written.is_none()));
        groups
    }

    fn is_trimming(&self) -> bool {
        self.has_garbage_over(1, 2) || self.is_idle_and_wasteful() || self.is_overgrown()
    }

    /// The space that the directory's files take or could take.
    fn ours(&self) -> u64 {
        self.measured.capacity.free + self.measured.reserved + self.measured.used
    }

    /// Whether writers should wait for the checkpoints.
    fn is_overgrown(&self) -> bool {
        self.measured.used > self.ceiling && self.can_free_log()
    }

    /// How much may be logged before the files are [overgrown](Self::is_overgrown).
    fn room_below_ceiling(&self) -> u64 {
        if self.can_free_log() { self.ceiling.saturating_sub(self.measured.used) } else { u64::MAX }
    }

    /// No checkpoint frees a segment while the oldest records are of a group that cannot take one.
    fn can_free_log(&self) -> bool {
        let oldest = self.groups.iter().filter(|it| it.first_record.is_some()).min_by_key(|it| it.first_record);
        oldest.is_none_or(|it| it.may_begin)
    }

    /// Spreads the room below the ceiling evenly over the checkpoints that are `paced` or under way.
    fn work_per_byte(&self, paced: &BTreeSet<Group>) -> f64 {
        let room = self.room_below_ceiling();
        if room > self.data / 2 + 3 * self.largest + 2 * self.segment {
            return 0.0;
        }
        let owing = self.groups.iter().filter(|it| it.written.is_some() || paced.contains(&it.group));
        let work: u64 = owing.map(|it| it.next_checkpoint() + self.least_garbage()).sum();
        // The next checkpoint and the next segment take their room before anything is freed.
        work as f64 / room.saturating_sub(self.largest + self.segment).max(self.segment) as f64
    }

    /// Whether no [growth](Self::growth) will be left once every replica has caught up.
    fn is_full_once_caught_up(&self) -> bool {
        let sizes = self.groups.iter().map(|it| it.size.data.saturating_add(it.size.to_come));
        let (data, largest) = (sizes.clone().fold(0, u64::saturating_add), sizes.max().unwrap_or(0));
        self.ours().saturating_sub(data).saturating_sub(largest).saturating_sub(largest) <= self.margin
    }

    /// How much the data may grow, assuming that all groups grow in proportion.
    fn growth(&self) -> u64 {
        let left = self.headroom.saturating_sub(self.largest + self.margin);
        (u128::from(left) * u128::from(self.data + 1)).div_ceil(u128::from(self.data + 1 + 2 * self.largest)) as u64
    }

    /// The cap on unflushed writes. Another program may take all the free space at any moment, and the writes
    /// acknowledged by then should fit in the reserve, with room left for deletes. A node with little data has a
    /// reserve too small for a burst, and accepts that risk.
    fn most_credit(&self) -> u64 {
        (self.measured.reserved / 2).max(2 * self.segment)
    }

    /// Less garbage than this is not worth a checkpoint, however full the disk is.
    fn least_garbage(&self) -> u64 {
        (self.segment / 64).max(1)
    }

    fn has_garbage_over(&self, numerator: u64, denominator: u64) -> bool {
        self.garbage > (self.headroom / denominator * numerator).max(self.least_garbage())
    }

    /// How much larger than the data the files may be before an idle node compacts them. Even an empty group's
    /// checkpoint would take a block. A full disk tolerates less, since another program may need the space.
    fn tolerance(&self) -> u64 {
        let parts = if self.growth() == 0 { 4 } else { 1 };
        self.data / 2 / parts + (self.segment / 4 / parts).max(self.groups.len() as u64 * (self.segment >> 12))
    }

    fn is_idle_and_wasteful(&self) -> bool {
        self.is_idle && self.measured.used > self.data + self.tolerance()
    }

    /// The groups whose new checkpoint would be smaller than the current one, smallest first.
    fn shrunken(&self) -> Vec<&GroupUse> {
        let mut shrunken: Vec<_> = self.groups.iter().filter(|it| it.shrinkage() > 0).collect();
        shrunken.sort_by_key(|it| it.size.data);
        shrunken
    }

    /// Whether there is too little space for the checkpoints that would free the log, until some data are deleted.
    fn is_stuck(&self) -> bool {
        let room = self
            .shrunken()
            .iter()
            .try_fold(self.room, |room, it| (it.size.data <= room).then(|| room + it.checkpoint - it.size.data));
        let others = self.groups.iter().filter(|it| it.shrinkage() == 0 && it.first_record.is_some());
        room.is_none_or(|room| room < needed(others.clone()) && !self.fit_oldest_first(others.collect(), room))
    }

    /// Whether checkpoints of `dirty` fit one after another, given that each may free the oldest segments.
    fn fit_oldest_first(&self, mut dirty: Vec<&GroupUse>, mut room: u64) -> bool {
        dirty.sort_by_key(|it| it.first_record);
        // A shrunken group may hold the log back too, but its checkpoint is already paid for.
        let mut freed_to = dirty.first().and_then(|it| it.first_record).unwrap_or(0);
        dirty.iter().all(|it| {
            let unneeded = self.closed_ends.iter().rfind(|&&end| Some(end) <= it.first_record);
            let freed = unneeded.map_or(0, |end| end.saturating_sub(freed_to));
            freed_to += freed;
            (room + freed).checked_sub(it.size.data).inspect(|left| room = left + it.checkpoint).is_some()
        })
    }

    fn checkpoints_due(&self, paced: &BTreeSet<Group>, is_stuck: bool) -> Vec<Group> {
        let wants_all = self.has_garbage_over(2, 3) || self.is_idle_and_wasteful();
        let mut extra = self.shrunken();
        let shrinkage: u64 = extra.iter().map(|it| it.shrinkage()).sum();
        if !wants_all && !self.has_garbage_over(1, 2) && shrinkage <= self.tolerance() {
            extra.clear();
        }
        let mut dirty: Vec<_> = self.groups.iter().filter(|it| it.first_record.is_some() && !is_stuck).collect();
        dirty.sort_by_key(|it| it.first_record);
        extra.extend(dirty.iter().filter(|it| wants_all && it.shrinkage() == 0));
        extra.retain(|it| it.may_begin && it.written.is_none());

        // Keep the list short, because old files are deleted only after all of it is done. The checkpoints must also
        // fit in the space that write credit leaves.
        let under_way = self.groups.iter().filter(|it| it.written.is_some()).map(|it| it.size.data);
        let (mut total, mut due) = (under_way.sum::<u64>(), Vec::new());
        let paced = dirty.into_iter().filter(|it| it.may_begin && (paced.contains(&it.group) || it.is_urgent()));
        let candidates =
            extra.into_iter().map(|it| (it, self.largest + self.segment)).chain(paced.map(|it| (it, u64::MAX)));
        let mut listed = BTreeSet::new();
        for (it, most) in candidates {
            if total + it.size.data <= (self.room - self.spare / 2).min(most) && listed.insert(it.group) {
                total += it.size.data;
                due.push(it.group);
            }
        }
        due
    }

    /// When space is short, only the snapshot that is furthest along continues. When space is nearly gone, none does.
    /// But one that halves its group may be the only way to free the disk, so the smallest continues while it fits.
    fn snapshots_to_abandon(&self, low_water: u64) -> Vec<Group> {
        let mut receiving: Vec<_> = self.groups.iter().filter(|it| it.size.is_receiving).collect();
        receiving.sort_by_key(|it| std::cmp::Reverse(it.size.data));
        let kept = match self.spare {
            spare if spare <= low_water => 0,
            spare if spare <= 2 * low_water => 1,
            _ => usize::MAX,
        };
        let smallest = receiving.iter().filter_map(|it| Some((it.size.smaller_snapshot?, it.group))).min();
        let freeing = smallest.filter(|&(bytes, _)| bytes <= self.room / 3 * 2).map(|(_, group)| group);
        receiving.iter().skip(kept).map(|it| it.group).filter(|&group| Some(group) != freeing).collect()
    }

    fn limits(&self) -> Limits {
        let mut segment_bytes = self.segment.min((self.headroom / 12).max(self.least_garbage() / 4));
        if self.is_idle_and_wasteful() {
            segment_bytes = segment_bytes.min(self.segment / 16);
        }
        // Besides the space that checkpoints need, reserve space for the deletes that must be logged first.
        let for_deletes = (self.segment / 4 + self.measured.used / 2).min(2 * self.segment).min(self.margin);
        let written = self.room - self.measured.capacity.free - self.measured.reserved;
        let wanted = needed(self.groups.iter()).saturating_sub(written) + for_deletes;
        let is_right = (wanted..=(wanted + written) * 3 / 2).contains(&self.measured.reserved);
        Limits {
            segment_bytes: segment_bytes.max(1),
            is_trimming: self.is_trimming(),
            max_recycled_checkpoint: self.largest + self.largest / 2,
            new_reserve: (!is_right || self.measured.is_probe_due).then_some(wanted + wanted / 8),
            log_budget: 0,
            ceiling: self.ceiling,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_as_full_with_data_that_are_to_come_as_with_data_that_have_come() {
        let is_full = |data, to_come| {
            let size = StateSize { data, to_come, ..StateSize::default() };
            let group = GroupUse { group: 0, size, checkpoint: 0, first_record: None, written: None, may_begin: true };
            let capacity = crate::Capacity { total: 64 << 20, free: 64 << 20 };
            let measured = Measurement { file_system: 0, capacity, used: 0, reserved: 0, is_probe_due: false };
            let options = Options::default();
            Review::new(&[group], &[], measured, options, Limits::usual(options), false)
                .decide(Vec::new(), false)
                .0
                .is_full
        };
        assert!(!is_full(1 << 20, 0) && is_full(40 << 20, 0));
        for size in (1..=40).map(|mebibytes| mebibytes << 20) {
            assert_eq!(is_full(0, size), is_full(size, 0), "{size}");
        }
    }

    #[test]
    fn checkpoints_that_uncommitted_writes_have_swollen_keep_the_ceiling_within_the_documented_size() {
        let (size, options) = (StateSize { data: 3 << 20, ..StateSize::default() }, Options::default());
        let group =
            GroupUse { group: 0, size, checkpoint: 3 * size.data, first_record: None, written: None, may_begin: true };
        let documented = 6 * size.data * 7 / 2 + 7 * size.data + (200 << 20);
        assert!(ceiling(&[group; 6], options, 0, 0) <= documented);
    }
}
