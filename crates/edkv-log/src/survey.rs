//! Reading a data directory without changing it: what verifies, what each group can keep, and what is damaged.
//!
//! Frames that join make a *chain*, and a healthy log is one chain. The last copy of the catalog, with the entries
//! after it, says what each group should have. A group keeps its checkpoint if all of it verifies, and then its records
//! from the first one to the end of the chain that holds it. So whatever a group keeps is a state that it once had.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::batch::Entry;
use crate::catalog::{Catalog, Holdings};
use crate::disk::Disk;
use crate::name::Name;
use crate::owner::OwnerFile;
use crate::segment::{Frame, Link, Segment};
use crate::{Error, Group, Owner, Position, Result, checkpoint};

/// All that a directory was found to hold.
pub(crate) struct Survey {
    pub(crate) names: Vec<Name>,
    /// `None` if it is missing or damaged.
    pub(crate) owner_file: Option<OwnerFile>,
    pub(crate) segments: Vec<Segment>,
    /// The end of the last frame that verifies.
    pub(crate) end: Link,
    /// Lists only checkpoints that verify.
    pub(crate) catalog: Catalog,
    records: BTreeMap<Group, Vec<Record>>,
    /// What is wrong, in words. A torn tail is not wrong: it was never confirmed.
    pub(crate) damage: Vec<String>,
}

/// Where a record lies among the segments. There can be millions, so it is small.
struct Record {
    segment: u32,
    length: u32,
    offset: usize,
}

/// One or more frames that join.
struct Chain(Vec<Located>);

#[derive(Clone)]
struct Located {
    /// The index of the frame's segment in [`Survey::segments`].
    segment: usize,
    frame: Frame,
}

impl Survey {
    /// Reads the directory, which must belong to `expected` if that is given.
    pub(crate) fn take(disk: &dyn Disk, expected: Option<&Owner>) -> Result<Survey> {
        let names = Name::list(disk)?;
        let owner_file = if names.contains(&Name::Owner) { OwnerFile::read(disk)? } else { None };
        let found = owner_file.as_ref().map(|file| &file.owner);
        if let Some((found, expected)) = found.zip(expected).filter(|(found, expected)| found != expected) {
            return Err(Error::WrongOwner { found: found.clone(), expected: expected.clone() });
        }
        let numbers =
            names.iter().filter_map(|name| if let Name::Segment(number) = name { Some(*number) } else { None });
        let segments =
            numbers.map(|number| Segment::read(disk, number, expected.or(found))).collect::<Result<Vec<_>>>()?;

        let chains = chains(&segments);
        let end = segments.iter().rev().find_map(|segment| segment.frames.last()).map(|frame| frame.end);
        let (catalog, records, damage) = Default::default();
        let mut survey = Survey { names, owner_file, segments, end: end.unwrap_or_default(), catalog, records, damage };
        survey.check_owner_file();
        survey.check_tail();
        survey.rebuild_catalog(&chains);
        survey.check_checkpoints(disk)?;
        survey.find_records(&chains);
        Ok(survey)
    }

    /// Whether the directory shows no sign of ever having been used.
    pub(crate) fn is_blank(&self) -> bool {
        self.names.iter().all(|name| matches!(name, Name::Draft(_)))
    }

    /// The groups that have anything, in order.
    pub(crate) fn groups(&self) -> impl Iterator<Item = Group> {
        self.catalog.groups.iter().filter(|(_, holdings)| !holdings.is_empty()).map(|(&group, _)| group)
    }

    /// The records of `group` that follow its checkpoint, in order.
    pub(crate) fn records(&self, group: Group) -> impl Iterator<Item = &[u8]> {
        let records = self.records.get(&group).into_iter().flatten();
        records.map(|at| &self.segments[at.segment as usize].bytes[at.offset..][..at.length as usize])
    }

    /// The last frame that verifies, and its segment.
    pub(crate) fn last_frame(&self) -> Option<(&Segment, &Frame)> {
        self.segments.iter().rev().find_map(|segment| Some((segment, segment.frames.last()?)))
    }

    fn check_owner_file(&mut self) {
        let damage = match &self.owner_file {
            None if self.is_blank() => return,
            None => "the owner file is missing or damaged",
            Some(file) if file.repairing.is_some() => "an earlier repair was interrupted",
            Some(file) if file.end > self.end.position => "the log is shorter than it was at the last start",
            Some(_) => return,
        };
        self.damage.push(damage.to_owned());
    }

    /// Looks for signs that the log once went on beyond its last good frame by more than one torn write.
    fn check_tail(&mut self) {
        let (last, sealed) = self.last_frame().map_or((0, false), |(segment, frame)| (segment.number, frame.sealed));
        let next = Name::Segment(last.saturating_add(1));
        if sealed && !self.names.contains(&next) {
            self.damage.push(format!("{next} is missing"));
        }
        for segment in self.segments.iter().filter(|segment| segment.number >= last) {
            if !segment.is_ours || segment.bad_frames_at_end > 1 {
                self.damage.push(format!("{} is damaged", Name::Segment(segment.number)));
            }
        }
    }

    /// Starts from the last copy of the catalog. A later chain has no copy, and so cannot be read.
    fn rebuild_catalog(&mut self, chains: &[Chain]) {
        let latest = chains.iter().enumerate().rev().find_map(|(index, chain)| {
            let catalog = (0..chain.0.len()).rev().find_map(|frame| chain.catalog_from(frame, &self.segments))?;
            Some((index, catalog))
        });
        let first_unread = latest.as_ref().map_or(0, |(index, _)| index + 1);
        if let Some(unread) = chains.get(first_unread) {
            self.damage.push(format!("the log is broken before a frame in {}", unread.first_segment(&self.segments)));
        }
        self.catalog = latest.map(|(_, catalog)| catalog).unwrap_or_default();
    }

    fn check_checkpoints(&mut self, disk: &dyn Disk) -> Result<()> {
        for (group, checkpoint) in self.catalog.checkpoints().collect::<Vec<_>>() {
            if let Some(damage) = checkpoint::find_damage(disk, group, checkpoint)? {
                self.damage.push(damage);
                // Its records mean nothing without it.
                self.catalog.groups.remove(&group);
            }
        }
        Ok(())
    }

    /// Gives each group its records, from its first to the end of the chain that holds that one.
    fn find_records(&mut self, chains: &[Chain]) {
        let chain_at = |first| chains.iter().rposition(|chain| chain.positions().contains(&first));
        for (index, chain) in chains.iter().enumerate() {
            let begins_here = |(&group, holdings): (&Group, &Holdings)| {
                Some((group, holdings.first_record.filter(|&first| chain_at(first) == Some(index))?))
            };
            let firsts = self.catalog.groups.iter().filter_map(begins_here).collect();
            self.records.extend(chain.records(firsts, &self.segments));
        }
        let mut incomplete = Vec::new();
        for (group, holdings) in &mut self.catalog.groups {
            let Some(first) = holdings.first_record else { continue };
            if !self.records.contains_key(group) {
                holdings.first_record = None;
                incomplete.push(group);
            } else if chain_at(first) != Some(chains.len() - 1) {
                incomplete.push(group);
            }
        }
        if !incomplete.is_empty() {
            self.damage.push(format!("a part of the log that groups {incomplete:?} need is missing or damaged"));
        }
    }
}

fn chains(segments: &[Segment]) -> Vec<Chain> {
    let mut frames = Vec::new();
    for (index, segment) in segments.iter().enumerate() {
        frames.extend(segment.frames.iter().map(|frame| Located { segment: index, frame: frame.clone() }));
    }
    frames.chunk_by(|before, after| before.frame.end == after.frame.start).map(|chain| Chain(chain.to_vec())).collect()
}

impl Chain {
    fn positions(&self) -> Range<Position> {
        self.0[0].frame.start.position..self.0[self.0.len() - 1].frame.end.position
    }

    fn first_segment(&self, segments: &[Segment]) -> Name {
        Name::Segment(segments[self.0[0].segment].number)
    }

    /// The catalog as of the chain's end, if the frame at `start` begins with a copy.
    fn catalog_from(&self, start: usize, segments: &[Segment]) -> Option<Catalog> {
        let mut entries = self.0[start..].iter().flat_map(|at| segments[at.segment].entries(&at.frame));
        let (_, Entry::Catalog(encoded)) = entries.next()? else { return None };
        let mut catalog = Catalog::decode(encoded)?;
        for (position, entry) in entries {
            catalog.apply(position, entry);
        }
        Some(catalog)
    }

    /// The records of each group in `firsts`, from the position given there.
    fn records(&self, firsts: BTreeMap<Group, Position>, segments: &[Segment]) -> BTreeMap<Group, Vec<Record>> {
        let mut found: BTreeMap<_, _> = firsts.into_iter().map(|(group, first)| (group, (first, Vec::new()))).collect();
        for Located { segment: index, frame } in &self.0 {
            let segment = &segments[*index];
            for (position, entry) in segment.entries(frame) {
                if let Entry::Record { group, bytes } = entry
                    && let Some((first, records)) = found.get_mut(&group)
                    && position >= *first
                {
                    let offset = bytes.as_ptr().addr() - segment.bytes.as_ptr().addr();
                    records.push(Record { segment: *index as u32, length: bytes.len() as u32, offset });
                }
            }
        }
        found.into_iter().map(|(group, (_, records))| (group, records)).filter(|(_, found)| !found.is_empty()).collect()
    }
}
