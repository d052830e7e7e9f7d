//! Starting: judging a directory against its witness, and getting it ready for more writes.
//!
//! The steps are ordered so that a crash between any two loses nothing and hides nothing:
//!
//! 1. Flush what was found, since it may have been only in the page cache.
//! 2. Write the verdict into the owner file, before any evidence for it is touched.
//! 3. Publish a new segment. That leaves a torn tail behind for good. After a loss, the new segment also takes a copy
//!    of every record that can be kept, so that the log no longer needs any of the old ones.
//! 4. Delete the files that are no longer needed or, after a loss, set them aside.
//! 5. Note in the owner file that this is done, and only then tell the witness of the new run.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use fastrand::Rng;

use crate::chores::Spare;
use crate::disk::Disk;
use crate::log::{Closed, Head};
use crate::name::Name;
use crate::owner::OwnerFile;
use crate::segment::{FrameBuffer, Writer};
use crate::survey::Survey;
use crate::used::UsedFiles;
use crate::witness::Testimony;
use crate::{Batch, Error, Log, Options, Owner, Recovered, Reserve, Result, Witness};

/// How many sets of files set aside are kept besides the very first, which is the likeliest to be an only copy.
const MAX_RECENT_SETS: u32 = 2;

/// A repair copies records in frames of about this size.
const REPAIR_FRAME_BYTES: usize = 1 << 20;

/// Locks and recovers a data directory, or begins one if it is blank. `entropy` must be a fresh random number.
///
/// Damage is not an error. Each group keeps what it can, and [`Recovered::loss`] changes.
pub fn open(
    disk: Arc<dyn Disk>,
    witness: Witness,
    owner: &Owner,
    options: Options,
    entropy: u64,
) -> Result<(Log, Recovered)> {
    let reserve = Reserve::new(disk, options);
    let disk: Arc<dyn Disk> = Arc::new(reserve.clone());
    let lock = disk.lock()?.ok_or(Error::Locked)?;
    let mut survey = Survey::take(&*disk, Some(owner))?;
    let verdict = Verdict::reach(&survey, witness.testimony());
    let mut rng = Rng::with_seed(entropy);
    let run = rng.u64(..);
    let mut owner_file = verdict.to_owner_file(&survey, owner, &witness, run, &mut rng);
    let finding = verdict.describe(&witness, owner_file.repairing);
    let is_warning =
        witness.absence().is_some() || matches!(verdict, Verdict::Lost(_) | Verdict::Blank { had_data: true });

    flush_all(&*disk, &survey)?;
    owner_file.write(&*disk)?;
    let head = publish_head(&*disk, &survey, &owner_file, run, rng.u64(..))?;
    let closed = clear_out(&*disk, &survey, &head, owner_file.repairing)?;
    owner_file.end = head.end.position;
    survey.set_aside = owner_file.repairing.take();
    owner_file.write(&*disk)?;
    reserve.finish_start(options.segment_bytes / 16)?;
    witness.raise(head.testimony())?;

    let spare = Spare::new(owner.clone(), rng, head.segment.number + 1);
    let log = Log::new(reserve, lock, witness, options, head, closed, spare);
    Ok((
        log,
        Recovered { incarnation: owner_file.incarnation, loss: owner_file.loss, finding, is_warning, disk, survey },
    ))
}

/// Whether a directory has never held a log. This changes nothing, and reads no file.
pub fn is_blank(disk: &dyn Disk) -> Result<bool> {
    Ok(Name::list(disk)?.iter().all(|name| matches!(name, Name::Draft(_))))
}

/// Deletes a directory's log and checkpoints, so that it is blank again. After a crash, call it again.
pub fn erase(disk: &dyn Disk) -> Result<()> {
    let _lock = disk.lock()?.ok_or(Error::Locked)?;
    let names = Name::list(disk)?;
    names.iter().try_for_each(|name| disk.remove(&name.to_string()))?;
    Ok(if names.is_empty() { Ok(()) } else { disk.sync() }?)
}

/// How far a directory can be trusted.
enum Verdict {
    /// It holds nothing, whether or not a witness shows that it once did.
    Blank {
        had_data: bool,
    },
    /// It holds everything that was ever flushed.
    Current,
    /// It verifies, but so would an old copy: there is no witness, or only an outdated one.
    Unwitnessed,
    Lost(String),
}

impl Verdict {
    fn reach(survey: &Survey, testimony: Option<Testimony>) -> Verdict {
        if !survey.damage.is_empty() {
            return Verdict::Lost(survey.damage.join("; "));
        }
        let Some(file) = &survey.owner_file else { return Verdict::Blank { had_data: testimony.is_some() } };
        let Some(testimony) = testimony else { return Verdict::Unwitnessed };
        if file.previous_testimony == Some(testimony) {
            // The last start never got to tell the witness, or anyone else, of its verdict. So that still stands.
            Verdict::Current
        } else if file.ancestors.include(testimony) {
            Verdict::Unwitnessed
        } else if testimony.run != file.run {
            Verdict::Lost("its witness saw writes of another run that it lacks, so it is probably an old copy".into())
        } else if testimony.end > survey.end.position {
            Verdict::Lost(format!("its log is {} bytes behind its witness", testimony.end - survey.end.position))
        } else {
            Verdict::Current
        }
    }

    fn to_owner_file(&self, survey: &Survey, owner: &Owner, witness: &Witness, run: u64, rng: &mut Rng) -> OwnerFile {
        let (old, lost) = (survey.owner_file.as_ref(), matches!(self, Verdict::Lost(_)));
        let vouched = old.filter(|_| matches!(self, Verdict::Current));
        let next_set = || aside_sets(survey).last().map_or(1, |last| last.saturating_add(1));
        OwnerFile {
            owner: owner.clone(),
            incarnation: vouched.map_or_else(|| rng.u64(1..), |old| old.incarnation),
            loss: if lost { Some(rng.u64(1..)) } else { old.and_then(|old| old.loss) },
            run,
            has_witness: witness.absence().is_none(),
            ancestors: old.map(|old| old.next_ancestors(survey.end.position, witness.testimony())).unwrap_or_default(),
            previous_testimony: witness.testimony(),
            end: survey.end.position,
            repairing: lost.then(|| old.and_then(|old| old.repairing).unwrap_or_else(next_set)),
        }
    }

    fn describe(&self, witness: &Witness, set: Option<u32>) -> String {
        let finding = match self {
            Verdict::Blank { had_data: false } => "the data directory is blank: this is a new incarnation".to_owned(),
            Verdict::Blank { had_data: true } => {
                "the data directory is blank, and its witness shows that it has lost data: this is a new incarnation"
                    .into()
            }
            Verdict::Current => "the data directory is intact, and its witness shows that it is current".to_owned(),
            Verdict::Unwitnessed => {
                "the data directory is intact, but no witness shows that it is current: this is a new incarnation"
                    .into()
            }
            Verdict::Lost(how) => format!(
                "the data directory has lost data ({how}): this is a new incarnation, which keeps what verifies; \
                 the old files are named {}",
                Name::Aside { set: set.unwrap_or_default(), name: "*".to_owned() }
            ),
        };
        match witness.absence() {
            Some(reason) => format!("{finding}; every start will be one, because there can be no witness: {reason}"),
            None => finding,
        }
    }
}

/// Step 1: makes all that was found durable, and deletes the drafts that a crash left.
fn flush_all(disk: &dyn Disk, survey: &Survey) -> Result<()> {
    // After a failed flush, Linux may still show bytes that it will never save, unless they are written again. Only
    // the last frame can be like that, because a failed flush is the last thing that a log does.
    if let Some((segment, frame)) = survey.last_frame() {
        let file = disk.edit(&Name::Segment(segment.number).to_string())?;
        file.write_at(frame.extent.start as u64, &frame.read(disk, segment.number, |_, _, _| ())?)?;
    }
    for name in &survey.names {
        match name {
            Name::Draft(_) => disk.remove(&name.to_string())?,
            Name::Segment(_) | Name::Checkpoint { .. } => disk.open(&name.to_string())?.sync()?,
            Name::Owner | Name::Aside { .. } => {}
        }
    }
    Ok(disk.sync()?)
}

/// Step 3: begins a new segment, with a copy of every record that is kept if this is a repair.
fn publish_head(disk: &dyn Disk, survey: &Survey, file: &OwnerFile, run: u64, stamp: u64) -> Result<Head> {
    let number = survey.segments.last().map_or(0, |segment| segment.number) + 1;
    let (draft, segment) = Writer::create(disk, &file.owner, number, stamp, &UsedFiles::default())?;
    let mut head = Head { segment, end: survey.end, catalog: survey.catalog.clone(), frame: FrameBuffer::default() };
    if file.repairing.is_some() {
        head.catalog.groups.values_mut().for_each(|holdings| holdings.first_record = None);
    }
    head.catalog.restart(run);
    let mut batch = head.catalog.to_batch();
    let mut append = |batch: &mut Batch| {
        head.frame.start();
        head.frame.add(batch.bytes());
        batch.clear();
        head.append_frame(false)
    };
    for group in survey.groups().filter(|_| file.repairing.is_some()) {
        for record in survey.read_records(disk, group) {
            let record = record?;
            if batch.len() >= REPAIR_FRAME_BYTES {
                append(&mut batch)?;
            }
            batch.record(group, |bytes| bytes.extend(record));
        }
    }
    append(&mut batch)?;
    draft.publish(disk, &*head.segment.file)?;
    Ok(head)
}

/// Step 4: gets rid of the files that `head` does not need, and returns the segments that it does.
fn clear_out(disk: &dyn Disk, survey: &Survey, head: &Head, set: Option<u32>) -> io::Result<VecDeque<Closed>> {
    let first_record = head.catalog.first_record().filter(|_| set.is_none());
    let closed: VecDeque<_> = (survey.segments.iter())
        .filter_map(|segment| Some(Closed { number: segment.number, end: segment.spans.last()?.end.position }))
        .skip_while(|segment| first_record.is_none_or(|first| segment.end <= first))
        .collect();
    let checkpoints = head.catalog.checkpoints().map(|(group, checkpoint)| checkpoint.name(group));
    let needed: BTreeSet<_> = closed.iter().map(|segment| Name::Segment(segment.number)).chain(checkpoints).collect();
    let first_set = aside_sets(survey).next();

    for name in survey.names.iter().filter(|name| !needed.contains(name)) {
        let text = name.to_string();
        match (name, set) {
            (Name::Segment(_) | Name::Checkpoint { .. }, None) => disk.remove(&text)?,
            (Name::Segment(_) | Name::Checkpoint { .. }, Some(set)) => {
                disk.rename(&text, &Name::Aside { set, name: text.clone() }.to_string())?;
            }
            (&Name::Aside { set: old, .. }, Some(set))
                if Some(old) != first_set && set.saturating_sub(old) >= MAX_RECENT_SETS =>
            {
                disk.remove(&text)?;
            }
            _ => {}
        }
    }
    disk.sync()?;
    Ok(closed)
}

/// The set of each file that was set aside, in order.
fn aside_sets(survey: &Survey) -> impl Iterator<Item = u32> {
    survey.names.iter().filter_map(|name| if let Name::Aside { set, .. } = name { Some(*set) } else { None })
}
