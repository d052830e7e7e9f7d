//! The faults injected into a running node through the preloaded library (`preload/lib.rs`).

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{self, Command};
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Result, ensure};
use edkv_log::{RealDisk, TempFile};
use rustix::fs::{MemfdFlags, OFlags, memfd_create};

use super::Node;

const LIBRARY_BYTES: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/preload.so"));
const CLOCK_OFFSET: &str = "clock-offset-seconds";
const LOST_TIME: &str = "lost-seconds";
const SLEW: &str = "slewed-seconds";

/// The library is kept in a memfd, since the lab's directories may be mounted `noexec`.
static LIBRARY: LazyLock<File> = LazyLock::new(|| {
    let mut file = File::from(memfd_create("edkv-lab-preload", MemfdFlags::CLOEXEC).expect("Linux has memfd_create"));
    file.write_all(LIBRARY_BYTES).expect("the library fits in memory");
    file
});

/// How `fsync` and `fdatasync` behave on a node's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flushes {
    /// As on the real disk.
    Normal,
    /// Each flush takes this much longer.
    Slow(Duration),
    /// No flush returns until the fault ends.
    Hung,
    /// No flush of a checkpoint returns until the fault ends. The log still flushes.
    HungCheckpoints,
}

impl Node {
    /// Changes how the node's disk flushes, immediately, including flushes in progress. The fault persists across
    /// restarts.
    pub fn set_flushes(&self, flushes: Flushes) -> Result<()> {
        let (micros, files) = match flushes {
            Flushes::Normal => (0, ""),
            Flushes::Slow(delay) => (delay.as_micros().try_into()?, ""),
            Flushes::Hung => (u64::MAX, ""),
            Flushes::HungCheckpoints => (u64::MAX, "/checkpoint-"),
        };
        self.write_fault("flush-delay-micros", &format!("{micros} {files}"))
    }

    /// Sets the node's wall clock `seconds` ahead of the true time, immediately. The offset persists across restarts.
    pub fn set_clock_offset(&self, seconds: i64) -> Result<()> {
        Ok(self.clock_file(CLOCK_OFFSET)?.write_all_at(&seconds.to_ne_bytes(), 0)?)
    }

    /// Sets the node's boot clock `seconds` behind the machine's, as if it had stood still for so long. The node must have
    /// been down or paused for that time, or it would see the clock go back.
    pub fn set_lost_time(&self, seconds: i64) -> Result<()> {
        Ok(self.clock_file(LOST_TIME)?.write_all_at(&seconds.to_ne_bytes(), 0)?)
    }

    /// Sets the node's boot clock `seconds` ahead, as if a time daemon had made it run fast for a while.
    pub fn set_slew(&self, seconds: i64) -> Result<()> {
        Ok(self.clock_file(SLEW)?.write_all_at(&seconds.to_ne_bytes(), 0)?)
    }

    /// The node maps this file into memory, so the file must be changed in place.
    fn clock_file(&self, name: &str) -> Result<File> {
        self.require_library()?;
        fs::create_dir_all(self.faults_dir())?;
        let path = self.faults_dir().join(name);
        let file = File::options().create(true).truncate(false).write(true).open(path)?;
        file.set_len(size_of::<i64>() as u64)?;
        Ok(file)
    }

    /// Simulates a file system of `bytes` for the data directory, of which other programs use `taken`. The node's files
    /// are kept even if they no longer fit. The fault persists across restarts.
    pub fn set_disk_size(&self, bytes: u64, taken: u64) -> Result<()> {
        self.write_fault("disk-size", &format!("{bytes} {taken} {}", self.data_dir().display()))
    }

    /// Simulates another program that takes all the free space on a file system of `bytes`.
    pub fn take_free_space(&self, bytes: u64) -> Result<()> {
        self.set_disk_size(bytes, bytes.saturating_sub(self.disk_bytes()?))
    }

    /// Simulates a file system that fails each write with `O_DIRECT`, with the error number `errno`. The fault persists
    /// across restarts.
    pub fn refuse_direct_writes(&self, errno: i32) -> Result<()> {
        self.write_fault("refused-flag", &format!("{} {errno}", OFlags::DIRECT.bits()))
    }

    /// Whether [that fault](Self::refuse_direct_writes) has failed a write.
    pub fn has_had_a_write_refused(&self) -> bool {
        self.faults_dir().join("has-refused").exists()
    }

    /// Gives `command` this node's faults, such as its wrong clock.
    pub fn preload_into(&self, command: &mut Command) -> Result<()> {
        self.clock_file(CLOCK_OFFSET).and(self.clock_file(LOST_TIME)).and(self.clock_file(SLEW))?;
        command.env("LD_PRELOAD", self.library_path()?);
        command.env("EDKV_LAB_FAULTS", self.faults_dir());
        Ok(())
    }

    /// A node on the wire is in another user namespace, from which this process's descriptors cannot be opened.
    fn library_path(&self) -> Result<PathBuf> {
        if self.fixture.wire.is_none() {
            return Ok(format!("/proc/{}/fd/{}", process::id(), LIBRARY.as_raw_fd()).into());
        }
        let path = self.fixture.temporary_dir.join(format!("{}.preload.so", self.id));
        if !path.exists() {
            fs::create_dir_all(&self.fixture.temporary_dir)?;
            fs::write(&path, LIBRARY_BYTES)?;
        }
        Ok(path)
    }

    /// The node never reads half of the file.
    fn write_fault(&self, name: &str, text: &str) -> Result<()> {
        self.require_library()?;
        Ok(TempFile::new(name).write(&RealDisk::create(self.faults_dir())?, text.as_bytes())?)
    }

    fn require_library(&self) -> Result<()> {
        ensure!(self.fixture.options.has_fault_library, "this fault needs the option `has_fault_library`");
        Ok(())
    }

    fn faults_dir(&self) -> PathBuf {
        self.fixture.runtime_dir.join(format!("{}.faults", self.id))
    }
}
