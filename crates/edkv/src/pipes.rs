//! Files of a node that are pipes, such as `--password-file <(...)` or `--tls-key <(...)`.
//!
//! A pipe can be read only once, but a node may [start again](crate::serve) with the same flags. So the node keeps what a
//! pipe held in a file in memory, whose descriptor outlives the `exec`, and finds that file again by its name.

use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, Read};
use std::os::fd::IntoRawFd;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::{MemfdFlags, memfd_create};

const DESCRIPTORS: &str = "/proc/self/fd";
/// More than any of a node's files may have.
const MAX_BYTES: u64 = 17 << 20;

/// Gives `path` to `read`, or else a copy if `path` is a pipe.
pub(crate) fn load<T>(path: &Path, read: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
    load_all([path], |[path]| read(path))
}

/// Like [`load`], for files that are read together. They may name one pipe twice.
pub(crate) fn load_all<T, const N: usize>(paths: [&Path; N], read: impl FnOnce([&Path; N]) -> Result<T>) -> Result<T> {
    let mut copies = Vec::new();
    for path in paths {
        copies.push(copy_of(path).with_context(|| format!("cannot read the pipe {}", path.display()))?);
    }
    let outcome = read(std::array::from_fn(|place| copies[place].as_deref().unwrap_or(paths[place])));
    let pipes = paths.iter().zip(&copies).filter_map(|(path, copy)| Some((path.display(), copy.as_ref()?.display())));
    let pipes = Vec::from_iter(pipes.map(|(path, copy)| format!("in the pipe {path}, which is kept as {copy}")));
    if pipes.is_empty() { outcome } else { outcome.context(pipes.join(", or ")) }
}

/// The copy of what `path` held, if that is or was a pipe.
fn copy_of(path: &Path) -> Result<Option<PathBuf>> {
    // A path may be longer than the name of a file in memory.
    let mut hasher = DefaultHasher::new();
    path.hash(&mut hasher);
    let name = format!("edkv-pipe-{:016x}", hasher.finish());
    match find_copy(&name) {
        None if path.metadata().is_ok_and(|it| it.file_type().is_fifo()) => make_copy(&name, path).map(Some),
        copy => Ok(copy),
    }
}

fn find_copy(name: &str) -> Option<PathBuf> {
    let target = PathBuf::from(format!("/memfd:{name} (deleted)"));
    let mut links = fs::read_dir(DESCRIPTORS).ok()?.flatten().map(|entry| entry.path());
    links.find(|link| link.read_link().is_ok_and(|it| it == target))
}

fn make_copy(name: &str, pipe: &Path) -> Result<PathBuf> {
    let mut copy = File::from(memfd_create(name, MemfdFlags::empty())?);
    io::copy(&mut File::open(pipe)?.take(MAX_BYTES), &mut copy)?;
    Ok(Path::new(DESCRIPTORS).join(copy.into_raw_fd().to_string()))
}
