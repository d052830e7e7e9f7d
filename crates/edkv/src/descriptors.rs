//! Room for a process's sockets and files, made before it needs any.
//!
//! Linux doubles a process's table of descriptors whenever it is full. Once there are threads, each doubling waits for
//! every core to let go of the old table, and for those tens of milliseconds any thread that opens something stands
//! still. With one thread it is free.

use std::io;

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The table is grown to hold this many, which takes 128 KiB of the kernel's memory. It can still grow further.
const EXPECTED: u64 = 16_384;

/// Lifts the usual limit of 1,024 as far as it may go, and grows the table. Call it before starting any thread.
pub(crate) fn make_room() -> io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let highest = maximum.unwrap_or(EXPECTED).min(EXPECTED) - 1;
    // The table stays as it is when the descriptor is closed again.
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
