//! The freshness marker: a record, kept off the disk, of how far the log has been flushed.
//!
//! Nothing on a disk can prove that the disk is current, because a restored backup would hold the same proof. So after
//! every flush, the log's end is written to a file on tmpfs. That file survives a process crash but not a reboot, and
//! is in no backup. The marker is never synced, so a marker that survived a reboot could be stale, and would make an
//! old disk look current.
//!
//! So would a marker that went back in time with its disk, as in a snapshot of the machine. Each record therefore
//! has a [`Stamp`] of the machine's clocks. A marker whose stamp does not fit can still show a loss, but no
//! longer shows that the disk is current.
//!
//! Linux sets a file's time before it copies a write's bytes, so a kill between the two spoils the stamp too. Each record
//! is therefore written again, to a *twin* file. A kill can spoil one of the two, and putting back a copy spoils both.

use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::disk::{File, open_in_memory};
use crate::displaced::Displaced;
use crate::file_header::{self, FIRST_FORMAT, Magic, THIRD_FORMAT};
use crate::{Owner, Position, RealDisk, migration};

pub(crate) const MAGIC: &Magic = b"edkv-mrk";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// How far two readings of one moment may differ. Only a stall between two system calls makes them differ at all.
const TOLERANCE_MS: u64 = 1000;
/// How long after its stamp a marker may have been written. Only a copy that is put back within this time can pass for
/// the original, and that leaves no time for a flush, the end of the node and the copying of its disk.
const MAX_WRITE_MS: i64 = 10;
/// How often a marker is written, if each write takes longer than that. A start after the last would count as a reboot.
const MAX_ATTEMPTS: usize = 8;

/// The log of `run` was flushed up to `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MarkerRecord {
    pub(crate) run: u64,
    pub(crate) end: Position,
}

/// When a marker was written, and when by the same wall clock the machine had booted, in Unix milliseconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stamp {
    written: i64,
    booted: i64,
    /// The inode of the file that was written. A copy has another, however soon it was made.
    inode: u64,
}

impl Stamp {
    fn now(inode: u64) -> Stamp {
        let [wall, uptime] = [ClockId::Realtime, ClockId::Boottime].map(clock_gettime);
        let written = millis(wall.tv_sec, wall.tv_nsec);
        Stamp { written, booted: written - millis(uptime.tv_sec, uptime.tv_nsec), inode }
    }

    /// Whether the marker is still `as_found` as when it was stamped. A file that is copied back was last changed later
    /// than its stamp says. A machine that resumes from a snapshot has missed some uptime, so once its wall clock has
    /// been set right, it seems to have booted later.
    fn fits(self, as_found: Stamp) -> bool {
        self.inode == as_found.inode
            && (-(TOLERANCE_MS as i64)..=MAX_WRITE_MS).contains(&(as_found.written - self.written))
            && self.booted.abs_diff(as_found.booted) <= TOLERANCE_MS
    }
}

fn millis(seconds: i64, nanos: i64) -> i64 {
    seconds * 1000 + nanos / 1_000_000
}

/// What a marker's file holds. It is written from borrowed parts.
#[derive(Serialize, Deserialize)]
pub(crate) struct Contents<Text, Disks> {
    pub(crate) boot: Text,
    pub(crate) record: MarkerRecord,
    /// `None` in a simulation.
    pub(crate) stamp: Option<Stamp>,
    /// The disks that were displaced before `record`.
    pub(crate) displaced: Disks,
}

/// The freshness marker of one data directory, or the reason why there is none. Without a marker, every start is a new
/// incarnation.
pub struct FreshnessMarker(Result<Present, String>);

struct Present {
    boot: String,
    main: MarkerFile,
    /// Written after `main`, and so never ahead of it. `None` in a simulation.
    twin: Option<MarkerFile>,
}

struct MarkerFile {
    file: Box<dyn File>,
    /// The file's directory and name. `None` in a simulation.
    place: Option<(PathBuf, String)>,
    /// The stamp that the kernel's own record of the file, and the clocks, gave at this start. `None` in a simulation.
    as_found: Option<Stamp>,
}

/// What a start finds in a marker.
struct Reading {
    record: MarkerRecord,
    displaced: Displaced,
    /// Whether a stamp shows that the record has not been put back.
    fits: bool,
}

impl FreshnessMarker {
    /// Opens or creates the marker for `data` in `directory`, creating `directory` if necessary. There is no marker if
    /// `directory` is not on tmpfs, is not private to this user, or cannot be used.
    /// [`Recovered::finding`](crate::Recovered::finding) then gives the reason.
    pub fn find(directory: impl AsRef<Path>, owner: &Owner, data: &RealDisk) -> FreshnessMarker {
        FreshnessMarker::of(Present::find(directory.as_ref(), owner, data))
    }

    /// Makes a change of `generation` count as a reboot. A hypervisor changes that number when it restores the machine.
    /// Zero is the same as no generation.
    #[must_use]
    pub fn in_generation(mut self, generation: u64) -> FreshnessMarker {
        if let Some(present) = self.0.as_mut().ok().filter(|_| generation != 0) {
            present.boot += &generation.to_string();
        }
        self
    }

    /// A marker for simulations, kept on its own in-memory disk. To simulate a reboot, pass a new, empty disk.
    #[cfg(feature = "test-hooks")]
    pub fn on(tmpfs: &crate::MemDisk) -> FreshnessMarker {
        use crate::Disk;
        let file = tmpfs.edit("marker").or_else(|_| tmpfs.create("marker"));
        let main = file.and_then(|file| MarkerFile::new(file, None));
        FreshnessMarker::of(main.map(|main| Present { boot: String::new(), main, twin: None }))
    }

    fn of(found: io::Result<Present>) -> FreshnessMarker {
        FreshnessMarker(found.map_err(|error| error.to_string()))
    }

    /// The reason why there is no marker, if there is none.
    pub(crate) fn absence(&self) -> Option<&str> {
        self.0.as_ref().err().map(String::as_str)
    }

    /// Fails if a later release wrote the marker. Such a marker must not count as missing, or be overwritten.
    pub(crate) fn refuse_newer(&self) -> crate::Result<()> {
        self.0.iter().try_for_each(|present| present.main.contents().map(drop))
    }

    /// The last record written since the machine booted, unless the record is missing or damaged.
    pub(crate) fn read(&self) -> Option<MarkerRecord> {
        self.reading().map(|reading| reading.record)
    }

    /// Whether the marker may have gone back in time since it was written. A step of the wall clock looks the same.
    pub(crate) fn may_be_rolled_back(&self) -> bool {
        self.reading().is_some_and(|reading| !reading.fits)
    }

    /// The disks that were displaced before the last record.
    pub(crate) fn displaced(&self) -> Displaced {
        self.reading().map(|reading| reading.displaced).unwrap_or_default()
    }

    pub(crate) fn update(&self, record: MarkerRecord, displaced: &Displaced) -> io::Result<()> {
        let Ok(Present { boot, main, twin }) = &self.0 else { return Ok(()) };
        [main].into_iter().chain(twin).try_for_each(|file| file.write(boot, record, displaced))
    }

    /// Creates any file again that has been deleted, as logind does to a user's files at a logout. If this returns true,
    /// [update](Self::update) the marker.
    pub(crate) fn restore_files(&mut self) -> bool {
        let Ok(Present { main, twin, .. }) = &mut self.0 else { return false };
        let mut is_restored = false;
        for file in [main].into_iter().chain(twin) {
            if let Some(new) = file.replacement() {
                (*file, is_restored) = (new, true);
            }
        }
        is_restored
    }

    /// The later of the two files' records shows a loss, and either file's stamp may vouch.
    fn reading(&self) -> Option<Reading> {
        let Present { boot, main, twin } = self.0.as_ref().ok()?;
        let main = main.read(boot)?;
        Some(match twin.as_ref().and_then(|twin| twin.read(boot)).filter(|twin| twin.record.run == main.record.run) {
            Some(twin) if twin.record.end > main.record.end => twin,
            Some(twin) => Reading { fits: main.fits || twin.fits, ..main },
            None => main,
        })
    }
}

/// The kernel's id for this boot of the machine.
pub fn boot_id() -> io::Result<String> {
    std::fs::read_to_string(BOOT_ID).map_err(|error| io::Error::other(format!("{BOOT_ID}: {error}")))
}

impl Present {
    fn find(directory: &Path, owner: &Owner, data: &RealDisk) -> io::Result<Present> {
        let boot = boot_id()?;
        let cluster: String = owner.cluster.chars().filter(char::is_ascii_alphanumeric).take(64).collect();
        let place = crc32fast::hash(&[owner.cluster.as_bytes(), data.path().as_os_str().as_bytes()].concat());
        let find =
            |extension| MarkerFile::find(directory, &format!("{cluster}-{}-{place:08x}.{extension}", owner.node));
        Ok(Present { boot, main: find("marker")?, twin: Some(find("twin")?) })
    }
}

impl MarkerFile {
    fn find(directory: &Path, name: &str) -> io::Result<MarkerFile> {
        let file = open_in_memory(directory, name)?;
        // No program can set the time of a file's last change of status.
        let status = directory.join(name).symlink_metadata()?;
        let written = millis(status.ctime(), status.ctime_nsec());
        let found = MarkerFile::new(file, Some(Stamp { written, ..Stamp::now(status.ino()) }))?;
        Ok(MarkerFile { place: Some((directory.to_owned(), name.to_owned())), ..found })
    }

    fn new(file: Box<dyn File>, as_found: Option<Stamp>) -> io::Result<MarkerFile> {
        // Allocate the file's single page now. A full tmpfs then means running without a marker, instead of a fatal
        // error at a later flush.
        if file.size()? == 0 {
            file.write_at(0, &MAGIC[..1])?;
        }
        Ok(MarkerFile { file, place: None, as_found })
    }

    /// The file that now has this one's name, if this one has lost the name and another can be had.
    fn replacement(&self) -> Option<MarkerFile> {
        let ((directory, name), as_found) = self.place.as_ref().zip(self.as_found)?;
        let is_there = directory.join(name).symlink_metadata().is_ok_and(|status| status.ino() == as_found.inode);
        if is_there { None } else { MarkerFile::find(directory, name).ok() }
    }

    /// Returns `None` if the file is damaged or cannot be read.
    fn contents(&self) -> crate::Result<Option<Contents<String, Displaced>>> {
        let bytes = self.file.read_all().unwrap_or_default();
        match file_header::format_of(MAGIC, &bytes) {
            Some(FIRST_FORMAT) => Ok(migration::read_marker(&bytes, self.as_found.is_some())),
            _ => Ok(file_header::unwrap_in(THIRD_FORMAT, MAGIC, &bytes)?.map(|(contents, _)| contents)),
        }
    }

    /// Returns `None` unless the file is intact and of this `boot`.
    fn read(&self, boot: &str) -> Option<Reading> {
        let Contents { record, stamp, displaced, .. } = self.contents().ok()?.filter(|it| it.boot == boot)?;
        let fits = self.as_found.is_none_or(|as_found| stamp.is_some_and(|stamp| stamp.fits(as_found)));
        Some(Reading { record, displaced, fits })
    }

    fn write(&self, boot: &str, record: MarkerRecord, displaced: &Displaced) -> io::Result<()> {
        for _ in 0..MAX_ATTEMPTS {
            let stamp = self.as_found.map(|as_found| Stamp::now(as_found.inode));
            let contents = Contents { boot, record, stamp, displaced };
            self.file.write_at(0, &file_header::wrap_in(THIRD_FORMAT, MAGIC, &contents))?;
            // After a stall, the marker would look like a copy.
            if stamp.is_none_or(|stamp| Stamp::now(stamp.inode).written - stamp.written <= MAX_WRITE_MS) {
                break;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, MemDisk};

    /// A marker that was written just now, as a start would find it after the wall clock had been set `step_ms` ahead.
    fn found_after(step_ms: i64) -> FreshnessMarker {
        let (tmpfs, now) = (MemDisk::new(), Stamp::now(1));
        let marker_at = |as_found| {
            let file = tmpfs.edit("marker").or_else(|_| tmpfs.create("marker")).unwrap();
            let main = MarkerFile::new(file, Some(as_found)).unwrap();
            FreshnessMarker(Ok(Present { boot: String::new(), main, twin: None }))
        };
        marker_at(now).update(MarkerRecord { run: 1, end: 2 }, &Displaced::default()).unwrap();
        marker_at(Stamp { booted: now.booted + step_ms, ..now })
    }

    #[test]
    fn a_marker_of_the_first_format_keeps_its_stamp_and_its_displaced_disks_however_it_is_cut_short() {
        let (now, record, mut displaced) = (Stamp::now(1), MarkerRecord { run: 1, end: 2 }, Displaced::default());
        displaced.push(MarkerRecord { run: 3, end: 4 });
        let headers = [
            file_header::wrap(MAGIC, &("boot", record)),
            file_header::wrap(MAGIC, &now),
            file_header::wrap(MAGIC, &(record, displaced)),
        ];
        for length in 1..=headers.concat().len() {
            let tmpfs = MemDisk::new();
            tmpfs.put_file("marker", headers.concat()[..length].to_vec());
            let main = MarkerFile::new(tmpfs.edit("marker").unwrap(), Some(now)).unwrap();
            let marker = FreshnessMarker(Ok(Present { boot: "boot".into(), main, twin: None }));
            let has_record = marker.read() == Some(record);
            let found = [has_record, has_record && !marker.may_be_rolled_back(), !marker.displaced().is_empty()];
            assert_eq!(found, [1, 2, 3].map(|count| length >= headers[..count].concat().len()));
        }
    }

    #[test]
    fn a_machine_that_has_missed_some_uptime_may_have_been_rolled_back() {
        assert!(!found_after(0).may_be_rolled_back());
        assert!(found_after(60_000).may_be_rolled_back());
        assert!(found_after(60_000).read().is_some(), "it can still show a loss");
    }
}
