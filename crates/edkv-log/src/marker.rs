//! The freshness marker: evidence, kept off the disk, of how far the disk has got.
//!
//! Nothing on a disk can show that the disk is current, because a restored copy would hold the same evidence. So after
//! every flush the log's end is noted in a file in memory, which outlives the process but not the machine, and which
//! no backup includes. A freshness marker that could survive a reboot could fall behind, and would then vouch for an old disk.

use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::disk::{Disk, File, open_in_memory};
use crate::file_header::{self, Magic};
use crate::{MemDisk, Owner, Position, RealDisk};

const MAGIC: &Magic = b"edkv-mrk";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// What a freshness marker says: that the log of this run was flushed up to here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MarkerRecord {
    pub(crate) run: u64,
    pub(crate) end: Position,
}

/// The freshness marker of one data directory, or the reason why it has none. Without one, every start is a new incarnation.
pub struct FreshnessMarker(Result<Present, String>);

struct Present {
    file: Box<dyn File>,
    boot: String,
}

impl FreshnessMarker {
    /// The freshness marker of `data`, kept in `directory`, which is made if it is missing. If that is not in memory, is not
    /// this user's alone or cannot be used, there is no freshness marker, and
    /// [`Recovered::finding`](crate::Recovered::finding) will say why.
    pub fn find(directory: impl AsRef<Path>, owner: &Owner, data: &RealDisk) -> FreshnessMarker {
        FreshnessMarker::of(Present::find(directory.as_ref(), owner, data))
    }

    /// A freshness marker for simulations, kept on a disk of its own. To imitate a reboot, use a new, empty one.
    pub fn on(tmpfs: &MemDisk) -> FreshnessMarker {
        let file = tmpfs.edit("marker").or_else(|_| tmpfs.create("marker"));
        FreshnessMarker::of(file.and_then(|file| Present::new(file, String::new())))
    }

    fn of(found: io::Result<Present>) -> FreshnessMarker {
        FreshnessMarker(found.map_err(|error| error.to_string()))
    }

    /// Why there is no freshness marker, if there is none.
    pub(crate) fn absence(&self) -> Option<&str> {
        self.0.as_ref().err().map(String::as_str)
    }

    /// What was last noted since the machine booted, unless it is gone or damaged.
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
        // Claims the file's one page now, so that a full tmpfs costs us the freshness marker and not, later, the process.
        if file.size()? == 0 {
            file.write_at(0, &MAGIC[..1])?;
        }
        Ok(Present { file, boot })
    }
}
