//! Scanning a data directory without changing it: what verifies, what each group can keep, and what is damaged.
//!
//! Consecutive frames form a *chain*, and a healthy log is a single chain. The last copy of the catalog, plus the
//! entries after that copy, says what each group should have. A group keeps its checkpoint if the whole checkpoint
//! verifies. The group then keeps its records, from its first record to the end of that record's chain. So a group
//! always keeps a state that it really had at some time.
//!
//! An earlier chain may be of a copy of the directory that went another way, where the same positions hold other
//! records. So a group's records are taken from a chain only if that chain's own catalog has them begin there too.
//!
//! A thread keeps a list of each segment's records. It keeps the segment's bytes only if the host can spare the memory.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;

use crate::batch::Entry;
use crate::catalog::{Catalog, GroupCatalog};
use crate::confirmed::ConfirmedEnd;
use crate::disk::Disk;
use crate::index::{RecordIndex, RecordList};
use crate::marker::MarkerRecord;
use crate::name::Name;
use crate::owner::OwnerFile;
use crate::preload::{self, Preload, Preloaded, Verified};
use crate::segment::{FrameBoundary, Segment, Span};
use crate::{Error, Group, Owner, Position, Result, parallel};

/// A log is read by one thread for so many segments, so that the threads' memory is small beside the keys'.
const SEGMENTS_PER_THREAD: usize = 8;

/// The result of scanning a directory.
pub(crate) struct Scan {
    pub(crate) names: Vec<Name>,
    /// `None` if the owner file is missing or damaged.
    pub(crate) owner_file: Option<OwnerFile>,
    pub(crate) segments: Vec<Segment>,
    /// The end of the last frame that verifies.
    pub(crate) end: FrameBoundary,
    /// Lists only checkpoints that verify.
    pub(crate) catalog: Catalog,
    pub(crate) records: BTreeMap<Group, RecordIndex>,
    /// What the host has made of those checkpoints.
    pub(crate) preloaded: Mutex<BTreeMap<Group, Preloaded>>,
    /// The number of the set that a repair has since moved the segments to, if any.
    pub(crate) set_aside: Option<u32>,
    /// A description of each piece of damage. A torn tail is not damage, because that write was never confirmed.
    pub(crate) damage: Vec<String>,
    /// A description of damage where one more frame would be. Only a freshness marker can show that none was confirmed.
    pub(crate) damaged_end: Option<String>,
}

/// Consecutive frames: one or more spans, each with its segment.
struct Chain<'a>(Vec<(&'a Segment, &'a Span)>);

impl Scan {
    /// Scans the directory, which must belong to `expected` if that is given.
    pub(crate) fn take(disk: &dyn Disk, expected: Option<&Owner>, host: Option<&dyn Preload>) -> Result<Scan> {
        let names = Name::list(disk)?;
        let owner_file = if names.contains(&Name::Owner) { OwnerFile::read(disk)? } else { None };
        let found = owner_file.as_ref().map(|file| &file.owner);
        if let Some((found, expected)) = found.zip(expected).filter(|(found, expected)| found != expected) {
            return Err(Error::WrongOwner { found: found.clone(), expected: expected.clone() });
        }
        // Before the segments, which a running log may extend during an inspection.
        let confirmed = ConfirmedEnd::read(disk)?;
        let numbers =
            names.iter().filter_map(|name| if let Name::Segment(number) = name { Some(*number) } else { None });
        let numbers = Vec::from_iter(numbers);
        let read = |number: &u64, buffer: &mut _| {
            // The last flush went to the last segment, or to the one before if the last was made ahead of time.
            let is_settled = numbers.iter().rev().take(2).all(|late| late != number);
            Segment::read(disk, (*number, is_settled), expected.or(found), host, buffer)
        };
        let segments = parallel::map(disk.readers().min(numbers.len() / SEGMENTS_PER_THREAD), &numbers, read)?;

        let end = segments.iter().rev().find_map(|segment| segment.spans.last()).map(|frame| frame.end);
        let (catalog, records, preloaded, set_aside, damage, damaged_end) = Default::default();
        let end = end.unwrap_or_default();
        let mut scan =
            Scan { names, owner_file, segments, end, catalog, records, preloaded, set_aside, damage, damaged_end };
        scan.check_owner_file(confirmed, ConfirmedEnd::exists(disk)?);
        scan.check_tail();
        let segments = std::mem::take(&mut scan.segments);
        let chains = chains(&segments);
        scan.rebuild_catalog(disk, &chains)?;
        scan.check_checkpoints(disk, host)?;
        scan.find_records(disk, &chains)?;
        scan.segments = segments;
        scan.segments.iter_mut().for_each(|segment| segment.records = RecordList::default());
        Ok(scan)
    }

    /// Whether the directory shows no sign of ever having been used.
    pub(crate) fn is_blank(&self) -> bool {
        self.names.iter().all(|name| matches!(name, Name::Incomplete(_)))
    }

    /// The groups that have a checkpoint or a record, in order.
    pub(crate) fn groups(&self) -> impl Iterator<Item = Group> {
        self.catalog.groups.iter().filter(|(_, stored)| !stored.is_empty()).map(|(&group, _)| group)
    }

    /// Reads the records of `group` that follow its checkpoint, in order.
    pub(crate) fn read_records(&self, disk: &dyn Disk, group: Group) -> impl Iterator<Item = Result<Vec<u8>>> {
        let name_of = |number| match self.set_aside {
            Some(set) => Name::Aside { set, name: Name::Segment(number).to_string() },
            None => Name::Segment(number),
        };
        self.records.get(&group).into_iter().flat_map(move |index| index.read(disk, &self.segments, name_of))
    }

    /// The last frame that verifies, and its segment.
    pub(crate) fn last_frame(&self) -> Option<(&Segment, &Span)> {
        self.segments.iter().rev().find_map(|segment| Some((segment, segment.last_frame.as_ref()?)))
    }

    fn check_owner_file(&mut self, confirmed: Option<MarkerRecord>, has_held_a_log: bool) {
        let damage = match &self.owner_file {
            None if self.is_blank() && !has_held_a_log => return,
            None => "the owner file is missing or damaged".to_owned(),
            Some(OwnerFile { accused_by: Some(witness), .. }) => {
                format!("node {witness} has heard of writes that it lacks, so it is probably an old copy")
            }
            Some(file) if file.end > self.end.position => {
                "the log is shorter than it was at the last start or stop".to_owned()
            }
            Some(file) if confirmed.is_some_and(|it| it.run == file.run && it.end > self.end.position) => {
                "the log has lost its end, which was confirmed".to_owned()
            }
            Some(_) => return,
        };
        self.damage.push(damage);
    }

    /// Detects a log that once extended beyond its last valid frame by more than one torn write.
    fn check_tail(&mut self) {
        let (last, sealed) = self.last_frame().map_or((0, false), |(segment, frame)| (segment.number, frame.sealed));
        let next = Name::Segment(last.saturating_add(1));
        if sealed && !self.names.contains(&next) {
            self.damage.push(format!("{next} is missing"));
        }
        for segment in self.segments.iter().filter(|segment| segment.number >= last) {
            if !segment.is_ours || segment.bad_frames_at_end > 1 {
                self.damage.push(format!("{} is damaged", Name::Segment(segment.number)));
            } else if segment.marked_end > self.end.position {
                self.damage.push(format!("{} shows that the log has lost its end", Name::Segment(segment.number)));
            } else if segment.has_damaged_end && !mutant::on("a-damaged-end-is-torn") {
                self.damaged_end = Some(format!("the end of {} is damaged", Name::Segment(segment.number)));
            }
        }
    }

    /// Rebuilds the catalog from its last copy. A later chain has no copy of the catalog, so is unusable and counts as
    /// damage.
    fn rebuild_catalog(&mut self, disk: &dyn Disk, chains: &[Chain]) -> Result<()> {
        let catalog_of = |(index, chain): (usize, &Chain)| chain.last_catalog(disk).map(|it| Some(index).zip(it));
        let latest = chains.iter().enumerate().rev().map(catalog_of).find_map(Result::transpose).transpose()?;
        let first_unread = latest.as_ref().map_or(0, |(index, _)| index + 1);
        if let Some(unread) = chains.get(first_unread) {
            self.damage.push(format!("the log is broken before a frame in {}", Name::Segment(unread.0[0].0.number)));
        }
        self.catalog = latest.map(|(_, catalog)| catalog).unwrap_or_default();
        Ok(())
    }

    fn check_checkpoints(&mut self, disk: &dyn Disk, host: Option<&dyn Preload>) -> Result<()> {
        // The largest go first, so that the threads end together.
        let mut checkpoints = Vec::from_iter(self.catalog.checkpoints());
        checkpoints.sort_by_key(|(_, files)| std::cmp::Reverse(files.size()));
        let verify = |&checkpoint: &_, buffer: &mut _| preload::verify(disk, checkpoint, host, buffer);
        let found = parallel::map(host.map_or(disk.readers(), Preload::threads), &checkpoints, verify)?;
        for ((group, _), verified) in checkpoints.into_iter().zip(found) {
            match verified {
                Verified::Sound(loaded) => self.preloaded.get_mut().extend(loaded.map(|state| (group, state))),
                Verified::Damaged(damage) => {
                    self.damage.push(damage);
                    // The group's records are useless without the checkpoint.
                    self.catalog.groups.remove(&group);
                }
            }
        }
        Ok(())
    }

    /// Indexes each group's records, from the group's first record to the end of that record's chain.
    fn find_records(&mut self, disk: &dyn Disk, chains: &[Chain]) -> Result<()> {
        let chain_at = |first| chains.iter().rposition(|chain| chain.positions().contains(&first));
        for (index, chain) in chains.iter().enumerate() {
            let begins_here = |(&group, stored): (&Group, &GroupCatalog)| {
                Some((group, stored.first_record.filter(|&first| chain_at(first) == Some(index))?))
            };
            let mut firsts: BTreeMap<_, _> = self.catalog.groups.iter().filter_map(begins_here).collect();
            if chains.len() > 1 && !firsts.is_empty() {
                let own = chain.last_catalog(disk)?.unwrap_or_default();
                firsts.retain(|group, _| own.leads_to(*group, &self.catalog.groups[group]));
            }
            self.records.extend(chain.records(firsts));
        }
        let mut incomplete = Vec::new();
        for (group, stored) in &mut self.catalog.groups {
            let Some(first) = stored.first_record else { continue };
            if !self.records.contains_key(group) {
                stored.first_record = None;
                incomplete.push(group);
            } else if chain_at(first) != Some(chains.len() - 1) {
                incomplete.push(group);
            }
        }
        if !incomplete.is_empty() {
            self.damage.push(format!("a part of the log that groups {incomplete:?} need is missing or damaged"));
        }
        Ok(())
    }
}

fn chains(segments: &[Segment]) -> Vec<Chain<'_>> {
    let spans = segments.iter().flat_map(|segment| segment.spans.iter().map(move |span| (segment, span)));
    let spans: Vec<_> = spans.collect();
    spans.chunk_by(|(_, before), (_, after)| before.end == after.start).map(|chain| Chain(chain.to_vec())).collect()
}

impl Chain<'_> {
    fn positions(&self) -> Range<Position> {
        self.0[0].1.start.position..self.0[self.0.len() - 1].1.end.position
    }

    /// The catalog as of the chain's end, if the chain has a copy of the catalog.
    fn last_catalog(&self, disk: &dyn Disk) -> Result<Option<Catalog>> {
        (0..self.0.len()).rev().find_map(|span| self.catalog_from(span, disk).transpose()).transpose()
    }

    /// The catalog as of the chain's end, if the span at `start` begins with a copy of the catalog.
    fn catalog_from(&self, start: usize, disk: &dyn Disk) -> Result<Option<Catalog>> {
        if !self.0[start].1.starts_with_catalog {
            return Ok(None);
        }
        let (mut catalog, mut is_first) = (None::<Catalog>, true);
        for (segment, span) in &self.0[start..] {
            span.read(disk, segment, |position, entry| match (std::mem::take(&mut is_first), entry, &mut catalog) {
                (true, Entry::Catalog { bytes, has_increments }, _) => catalog = Catalog::decode(bytes, has_increments),
                (_, _, Some(catalog)) => catalog.apply(position, entry, &mut Vec::new()),
                (_, _, None) => {}
            })?;
        }
        Ok(catalog)
    }

    /// Indexes the records of each group in `firsts`, starting from the position given for the group.
    fn records(&self, firsts: BTreeMap<Group, Position>) -> BTreeMap<Group, RecordIndex> {
        let mut found = BTreeMap::<_, RecordIndex>::new();
        let earliest = firsts.values().copied().min().unwrap_or(Position::MAX);
        let spans = &self.0[self.0.partition_point(|(_, span)| span.end.position <= earliest)..];
        for of_segment in spans.chunk_by(|(one, _), (other, _)| one.number == other.number) {
            // Every valid frame between these two is of this chain.
            let ((segment, first), (_, last)) = (of_segment[0], of_segment[of_segment.len() - 1]);
            let offsets = first.extent.start as u64 + 1..=last.extent.end as u64;
            for record in segment.records.iter().filter(|record| offsets.contains(&record.offset)) {
                if firsts.get(&record.group).is_some_and(|&first| record.position >= first) {
                    found.entry(record.group).or_default().push(segment.number, record);
                }
            }
        }
        found
    }
}
