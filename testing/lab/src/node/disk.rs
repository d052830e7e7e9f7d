//! The faults that strike a node's disk. All but a full disk are done to a node that is down.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use edkv_log::RealDisk;
use rustix::process::{Resource, Rlimit, prlimit};

use super::{Node, Process};

/// The limit on file size binds the file that a node prints to as well, and its last words must fit.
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
    /// Empties its disk.
    pub fn wipe_disk(&self) -> Result<()> {
        self.ensure_down()?;
        Ok(remove_tree(&self.data_dir())?)
    }

    /// Takes a copy of its disk for [`Node::restore_disk`], in place of any earlier one.
    pub fn save_disk(&self) -> Result<()> {
        self.ensure_down()?;
        replace_tree(&self.saved_dir(), &self.data_dir())
    }

    /// Puts the saved copy in place of its disk.
    pub fn restore_disk(&self) -> Result<()> {
        self.ensure_down()?;
        replace_tree(&self.data_dir(), &self.saved_dir())
    }

    /// Deletes its freshness marker, as a reboot would.
    pub fn delete_marker(&self) -> Result<()> {
        self.ensure_down()?;
        Ok(remove_tree(&self.runtime_dir())?)
    }

    /// Inverts a byte that a restart needs, `fraction` of the way through the newest segment or each checkpoint.
    pub fn damage_disk(&self, kind: DiskFile, fraction: f64) -> Result<()> {
        self.ensure_down()?;
        let targets: Vec<(PathBuf, u64)> = match kind {
            // Segments are reused, so only the log itself can tell which of their bytes still mean something.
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

    /// Makes a running node's disk all but full until its next start: no file takes a write beyond its first few
    /// kilobytes, or the length of [`Node::log`] if that is more.
    pub fn fill_disk(&self) -> Result<()> {
        let mut process = self.process.lock();
        let pid = process.as_mut().and_then(Process::pid).with_context(|| format!("{} is not running", self.id))?;
        let limit = Some(fs::metadata(self.log_path())?.len() + ROOM_FOR_LAST_WORDS);
        prlimit(Some(pid), Resource::Fsize, Rlimit { current: limit, maximum: limit })?;
        Ok(())
    }

    /// Its files of one kind, in order of name.
    pub fn files(&self, kind: DiskFile) -> Result<Vec<PathBuf>> {
        let mut files = files_under(&self.data_dir())?;
        files.retain(|path| kind.matches(path));
        files.sort();
        Ok(files)
    }

    /// The total length of the files on its disk.
    pub fn disk_bytes(&self) -> Result<u64> {
        // A running node may delete a file between the listing and the question.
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
