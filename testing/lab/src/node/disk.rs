//! Disk faults. All but a full disk and a limit on file size require the node to be down.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use edkv_log::RealDisk;
use rustix::process::{Resource, Rlimit, prlimit};

use super::{Node, Process};

/// The limit on file size also applies to the node's log file, so leave room for the node's final messages.
const ROOM_FOR_LAST_WORDS: u64 = 4 << 10;

/// A kind of file in a data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFile {
    /// A segment of the write-ahead log.
    Log,
    /// A checkpoint of committed state.
    Checkpoint,
}

impl DiskFile {
    fn matches(self, path: &Path) -> bool {
        let prefix = match self {
            Self::Log => "segment-",
            Self::Checkpoint => "checkpoint-",
        };
        path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(prefix))
    }
}

impl Node {
    /// Empties the node's disk.
    pub fn wipe_disk(&self) -> Result<()> {
        self.ensure_down()?;
        Ok(remove_tree(&self.data_dir())?)
    }

    /// Copies the node's disk for [`Node::restore_disk`], replacing any earlier copy.
    pub fn save_disk(&self) -> Result<()> {
        self.ensure_down()?;
        replace_tree(&self.saved_dir(), &self.data_dir())
    }

    /// Replaces the node's disk with the saved copy.
    pub fn restore_disk(&self) -> Result<()> {
        self.ensure_down()?;
        replace_tree(&self.data_dir(), &self.saved_dir())
    }

    /// Deletes the node's freshness marker, as a reboot would.
    pub fn delete_marker(&self) -> Result<()> {
        self.ensure_down()?;
        Ok(remove_tree(&self.runtime_dir())?)
    }

    /// Inverts a byte that a restart needs, at `fraction` of the way through the newest segment or through each
    /// checkpoint.
    pub fn damage_disk(&self, kind: DiskFile, fraction: f64) -> Result<()> {
        self.ensure_down()?;
        let targets: Vec<(PathBuf, u64)> = match kind {
            // Segments are recycled, so only the log itself knows which bytes are in use.
            DiskFile::Log => {
                let segments = edkv_log::inspect(&RealDisk::existing(self.data_dir())?)?.segments;
                let newest = segments.iter().rfind(|segment| segment.frames > 0);
                newest.map(|segment| (self.data_dir().join(&segment.name), segment.used_bytes)).into_iter().collect()
            }
            DiskFile::Checkpoint => {
                let with_length = |path: PathBuf| path.metadata().map(|file| (path, file.len()));
                self.files(kind)?.into_iter().map(with_length).collect::<io::Result<_>>()?
            }
        };
        ensure!(!targets.is_empty(), "{} has no {kind:?} to damage yet", self.id);
        for (path, length) in targets {
            invert_byte(&path, (length.saturating_sub(1) as f64 * fraction.clamp(0.0, 1.0)) as u64)?;
        }
        Ok(())
    }

    /// Simulates another program that takes all the free space, and any that the node frees. Every write that needs a
    /// new block fails with `ENOSPC`, until the next [`Node::set_disk_size`].
    pub fn fill_disk(&self) -> Result<()> {
        const DISK_BYTES: u64 = 1 << 40;
        self.set_disk_size(DISK_BYTES, DISK_BYTES)
    }

    /// Makes a running node's writes fail for good with `EFBIG`, until its next start. That happens beyond a few
    /// kilobytes past the current length of [`Node::log`], in any file.
    pub fn limit_file_size(&self) -> Result<()> {
        let mut process = self.process.lock();
        let pid = process.as_mut().and_then(Process::pid).with_context(|| format!("{} is not running", self.id))?;
        let limit = Some(fs::metadata(self.log_path())?.len() + ROOM_FOR_LAST_WORDS);
        prlimit(Some(pid), Resource::Fsize, Rlimit { current: limit, maximum: limit })?;
        Ok(())
    }

    /// The node's files of one kind, sorted by name.
    pub fn files(&self, kind: DiskFile) -> Result<Vec<PathBuf>> {
        let mut files = files_under(&self.data_dir())?;
        files.retain(|path| kind.matches(path));
        files.sort();
        Ok(files)
    }

    /// The total size of the files on the node's disk.
    pub fn disk_bytes(&self) -> Result<u64> {
        // A running node may delete a file between the listing and the `stat`.
        Ok(files_under(&self.data_dir())?.iter().filter_map(|path| path.metadata().ok()).map(|file| file.len()).sum())
    }

    fn saved_dir(&self) -> PathBuf {
        self.fixture.dir.join(format!("{}.saved", self.id))
    }

    fn ensure_down(&self) -> Result<()> {
        ensure!(self.pid().is_none(), "kill or stop {} before touching its disk", self.id);
        Ok(())
    }
}

fn invert_byte(path: &Path, offset: u64) -> io::Result<()> {
    let (file, mut byte) = (File::options().read(true).write(true).open(path)?, [0]);
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[!byte[0]], offset)
}

fn files_under(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() { files.extend(files_under(&entry.path())?) } else { files.push(entry.path()) }
    }
    Ok(files)
}

fn remove_tree(dir: &Path) -> io::Result<()> {
    fs::remove_dir_all(dir).or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn replace_tree(dir: &Path, source: &Path) -> Result<()> {
    let files = files_under(source).with_context(|| format!("cannot copy {}", source.display()))?;
    remove_tree(dir)?;
    for file in files {
        let copy = dir.join(file.strip_prefix(source)?);
        fs::create_dir_all(copy.parent().unwrap_or(dir))?;
        fs::copy(file, copy)?;
    }
    Ok(())
}
