//! Raising the limit on open files, and growing the descriptor table in advance.
//!
//! Linux doubles a process's descriptor table whenever the table is full. In a process with several threads, each
//! doubling waits for every core to stop using the old table, and blocks any thread that opens a descriptor for tens of
//! milliseconds. While the process has one thread, growing the table costs nothing.

use std::io;

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The table is grown to this many descriptors, which takes 128 KiB of kernel memory. The table can still grow further.
const EXPECTED: u64 = 16_384;

/// Raises the soft limit on open files to the hard limit, and grows the table. Call this before starting any thread.
pub(crate) fn make_room() -> io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let highest = maximum.unwrap_or(EXPECTED).min(EXPECTED) - 1;
    // The table keeps its size after the descriptor is closed.
    drop(fcntl_dupfd_cloexec(io::stderr(), highest as i32)?);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_table_has_room_afterwards() {
        make_room().unwrap();
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let size: u64 = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap().trim().parse().unwrap();
        assert!(size >= EXPECTED.min(getrlimit(Resource::Nofile).current.unwrap()), "it holds {size}");
    }
}
