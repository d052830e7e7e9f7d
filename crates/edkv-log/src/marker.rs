//! The freshness marker: a record, kept off the disk, of how far the log has been flushed.
//!
//! Nothing on a disk can prove that the disk is current, because a restored backup would hold the same proof. So after
//! every flush, the log's end is written to a file on tmpfs. That file survives a process crash but not a reboot, and
//! is in no backup. The marker is never synced, so a marker that survived a reboot could be stale, and would make an
//! old disk look current.

use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::disk::{Disk, File, open_in_memory};
use crate::file_header::{self, Magic};
use crate::{MemDisk, Owner, Position, RealDisk};

const MAGIC: &Magic = b"edkv-mrk";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// The marker's contents: the log of `run` was flushed up to `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MarkerRecord {
    pub(crate) run: u64,
    pub(crate) end: Position,
}

/// The freshness marker of one data directory, or the reason why there is none. Without a marker, every start is a new
/// incarnation.
pub struct FreshnessMarker(Result<Present, String>);

struct Present {
    file: Box<dyn File>,
    boot: String,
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
        FreshnessMarker::of(file.and_then(|file| Present::new(file, String::new())))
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

    pub(crate) fn update(&self, marker_record: MarkerRecord) -> io::Result<()> {
        let Ok(present) = &self.0 else { return Ok(()) };
        present.file.write_at(0, &file_header::wrap(MAGIC, &(&present.boot, marker_record)))
    }
}

impl Present {
    fn find(directory: &Path, owner: &Owner, data: &RealDisk) -> io::Result<Present> {
        let boot = std::fs::read_to_string(BOOT_ID).map_err(|error| io::Error::other(format!("{BOOT_ID}: {error}")))?;
        let cluster: String = owner.cluster.chars().filter(char::is_ascii_alphanumeric).take(64).collect();
        let place = crc32fast::hash(&[owner.cluster.as_bytes(), data.path().as_os_str().as_bytes()].concat());
        let name = format!("{cluster}-{}-{place:08x}.marker", owner.node);
        Present::new(open_in_memory(directory, &name)?, boot)
    }

    fn new(file: Box<dyn File>, boot: String) -> io::Result<Present> {
        // Allocate the file's single page now. A full tmpfs then means running without a marker, instead of a fatal
        // error at a later flush.
        if file.size()? == 0 {
            file.write_at(0, &MAGIC[..1])?;
        }
        Ok(Present { file, boot })
    }
}
