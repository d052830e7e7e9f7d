//! Cleaning up after a lab, even one that was killed with `kill -9`.
//!
//! A killed process runs no destructors, but the kernel closes its pipes. So two small shells each wait on a pipe. The
//! *killer* shares a process group with the nodes, and kills that group when the lab's pipe closes. The killer's death
//! closes the pipe to the *sweeper*, which then removes the lab's temporary directories.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

/// Ignores SIGHUP, which the kernel sends to the whole orphaned group if a node is paused when the lab dies.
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
            // Use a separate process group, so that the Ctrl-C that ends the lab misses the shell.
            command.args(["-c", script, "edkv-lab-reaper"]).process_group(0).stderr(Stdio::null());
            command
        };
        let mut killer = shell(KILLER).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let killer_lives = killer.stdout.take().expect("it was asked for");
        let sweeper = shell(SWEEPER).args(temporary).stdin(killer_lives).stdout(Stdio::null()).spawn()?;
        Ok(Self { killer, sweeper })
    }

    /// The process group that is killed when this process ends.
    pub(crate) fn group(&self) -> i32 {
        self.killer.id().cast_signed()
    }
}

impl Drop for Reaper {
    fn drop(&mut self) {
        // `wait` closes the pipe first. It fails only for a child that is already gone.
        let _ = self.killer.wait();
        let _ = self.sweeper.wait();
    }
}
