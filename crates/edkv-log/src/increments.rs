//! Keeping a restart short while space is ample: which groups write increments, and how long the log should be.
//!
//! A short log and few writes pull apart. A round of checkpoints that writes `w` bytes for every `l` bytes of log costs
//! `w / l` bytes for each byte logged, and a restart reads the bases, up to `w` of increments, and `l`. So the log is kept at
//! a few times what a round writes, which increments make small if few keys are busy. If most keys are busy, a large node's log
//! is [cut short](RESTART_SEGMENTS) all the same, and the node writes more.
//!
//! Nothing depends on these checkpoints. If the host has no time for them, the log grows to [its budget](crate::space).

use std::collections::BTreeMap;

use crate::catalog::{Catalog, GroupCatalog};
use crate::options::LOG_PER_CHECKPOINT;
use crate::space::GroupUse;
use crate::{Base, Group, Options};

/// The bases and the log together should stay within the size of so many segments, which a restart reads in seconds. But
/// the log may always have (below) a part of the bases' size.
const RESTART_SEGMENTS: u64 = 208;
const BASES_PER_LOG: u64 = 4;

/// The bytes of log for each byte of a round of increments.
const LOG_PER_INCREMENT: u64 = 3;

/// A base of less than this part of a segment costs no more to write than its flushes do.
const SMALL_BASES_PER_SEGMENT: u64 = 16;

/// A key that has changed once is in every later increment. So a new base is written once its increments add up to this many
/// times its size.
const INCREMENTS_PER_BASE: u64 = 8;

/// See the module's comment.
pub(crate) struct Plan {
    /// See [`Space::bases`](crate::Space::bases).
    pub(crate) bases: BTreeMap<Group, Base>,
    pub(crate) log_budget: u64,
}

impl Plan {
    pub(crate) fn new(catalog: &Catalog, groups: &[GroupUse], options: Options) -> Self {
        let (mut bases, mut all_bases, mut log) = (BTreeMap::new(), 0, 0);
        for (it, stored) in groups.iter().map(|it| (it, &catalog.groups[&it.group])) {
            let Some(base) = stored.base else { continue };
            let increment = worthwhile_increment(it, stored, options);
            bases.extend(increment.map(|_| (it.group, Base(base))));
            all_bases += base.size;
            // Just after a base, nothing shows yet that the next file will be smaller.
            let increment = increment.zip(stored.increment).map(|(next, last)| next.max(last.file.size));
            log += increment.map_or(LOG_PER_CHECKPOINT * base.size, |size| LOG_PER_INCREMENT * size);
        }
        let longest =
            (RESTART_SEGMENTS * options.segment_bytes).saturating_sub(all_bases).max(all_bases / BASES_PER_LOG);
        Self { bases, log_budget: log.min(longest).max(options.least_budget(groups.len())) }
    }
}

/// The size of the group's next increment, unless a base would be better.
fn worthwhile_increment(group: &GroupUse, stored: &GroupCatalog, options: Options) -> Option<u64> {
    let (base, (of_base, size)) = (stored.base?, group.size.increment?);
    let is_worthwhile = of_base == base.id
        && base.size >= options.segment_bytes / SMALL_BASES_PER_SEGMENT
        && size <= base.size / 2
        && stored.increment.is_none_or(|it| it.total / INCREMENTS_PER_BASE < base.size);
    is_worthwhile.then_some(size)
}
