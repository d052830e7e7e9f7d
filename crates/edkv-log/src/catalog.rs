//! The catalog: for each group, the current base and increment, and the position of the first record after them.
//!
//! The running log and recovery build the catalog in the same way, by applying entries. Every segment starts with a
//! copy of the catalog, so old segments can be deleted, and recovery knows which files must exist.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::batch::Entry;
use crate::checkpoint::{Checkpoint, Files};
use crate::name::Name;
use crate::{Batch, Group, Position};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Catalog {
    /// The id of the current run. New checkpoints carry this id in their file names.
    pub(crate) run: u64,
    pub(crate) groups: BTreeMap<Group, GroupCatalog>,
}

/// One group's part of the catalog.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct GroupCatalog {
    pub(crate) base: Option<Checkpoint>,
    /// Stored after the catalog, and only if some group has one. A catalog without any is then as version 3 wrote it.
    #[serde(skip)]
    pub(crate) increment: Option<Increment>,
    /// The first record that those files do not cover. The log must be kept from this position on.
    pub(crate) first_record: Option<Position>,
    /// The checkpoints that have begun and not finished, oldest first.
    begun: Vec<PendingCheckpoint>,
}

/// The latest increment of a base.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Increment {
    pub(crate) file: Checkpoint,
    /// The size of all the increments that the base has had.
    pub(crate) total: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct PendingCheckpoint {
    id: u64,
    position: Position,
    next_record: Option<Position>,
}

impl Catalog {
    pub(crate) fn decode(bytes: &[u8], has_increments: bool) -> Option<Catalog> {
        let (mut catalog, rest) = postcard::take_from_bytes::<Catalog>(bytes).ok()?;
        let increments: Vec<(Group, Increment)> =
            if has_increments { postcard::from_bytes(rest).ok()? } else { Vec::new() };
        for (group, increment) in increments.into_iter().filter(|_| !mutant::on("catalog-without-increments")) {
            catalog.groups.get_mut(&group).filter(|stored| stored.base.is_some())?.increment = Some(increment);
        }
        Some(catalog)
    }

    pub(crate) fn to_batch(&self) -> Batch {
        let increments = Vec::from_iter(self.groups.iter().filter_map(|(group, it)| Some((group, it.increment?))));
        let encoded =
            if increments.is_empty() { postcard::to_stdvec(self) } else { postcard::to_stdvec(&(self, &increments)) };
        Batch::catalog(&encoded.expect("plain data always encodes"), !increments.is_empty())
    }

    /// Applies an entry, and adds the checkpoint files that the entry makes obsolete to `garbage`.
    pub(crate) fn apply(&mut self, position: Position, entry: Entry<'_>, garbage: &mut Vec<Name>) {
        let (group, obsolete) = match entry {
            Entry::Record { group, .. } => {
                let stored = self.groups.entry(group).or_default();
                stored.first_record.get_or_insert(position);
                return stored.begun.iter_mut().for_each(|pending| _ = pending.next_record.get_or_insert(position));
            }
            Entry::BeginCheckpoint { group, id } => {
                let pending = PendingCheckpoint { id, position, next_record: None };
                return self.groups.entry(group).or_default().begun.push(pending);
            }
            Entry::FinishCheckpoint { group, id, size } => (group, self.finish(group, id, size, None)),
            Entry::FinishIncrement { group, id, size, base } => (group, self.finish(group, id, size, Some(base.0))),
            Entry::AbandonCheckpoint { group, id } => {
                return self.groups.get_mut(&group).into_iter().for_each(|stored| stored.abandon(id));
            }
            Entry::Forget { group } => (group, self.groups.remove(&group).unwrap_or_default().both()),
            Entry::Catalog { .. } => return,
        };
        garbage.extend(obsolete.into_iter().flatten().map(|file| file.name(group)));
    }

    /// Applies a finished base, or else an increment of `base`. Returns the files that are now obsolete.
    fn finish(&mut self, group: Group, id: u64, size: u64, base: Option<Checkpoint>) -> [Option<Checkpoint>; 2] {
        let file = Checkpoint { run: self.run, id, size };
        let Some(stored) = self.groups.get_mut(&group) else { return [Some(file), None] };
        if base.is_some() && base != stored.base {
            stored.abandon(id);
        }
        let [old_base, old_increment] = stored.both();
        let Some(index) = stored.begun.iter().position(|pending| pending.id == id) else {
            return [Some(file).filter(|_| !stored.both().contains(&Some(file))), None];
        };
        stored.first_record = stored.begun[index].next_record;
        stored.begun.drain(..=index);
        if base.is_some() {
            let total = stored.increment.map_or(0, |it| it.total).saturating_add(size);
            stored.increment = Some(Increment { file, total });
            return [old_increment, None];
        }
        (stored.base, stored.increment) = (Some(file), None);
        [old_base, old_increment]
    }

    /// Starts a new run. Unfinished checkpoints of the previous run are dropped.
    pub(crate) fn restart(&mut self, run: u64) {
        self.run = run;
        self.groups.values_mut().for_each(|stored| stored.begun.clear());
        self.groups.retain(|_, stored| !stored.is_empty());
    }

    /// The position of the oldest record that any group still needs.
    pub(crate) fn first_record(&self) -> Option<Position> {
        self.groups.values().filter_map(|stored| stored.first_record).min()
    }

    /// Whether this catalog has the records of `group` follow the checkpoint that `later` names, from the same position.
    /// Here that checkpoint may only have begun.
    pub(crate) fn leads_to(&self, group: Group, later: &GroupCatalog) -> bool {
        self.groups.get(&group).is_some_and(|stored| {
            let is_later = |pending: &PendingCheckpoint| {
                later.latest().is_some_and(|it| (it.run, it.id) == (self.run, pending.id))
                    && pending.next_record == later.first_record
            };
            (stored.latest(), stored.first_record) == (later.latest(), later.first_record)
                || stored.begun.iter().any(is_later)
        })
    }

    pub(crate) fn checkpoints(&self) -> impl Iterator<Item = (Group, Files)> {
        self.groups.iter().filter_map(|(&group, stored)| Some((group, stored.files()?)))
    }
}

impl GroupCatalog {
    pub(crate) fn is_empty(&self) -> bool {
        self.base.is_none() && self.first_record.is_none()
    }

    /// The oldest log position that this group will need once its unfinished checkpoints finish. An unfinished
    /// checkpoint counts from the position where it began, so a group whose checkpoint never finishes eventually
    /// becomes due again.
    pub(crate) fn pin(&self) -> Option<Position> {
        self.first_record.map(|first| self.begun.last().map_or(first, |pending| pending.position))
    }

    /// The id of the latest unfinished checkpoint.
    pub(crate) fn unfinished(&self) -> Option<u64> {
        self.begun.last().map(|pending| pending.id)
    }

    pub(crate) fn files(&self) -> Option<Files> {
        Some(Files { base: self.base?, increment: self.increment.map(|it| it.file) })
    }

    /// The file that the records follow.
    pub(crate) fn latest(&self) -> Option<Checkpoint> {
        self.increment.map(|it| it.file).or(self.base)
    }

    fn both(&self) -> [Option<Checkpoint>; 2] {
        [self.base, self.increment.map(|it| it.file)]
    }

    fn abandon(&mut self, id: u64) {
        self.begun.retain(|pending| pending.id != id);
    }
}
