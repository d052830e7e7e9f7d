//! Opening a data directory: checking the directory against its freshness marker, repairing damage, and preparing for
//! writes.
//!
//! The steps are ordered so that a crash between any two neither loses data nor hides a loss:
//!
//! 1. Flush the files found, since their contents may be only in the page cache.
//! 2. Write the verdict to the owner file, before touching any evidence for the verdict.
//! 3. Create a new segment, so that a torn tail is never appended to. After a loss, copy every usable record into the
//!    new segment, so that the log needs none of the old segments.
//! 4. Delete the files that are no longer needed or, after a loss, set them aside.
//! 5. Record in the owner file that the start is complete, and only then write the new run to the marker.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use fastrand::Rng;

use crate::confirmed::ConfirmedEnd;
use crate::disk::Disk;
use crate::displaced::{Displaced, Spared};
use crate::log::{Closed, Head};
use crate::maintenance::Preallocated;
use crate::marker::MarkerRecord;
use crate::name::Name;
use crate::owner::OwnerFile;
use crate::recycled::RecycledFiles;
use crate::scan::Scan;
use crate::segment::Writer;
use crate::sighting::Eras;
use crate::{Batch, Error, FreshnessMarker, Log, Options, Owner, Preload, Recovered, Reserve, Result, parallel};

/// How many recent sets of set-aside files are kept. The very first set is kept too, as the likeliest to hold the only
/// copy of some data.
const MAX_RECENT_SETS: u32 = 2;

/// For how many losses in a row the owner file keeps what they have left alone.
const MAX_SPARING_LOSSES: usize = 1024;

/// The record of a blank directory.
const NO_FLUSH: MarkerRecord = MarkerRecord { run: 0, end: 0 };

/// A repair copies records in frames of about this size.
const REPAIR_FRAME_BYTES: usize = 1 << 20;

/// Locks and recovers a data directory, or initialises a blank one. `entropy` must be a fresh random number.
///
/// Damage is not an error. Each group keeps the data that verify, and [`Recovered::loss`] gets a new value.
pub fn open(
    disk: Arc<dyn Disk>,
    marker: FreshnessMarker,
    owner: &Owner,
    options: Options,
    entropy: u64,
) -> Result<(Log, Recovered)> {
    open_with(disk, marker, owner, options, entropy, None)
}

/// Like [`open`], and has `host` load each checkpoint as that is verified.
pub fn open_with(
    disk: Arc<dyn Disk>,
    marker: FreshnessMarker,
    owner: &Owner,
    options: Options,
    entropy: u64,
    host: Option<&dyn Preload>,
) -> Result<(Log, Recovered)> {
    let reserve = Reserve::new(disk, options);
    let disk: Arc<dyn Disk> = Arc::new(reserve.clone());
    let lock = disk.lock()?.ok_or(Error::Locked)?;
    marker.refuse_newer()?;
    let mut scan = Scan::take(&*disk, Some(owner), host)?;
    let is_doubtful = marker.may_be_rolled_back() || scan.owner_file.as_ref().is_some_and(|file| !file.has_marker);
    // A write that failed halfway can spoil a sector too, but then the marker shows that the write was not confirmed.
    if is_doubtful || !matches!(Verdict::reach(&scan, marker.read()), Verdict::Current) {
        scan.damage.extend(scan.damaged_end.take());
    }
    let mut displaced = marker.displaced();
    let spared = spared(&scan, &displaced).unwrap_or_default();
    let was_displaced = marker.read().is_some_and(|record| record.run != last_record(&scan).run);
    let verdict = match Verdict::reach(&scan, marker.read()) {
        Verdict::Current if is_doubtful => Verdict::Unconfirmed,
        // The disks in this one's place stored only minor records, which a reboot may forget too.
        Verdict::Lost(_) if was_displaced && spared.first().is_some_and(|loss| loss.written.is_empty()) => {
            Verdict::Unconfirmed
        }
        verdict => verdict,
    };
    let mut rng = Rng::with_seed(entropy);
    let run = rng.u64(..);
    let mut owner_file = verdict.to_owner_file(&scan, owner, &marker, run, &mut rng);
    if matches!(verdict, Verdict::Lost(_)) {
        // The marker spares a group only the flushes that it saw. Witnesses may have heard of one from before a reboot.
        let spares_a_group = spared.first().is_some_and(|loss| scan.groups().any(|it| !loss.written.contains(it)));
        if let Some(old) = scan.owner_file.as_ref().filter(|_| spares_a_group) {
            owner_file.eras = old.eras.clone();
        }
        owner_file.spared = spared;
    }
    match marker.read() {
        Some(record) if !holds(&scan, record) => displaced.push(record),
        Some(record) if !displaced.is_empty() => note_unmarked(&*disk, &scan, record, &mut displaced)?,
        Some(_) => {}
        // Without a marker, this disk may have displaced any disk that has all its flushes.
        None => displaced.push(last_record(&scan)),
    }
    let finding = verdict.describe(&marker, owner_file.repairing);
    let is_warning = marker.absence().is_some()
        || owner_file.repairing.is_some()
        || matches!(verdict, Verdict::Blank { had_data: true });

    flush_all(&*disk, &scan)?;
    owner_file.write(&*disk)?;
    let head = publish_head(&*disk, &scan, &owner_file, run, rng.u64(..))?;
    let closed = clear_out(&*disk, &scan, &head, owner_file.repairing)?;
    let confirmed = ConfirmedEnd::create(&*disk)?;
    owner_file.end = head.end.position;
    scan.set_aside = owner_file.repairing.take();
    owner_file.write(&*disk)?;
    reserve.finish_start(options.segment_bytes / 16)?;
    marker.update(head.marker_record(), &displaced)?;

    let preallocated = Preallocated::new(owner.clone(), rng, head.segment.number + 1);
    let (incarnation, loss, spared) = (owner_file.incarnation, owner_file.loss, owner_file.spared.clone());
    let log =
        Log::new(reserve, (lock, owner_file), (marker, displaced, confirmed), options, head, closed, preallocated);
    Ok((log, Recovered { incarnation, loss, spared, finding, is_warning, disk, scan, has_room: None }))
}

/// Whether a directory has never held a log. Only lists the directory.
pub fn is_blank(disk: &dyn Disk) -> Result<bool> {
    Ok(Name::list(disk)?.iter().all(|name| matches!(name, Name::Incomplete(_))) && !ConfirmedEnd::exists(disk)?)
}

/// Deletes a directory's log and checkpoints, leaving the directory blank. If a crash interrupts this call, call again.
pub fn erase(disk: &dyn Disk) -> Result<()> {
    let _lock = disk.lock()?.ok_or(Error::Locked)?;
    let names = Name::list(disk)?;
    if ConfirmedEnd::exists(disk)? {
        ConfirmedEnd::remove(disk).and_then(|()| disk.sync())?;
    }
    names.iter().try_for_each(|name| disk.remove(&name.to_string()))?;
    Ok(if names.is_empty() { Ok(()) } else { disk.sync() }?)
}

/// The last flush that the directory has.
fn last_record(scan: &Scan) -> MarkerRecord {
    scan.owner_file.as_ref().map_or(NO_FLUSH, |file| MarkerRecord { run: file.run, end: scan.end.position })
}

/// Whether the directory has every flush that `record` records, or had before any damage.
fn holds(scan: &Scan, record: MarkerRecord) -> bool {
    let is_reached = |file: &OwnerFile| record.run == file.run && record.end <= scan.end.position;
    scan.owner_file
        .as_ref()
        .is_some_and(|file| record == NO_FLUSH || is_reached(file) || file.ancestors.include(record))
}

/// Notes the groups that the log has beyond `record`. A crash kept that flush from the marker, but it counts from now on.
/// The log does not say which records are minor.
fn note_unmarked(disk: &dyn Disk, scan: &Scan, record: MarkerRecord, displaced: &mut Displaced) -> Result<()> {
    for segment in &scan.segments {
        for span in segment.spans.iter().filter(|span| span.end.position > record.end) {
            span.read(disk, segment, |position, entry| {
                if let Some(group) = entry.changed_group().filter(|_| position >= record.end) {
                    displaced.note_group(group);
                }
            })?;
        }
    }
    Ok(())
}

/// What a new loss leaves alone, if the directory is intact and was displaced from this machine. What the earlier ones
/// left alone follows, since the node may have died before its groups had stored that they know of those.
fn spared(scan: &Scan, displaced: &Displaced) -> Option<Vec<Spared>> {
    let old = scan.owner_file.as_ref().filter(|_| scan.damage.is_empty())?;
    let new = Spared { earlier_loss: old.loss, written: displaced.written_since(|record| holds(scan, record))? };
    Some([new].into_iter().chain(old.spared.clone()).take(MAX_SPARING_LOSSES).collect())
}

/// How far a directory can be trusted.
enum Verdict {
    /// The directory is empty. `had_data` is set if a marker shows that the directory once held data.
    Blank {
        had_data: bool,
    },
    /// The directory holds everything that was ever flushed.
    Current,
    /// The directory verifies, but may be an old copy: the marker is missing or outdated, or may be an old copy too.
    Unconfirmed,
    Lost(String),
}

impl Verdict {
    fn reach(scan: &Scan, marker_record: Option<MarkerRecord>) -> Verdict {
        if !scan.damage.is_empty() {
            return Verdict::Lost(scan.damage.join("; "));
        }
        let Some(file) = &scan.owner_file else { return Verdict::Blank { had_data: marker_record.is_some() } };
        let Some(marker_record) = marker_record else { return Verdict::Unconfirmed };
        if file.previous_marker_record == Some(marker_record) {
            // The last start crashed before updating the marker, and so before using its verdict. That verdict still
            // holds.
            Verdict::Current
        } else if (file.ancestors.include(marker_record) && !mutant::on("no-marker-is-outdated"))
            || (mutant::on("any-other-run-is-outdated") && marker_record.run != file.run)
        {
            Verdict::Unconfirmed
        } else if marker_record.run != file.run {
            Verdict::Lost(
                "its freshness marker saw writes of another run that it lacks, so it is probably an old copy".into(),
            )
        } else if marker_record.end > scan.end.position {
            Verdict::Lost(format!(
                "its log is {} bytes behind its freshness marker",
                marker_record.end - scan.end.position
            ))
        } else {
            Verdict::Current
        }
    }

    fn to_owner_file(
        &self,
        scan: &Scan,
        owner: &Owner,
        marker: &FreshnessMarker,
        run: u64,
        rng: &mut Rng,
    ) -> OwnerFile {
        let (old, lost) = (scan.owner_file.as_ref(), matches!(self, Verdict::Lost(_)));
        let vouched = old.filter(|_| matches!(self, Verdict::Current));
        let next_set = || aside_sets(scan).last().map_or(1, |last| last.saturating_add(1));
        let incarnation = vouched.map_or_else(|| rng.u64(1..), |old| old.incarnation);
        let kept_eras = old.filter(|_| !lost);
        OwnerFile {
            owner: owner.clone(),
            incarnation,
            eras: kept_eras.map_or_else(|| Eras::new(incarnation), |old| old.eras.clone()),
            accused_by: None,
            loss: if lost { Some(rng.u64(1..)) } else { old.and_then(|old| old.loss) },
            run,
            has_marker: marker.absence().is_none(),
            ancestors: old.map(|old| old.next_ancestors(scan.end.position, marker.read())).unwrap_or_default(),
            previous_marker_record: marker.read(),
            end: scan.end.position,
            // An interrupted repair is finished under the loss that it has already recorded.
            repairing: old.and_then(|old| old.repairing).or_else(|| lost.then(next_set)),
            spared: old.map(|old| old.spared.clone()).unwrap_or_default(),
        }
    }

    fn describe(&self, marker: &FreshnessMarker, set: Option<u32>) -> String {
        let lost = |how: &str| {
            format!(
                "the data directory has lost data ({how}): this is a new incarnation, which keeps what verifies; \
                 the old files are named {}",
                Name::Aside { set: set.unwrap_or_default(), name: "*".to_owned() }
            )
        };
        let finding = match self {
            Verdict::Lost(how) => lost(how),
            _ if set.is_some() => lost("an earlier repair was interrupted"),
            Verdict::Blank { had_data: false } => "the data directory is blank: this is a new incarnation".to_owned(),
            Verdict::Blank { had_data: true } => {
                "the data directory is blank, and its freshness marker shows that it has lost data: this is a new incarnation"
                    .into()
            }
            Verdict::Current => "the data directory is intact, and its freshness marker shows that it is current".to_owned(),
            Verdict::Unconfirmed => {
                "the data directory is intact, but no freshness marker shows that it is current: this is a new incarnation"
                    .into()
            }
        };
        match marker.absence() {
            Some(reason) => {
                format!("{finding}; every start will be one, because there can be no freshness marker: {reason}")
            }
            None => finding,
        }
    }
}

/// Step 1: makes the files found durable, and deletes leftover temporary files.
fn flush_all(disk: &dyn Disk, scan: &Scan) -> Result<()> {
    // After a failed flush, Linux may keep serving bytes that it will never save unless they are written again. Only
    // the last frame can be affected, because the log writes nothing after a failed flush.
    if let Some((segment, frame)) = scan.last_frame() {
        let file = disk.edit(&Name::Segment(segment.number).to_string())?;
        let places = segment.layout.sectors_of(frame.extent.clone());
        let mut bytes = vec![0; places.end.min(segment.size as usize) - places.start];
        file.read_at(places.start as u64, &mut bytes)?;
        file.write_at(places.start as u64, &bytes)?;
        // Linux may also have dropped those bytes since the scan.
        frame.read(disk, segment, |_, _| ())?;
    }
    // Each flush is a round trip to the device, even if the file has not changed.
    parallel::map(disk.readers(), &scan.names, |name, (): &mut ()| match name {
        Name::Incomplete(_) => disk.remove(&name.to_string()),
        Name::Segment(_) | Name::Checkpoint { .. } => disk.open(&name.to_string())?.sync(),
        Name::Owner | Name::Aside { .. } => Ok(()),
    })?;
    Ok(disk.sync()?)
}

/// Step 3: creates a new segment. In a repair, the segment gets a copy of every usable record.
fn publish_head(disk: &dyn Disk, scan: &Scan, file: &OwnerFile, run: u64, nonce: u64) -> Result<Head> {
    let number = scan.segments.last().map_or(0, |segment| segment.number) + 1;
    let (temp_file, segment) = Writer::create(disk, &file.owner, number, nonce, &RecycledFiles::default())?;
    let mut head = Head::new(segment, scan.end, scan.catalog.clone());
    if file.repairing.is_some() {
        head.catalog.groups.values_mut().for_each(|stored| stored.first_record = None);
    }
    head.catalog.restart(run);
    let mut batch = head.catalog.to_batch();
    let mut append = |batch: &mut Batch| head.append_frame(&[batch], false).map(|_| batch.clear());
    for group in scan.groups().filter(|_| file.repairing.is_some()) {
        for record in scan.read_records(disk, group) {
            let record = record?;
            if batch.len() >= REPAIR_FRAME_BYTES {
                append(&mut batch)?;
            }
            batch.record(group, |bytes| bytes.extend(record));
        }
    }
    append(&mut batch)?;
    temp_file.publish(disk, &*head.segment.file)?;
    Ok(head)
}

/// Step 4: deletes or sets aside the files that `head` does not need, and returns the segments that are kept.
fn clear_out(disk: &dyn Disk, scan: &Scan, head: &Head, set: Option<u32>) -> io::Result<VecDeque<Closed>> {
    let first_record = head.catalog.first_record().filter(|_| set.is_none());
    let closed: VecDeque<_> = (scan.segments.iter())
        .filter_map(|segment| Some(Closed { number: segment.number, end: segment.spans.last()?.end.position }))
        .skip_while(|segment| first_record.is_none_or(|first| segment.end <= first))
        .collect();
    let checkpoints = head.catalog.checkpoints().flat_map(|(group, files)| files.iter().map(move |it| it.name(group)));
    let needed: BTreeSet<_> = closed.iter().map(|segment| Name::Segment(segment.number)).chain(checkpoints).collect();
    let first_set = aside_sets(scan).next();

    for name in scan.names.iter().filter(|name| !needed.contains(name)) {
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

/// The set number of each set-aside file, in order.
fn aside_sets(scan: &Scan) -> impl Iterator<Item = u32> {
    scan.names.iter().filter_map(|name| if let Name::Aside { set, .. } = name { Some(*set) } else { None })
}
