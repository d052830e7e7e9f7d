//! Files of a node that are pipes, such as `--password-file <(...)`.
//!
//! A pipe can be read only once, but a node may [start again](crate::serve) with the same flags. So the node keeps what a
//! pipe held in a file in memory, whose descriptor outlives the `exec`, and finds that file again by its name.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::IntoRawFd;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::{MemfdFlags, memfd_create};

const DESCRIPTORS: &str = "/proc/self/fd";
/// More than any of a node's files may have.
const MAX_BYTES: u64 = 17 << 20;

/// Gives `path` to `read`, or else a copy if `path` is a pipe. No two files of a node may have the same `role`.
pub(crate) fn load<T>(role: &str, path: &Path, read: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
    let name = format!("edkv-{role}");
    let copy = match find_copy(&name) {
        Some(copy) => Ok(copy),
        None if path.metadata().is_ok_and(|it| it.file_type().is_fifo()) => make_copy(&name, path),
        None => return read(path),
    };
    copy.and_then(|copy| read(&copy)).with_context(|| format!("in the pipe {}", path.display()))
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
