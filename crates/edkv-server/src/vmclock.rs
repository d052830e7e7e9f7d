//! Asks the hypervisor whether this machine has been restored from a snapshot.
//!
//! A snapshot with memory takes the process, its disk, its freshness marker and its clocks back together, so nothing in
//! the machine differs. But some hypervisors share a *VMClock* page with the guest, and change its *generation* before a
//! restored machine runs. Linux lets a process map that page. The layout is in Linux's `include/uapi/linux/vmclock-abi.h`.
//!
//! Every request and message is handled with a new reading of the clock, so each reading [checks](check) the generation.
//! The page also has a *disruption marker*, which changes when the machine's clocks may have missed some time.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use parking_lot::Mutex;
use rustix::mm::{MapFlags, ProtFlags, mmap};

const USUAL_DEVICE: &str = "/dev/vmclock0";
const MAGIC: &[u8] = b"VCLK";
// The offsets of the page's fields, which are little-endian.
const VERSION: usize = 8;
const DISRUPTION: usize = 16;
const FLAGS: usize = 24;
const GENERATION: usize = 104;
const KNOWN_BYTES: usize = GENERATION + 8;
const HAS_GENERATION: u16 = 1 << 8;

static WATCH: OnceLock<Watch> = OnceLock::new();

/// A VMClock device to watch.
#[derive(Clone, Debug)]
pub struct VmClock {
    /// A device that must report restores. Without one, the usual device is watched if it can be.
    pub path: Option<PathBuf>,
    /// Ends or replaces the process at once. The first thread to notice a restore calls this, and the others wait.
    pub on_restore: fn() -> !,
}

struct Watch {
    generation: &'static AtomicU64,
    at_start: u64,
    disruption: &'static AtomicU64,
    last_disruption: AtomicU64,
    on_restore: Mutex<fn() -> !>,
}

impl VmClock {
    /// Begins to watch the generation. Call this before anything is read from the data directory.
    pub(crate) fn watch(&self) -> io::Result<()> {
        match self.watch_at(self.path.as_deref().unwrap_or(Path::new(USUAL_DEVICE))) {
            Err(error) if self.path.is_some() => return Err(error),
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                tracing::warn!("cannot use {USUAL_DEVICE}, where the hypervisor reports restores and pauses: {error}");
            }
            _ => {}
        }
        Ok(())
    }

    fn watch_at(&self, path: &Path) -> io::Result<()> {
        let (file, mut page) = (File::open(path)?, [0; KNOWN_BYTES]);
        file.read_exact_at(&mut page, 0)?;
        if !page.starts_with(MAGIC) || page[VERSION..][..2] != 1u16.to_le_bytes() {
            return Err(io::Error::other("it is no VMClock device of version 1"));
        }
        if u16::from_le_bytes([page[FLAGS], page[FLAGS + 1]]) & HAS_GENERATION == 0 && self.path.is_some() {
            return Err(io::Error::other("its hypervisor does not report restores"));
        }
        let [generation, disruption] = map_counters(&file)?;
        let (at_start, last_disruption) = (generation.load(Relaxed), disruption.load(Relaxed).into());
        let on_restore = Mutex::new(self.on_restore);
        WATCH.get_or_init(|| Watch { generation, at_start, disruption, last_disruption, on_restore });
        Ok(())
    }
}

#[expect(unsafe_code, reason = "a system call for each reading of the clock would slow every request")]
fn map_counters(file: &File) -> io::Result<[&'static AtomicU64; 2]> {
    // SAFETY: the mapping is new, is aligned to a page, has just been read that far, and is never unmapped. Each field is
    // only loaded with `Relaxed`, which Rust allows for read-only memory on 64-bit targets.
    unsafe {
        let page = mmap(std::ptr::null_mut(), KNOWN_BYTES, ProtFlags::READ, MapFlags::SHARED, file, 0)?;
        Ok([GENERATION, DISRUPTION].map(|offset| &*page.byte_add(offset).cast::<AtomicU64>()))
    }
}

/// The generation in which this process started, or zero if none is watched.
pub(crate) fn generation() -> u64 {
    WATCH.get().map_or(0, |watch| watch.at_start)
}

/// Does not return if the machine has been restored since this process started.
#[inline]
pub(crate) fn check() {
    if let Some(watch) = WATCH.get()
        && watch.generation.load(Relaxed) != watch.at_start
    {
        watch.on_restore.lock()()
    }
}

/// Calls `note` if the hypervisor has reported a disruption that no finished call has noted.
#[inline]
pub(crate) fn on_disruption(note: impl FnOnce()) {
    let Some(watch) = WATCH.get() else { return };
    let marker = watch.disruption.load(Relaxed);
    if marker != watch.last_disruption.load(SeqCst) {
        note();
        watch.last_disruption.store(marker, SeqCst);
    }
}
