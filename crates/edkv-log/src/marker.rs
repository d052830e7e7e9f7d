//! The freshness marker: a record, kept off the disk, of how far the log has been flushed.
//!
//! Nothing on a disk can prove that the disk is current, because a restored backup would hold the same proof. So after
//! every flush, the log's end is written to a file on tmpfs. That file survives a process crash but not a reboot, and
//! is in no backup. The marker is never synced, so a marker that survived a reboot could be stale, and would make an
//! old disk look current.
//!
//! So would a marker that went back in time with its disk, as in a snapshot of the machine. Each record is therefore
//! followed by a [`Stamp`] of the machine's clocks. A marker whose stamp does not fit can still show a loss, but no
//! longer shows that the disk is current.

use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::disk::{Disk, File, open_in_memory};
use crate::displaced::Displaced;
use crate::file_header::{self, Magic};
use crate::{MemDisk, Owner, Position, RealDisk};

const MAGIC: &Magic = b"edkv-mrk";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// How far two readings of one moment may differ. Only a stall between two system calls makes them differ at all.
const TOLERANCE_MS: u64 = 1000;
/// How long after its stamp a marker may have been written. Only a copy that is put back within this time can pass for
/// the original, and that leaves no time for a flush, the end of the node and the copying of its disk.
const MAX_WRITE_MS: i64 = 10;
/// How often a marker is written, if each write takes longer than that. A start after the last would count as a reboot.
const MAX_ATTEMPTS: usize = 8;

/// The marker's contents: the log of `run` was flushed up to `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MarkerRecord {
    pub(crate) run: u64,
    pub(crate) end: Position,
}

/// When a marker was written, and when by the same wall clock the machine had booted, in Unix milliseconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Stamp {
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

/// The freshness marker of one data directory, or the reason why there is none. Without a marker, every start is a new
/// incarnation.
pub struct FreshnessMarker(Result<Present, String>);

struct Present {
    file: Box<dyn File>,
    boot: String,
    /// The stamp that the kernel's own record of the file, and the clocks, gave at this start. `None` in a simulation.
    as_found: Option<Stamp>,
}

impl FreshnessMarker {
    /// Opens or creates the marker for `data` in `directory`, creating `directory` if necessary. There is no marker if
    /// `directory` is not on tmpfs, is not private to this user, or cannot be used.
    /// [`Recovered::finding`](crate::Recovered::finding) then gives the reason.
    pub fn find(directory: impl AsRef<Path>, owner: &Owner, data: &RealDisk) -> FreshnessMarker {
        FreshnessMarker::of(Present::find(directory.as_ref(), owner, data))
    }

    /// A marker for simulations, kept on its own in-memory disk. To simulate a reboot, pass a new, empty disk.
    pub fn on(tmpfs: &MemDisk) -> FreshnessMarker {
        let file = tmpfs.edit("marker").or_else(|_| tmpfs.create("marker"));
        FreshnessMarker::of(file.and_then(|file| Present::new(file, String::new(), None)))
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
        let bytes = self.0.as_ref().ok().and_then(|present| present.file.read_all().ok());
        file_header::refuse_newer(MAGIC, &bytes.unwrap_or_default())
    }

    /// The last record written since the machine booted, unless the record is missing or damaged.
    pub(crate) fn read(&self) -> Option<MarkerRecord> {
        let present = self.0.as_ref().ok()?;
        let bytes = present.file.read_all().ok()?;
        let ((boot, marker_record), _) = file_header::unwrap::<(String, MarkerRecord)>(MAGIC, &bytes).ok()??;
        (boot == present.boot).then_some(marker_record)
    }

    /// Whether the marker may have gone back in time since it was written. A step of the wall clock looks the same.
    pub(crate) fn may_be_rolled_back(&self) -> bool {
        let Ok(Present { file, as_found: Some(as_found), .. }) = &self.0 else { return false };
        let stamp = file.read_all().ok().and_then(|bytes| {
            let (_, length) = file_header::unwrap::<(String, MarkerRecord)>(MAGIC, &bytes).ok()??;
            file_header::unwrap::<Stamp>(MAGIC, &bytes[length..]).ok()?
        });
        stamp.is_none_or(|(stamp, _)| !stamp.fits(*as_found))
    }

    /// The disks that were displaced before the last record. They follow the stamp, with that record again, so that what
    /// is left of a longer marker is never taken for them.
    pub(crate) fn displaced(&self, last_record: MarkerRecord) -> Option<Displaced> {
        let present = self.0.as_ref().ok()?;
        let bytes = present.file.read_all().ok()?;
        let (_, mut start) = file_header::unwrap::<(String, MarkerRecord)>(MAGIC, &bytes).ok()??;
        if present.as_found.is_some() {
            start += file_header::unwrap::<Stamp>(MAGIC, &bytes[start..]).ok()??.1;
        }
        let ((record, displaced), _) =
            file_header::unwrap::<(MarkerRecord, Displaced)>(MAGIC, &bytes[start..]).ok()??;
        (record == last_record).then_some(displaced)
    }

    pub(crate) fn update(&self, marker_record: MarkerRecord, displaced: &Displaced) -> io::Result<()> {
        let Ok(present) = &self.0 else { return Ok(()) };
        for _ in 0..MAX_ATTEMPTS {
            let stamp = present.as_found.map(|as_found| Stamp::now(as_found.inode));
            let mut bytes = file_header::wrap(MAGIC, &(&present.boot, marker_record));
            bytes.extend(stamp.iter().flat_map(|stamp| file_header::wrap(MAGIC, stamp)));
            if !displaced.is_empty() {
                bytes.extend(file_header::wrap(MAGIC, &(marker_record, displaced)));
            }
            present.file.write_at(0, &bytes)?;
            // After a stall, the marker would look like a copy.
            if stamp.is_none_or(|stamp| Stamp::now(stamp.inode).written - stamp.written <= MAX_WRITE_MS) {
                break;
            }
        }
        Ok(())
    }
}

impl Present {
    fn find(directory: &Path, owner: &Owner, data: &RealDisk) -> io::Result<Present> {
        let boot = std::fs::read_to_string(BOOT_ID).map_err(|error| io::Error::other(format!("{BOOT_ID}: {error}")))?;
        let cluster: String = owner.cluster.chars().filter(char::is_ascii_alphanumeric).take(64).collect();
        let place = crc32fast::hash(&[owner.cluster.as_bytes(), data.path().as_os_str().as_bytes()].concat());
        let name = format!("{cluster}-{}-{place:08x}.marker", owner.node);
        let file = open_in_memory(directory, &name)?;
        // No program can set the time of a file's last change of status.
        let status = directory.join(name).symlink_metadata()?;
        let written = millis(status.ctime(), status.ctime_nsec());
        Present::new(file, boot, Some(Stamp { written, ..Stamp::now(status.ino()) }))
    }

    fn new(file: Box<dyn File>, boot: String, as_found: Option<Stamp>) -> io::Result<Present> {
        // Allocate the file's single page now. A full tmpfs then means running without a marker, instead of a fatal
        // error at a later flush.
        if file.size()? == 0 {
            file.write_at(0, &MAGIC[..1])?;
        }
        Ok(Present { file, boot, as_found })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A marker that was written just now, as a start would find it after the wall clock had been set `step_ms` ahead.
    fn found_after(step_ms: i64) -> FreshnessMarker {
        let (tmpfs, now) = (MemDisk::new(), Stamp::now(1));
        let marker_at = |as_found| {
            let file = tmpfs.edit("marker").or_else(|_| tmpfs.create("marker")).unwrap();
            FreshnessMarker::of(Present::new(file, String::new(), Some(as_found)))
        };
        marker_at(now).update(MarkerRecord { run: 1, end: 2 }, &Displaced::default()).unwrap();
        marker_at(Stamp { booted: now.booted + step_ms, ..now })
    }

    #[test]
    fn a_machine_that_has_missed_some_uptime_may_have_been_rolled_back() {
        assert!(!found_after(0).may_be_rolled_back());
        assert!(found_after(60_000).may_be_rolled_back());
        assert!(found_after(60_000).read().is_some(), "it can still show a loss");
    }
}
