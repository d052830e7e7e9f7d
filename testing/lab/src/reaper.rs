//! Cleaning up after a lab, even one that was killed with `kill -9`.
//!
//! A killed process runs no destructor, but the kernel does close its pipes. So two small shells wait at the end of
//! one. The first shares a process group with the nodes, and when the pipe closes it kills that group. Its death closes
//! the pipe to the second, which then removes the lab's temporary directories.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

/// If a node is paused when the lab dies, the kernel sends the whole orphaned group a hang-up.
const KILLER: &str = r#"trap "" HUP; read -r _; kill -s KILL 0"#;
const SWEEPER: &str = r#"read -r _; rm -rf -- "$@" || { sleep 1; rm -rf -- "$@"; }"#;

pub(crate) struct Reaper {
    killer: Child,
    sweeper: Child,
}

impl Reaper {
    /// Starts a reaper that will remove `temporary`.
    pub(crate) fn start(temporary: &[PathBuf]) -> io::Result<Self> {
        let shell = |script| {
            let mut command = Command::new("sh");
            // In a group of its own, it is spared the Ctrl-C that ends the lab.
            command.args(["-c", script, "edkv-lab-reaper"]).process_group(0).stderr(Stdio::null());
            command
        };
        let mut killer = shell(KILLER).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let killer_lives = killer.stdout.take().expect("it was asked for");
        let sweeper = shell(SWEEPER).args(temporary).stdin(killer_lives).stdout(Stdio::null()).spawn()?;
        Ok(Self { killer, sweeper })
    }

    /// The process group that does not outlive this process.
    pub(crate) fn group(&self) -> i32 {
        self.killer.id().cast_signed()
    }
}

impl Drop for Reaper {
    fn drop(&mut self) {
        // Waiting closes the pipe first. It fails only for a child that is already gone.
        let _ = self.killer.wait();
        let _ = self.sweeper.wait();
    }
}
