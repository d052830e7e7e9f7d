//! The file `confirmed`: the log's end at the last flush of data that was confirmed.
//!
//! A disk that undoes a flush leaves the segment as if the power had failed before that write, and a power cut takes the
//! freshness marker. So the end is flushed to this file too, after the frame and before the write is confirmed. A disk
//! that undoes either flush alone then has every confirmed write, or a known loss.
//!
//! The file can only show a loss. One that is missing, torn, or of another run counts for nothing.

use std::io;

use crate::Result;
use crate::disk::{Disk, File};
use crate::file_header::{self, Magic, THIRD_FORMAT};
use crate::marker::MarkerRecord;

const FILE_NAME: &str = "confirmed";
const MAGIC: &Magic = b"edkv-end";
/// Room for the longest record, so that no later write needs space.
const FILE_BYTES: usize = 64;

/// The file, open for writing.
pub(crate) struct ConfirmedEnd(Box<dyn File>);

impl ConfirmedEnd {
    pub(crate) fn read(disk: &dyn Disk) -> Result<Option<MarkerRecord>> {
        let bytes = match disk.open(FILE_NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?.salvage_all()?,
        };
        Ok(file_header::unwrap_in(THIRD_FORMAT, MAGIC, &bytes)?.map(|(record, _)| record))
    }

    /// The file is made after the log's others, so by itself it shows that those are lost.
    pub(crate) fn exists(disk: &dyn Disk) -> io::Result<bool> {
        Ok(disk.list()?.iter().any(|name| name == FILE_NAME))
    }

    /// Makes a new file with no record, durably. The old one may have a bad sector.
    pub(crate) fn create(disk: &dyn Disk) -> io::Result<Self> {
        Self::remove(disk)?;
        let file = disk.create(FILE_NAME)?;
        file.write_at(0, &[0; FILE_BYTES])?;
        file.sync()?;
        disk.sync().map(|()| Self(file))
    }

    pub(crate) fn remove(disk: &dyn Disk) -> io::Result<()> {
        match disk.remove(FILE_NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }

    /// Stores `record`, whose frames must be durable already.
    pub(crate) fn flush(&self, record: MarkerRecord) -> io::Result<()> {
        match self.0.write_at(0, &file_header::wrap_in(THIRD_FORMAT, MAGIC, &record)) {
            // Only a copy-on-write file system needs room for this, and there the frame may be a delete that makes room.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(()),
            written => written.and_then(|()| self.0.sync()),
        }
    }
}
