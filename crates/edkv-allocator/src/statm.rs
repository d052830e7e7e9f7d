//! The size of the process in memory, as the kernel counts it. Nothing here allocates.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;

static STATM: OnceLock<File> = OnceLock::new();

/// Without this, or without `/proc`, the process counts as holding nothing.
pub(super) fn open() {
    _ = File::open("/proc/self/statm").map(|file| STATM.set(file));
}

pub(super) fn bytes() -> u64 {
    let read = || {
        let mut line = [0; 128];
        let len = STATM.get()?.read_at(&mut line, 0).ok()?;
        str::from_utf8(&line[..len]).ok()?.split(' ').nth(1)?.parse::<u64>().ok()
    };
    read().map_or(0, |pages| pages * rustix::param::page_size() as u64)
}
