//! The faults that strike a node's disk. All but a full disk are done to a node that is down.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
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

    /// Deletes its witness, as a reboot would.
    pub fn forget_witness(&self) -> Result<()> {
        self.ensure_down()?;
        Ok(remove_tree(&self.witness_dir())?)
    }

    /// Inverts one byte of the fullest file of a kind, `fraction` of the way through it. Returns the file's path.
    pub fn damage_disk(&self, kind: DiskFile, fraction: f64) -> Result<PathBuf> {
        self.ensure_down()?;
        let files = self.files(kind)?.into_iter().map(|path| Ok((fs::read(&path)?, path)));
        let fullest = files.collect::<io::Result<Vec<_>>>()?.into_iter().max_by_key(|(bytes, _)| used_length(bytes));
        let (mut bytes, path) = fullest.with_context(|| format!("{} has no {kind:?} file yet", self.id))?;
        let last = used_length(&bytes).checked_sub(1).context("there is nothing in the file to damage")?;
        bytes[(last as f64 * fraction.clamp(0.0, 1.0)) as usize] ^= 0xff;
        fs::write(&path, bytes)?;
        Ok(path)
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
        self.rig.dir.join(format!("{}.saved", self.id))
    }

    fn ensure_down(&self) -> Result<()> {
        ensure!(self.pid().is_none(), "kill or stop {} before touching its disk", self.id);
        Ok(())
    }
}

/// A file's length without the zeros at its end, which are space set aside and not yet written.
fn used_length(bytes: &[u8]) -> usize {
    bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)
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
