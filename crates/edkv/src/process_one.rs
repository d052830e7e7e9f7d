//! What `edkv` does as process 1 of a container: it runs the command in a child, and acts as that child's init.
//!
//! The kernel treats process 1 of a PID namespace specially, and each difference would break a command that ran there:
//!
//! - Signals without a handler are dropped. `edkv init` would ignore SIGTERM, and `edkv import` would ignore Ctrl-C.
//! - Orphans become its children, and stay zombies until it reaps them.
//! - When it ends, every other process in the namespace is killed. A node's watchdog could never send the death notice.

use std::env;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, wait};
use signal_hook::iterator::Signals;

/// The signals that go on to the child.
const FORWARDED: [Signal; 6] = [Signal::HUP, Signal::INT, Signal::QUIT, Signal::TERM, Signal::USR1, Signal::USR2];
/// How long the other processes get to end after the child. A watchdog needs one connection to each peer.
const ORPHANS_GRACE: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Runs this program again with the same arguments. Returns the child's exit code, or 128 plus the fatal signal.
pub(crate) fn supervise() -> Result<ExitCode> {
    let mut signals = Signals::new(FORWARDED.into_iter().chain([Signal::CHILD]).map(Signal::as_raw))?;
    let mut args = env::args_os();
    let mut command = Command::new(env::current_exe().context("cannot find this program; is /proc mounted?")?);
    let child = Pid::from_child(&command.arg0(args.next().unwrap_or_default()).args(args).spawn()?);

    let status = 'running: loop {
        for raw in signals.wait() {
            if let Some(&signal) = FORWARDED.iter().find(|signal| signal.as_raw() == raw) {
                kill_process(child, signal)?;
            }
        }
        while let Some((pid, status)) = wait(WaitOptions::NOHANG)? {
            if pid == child {
                break 'running status;
            }
        }
    };
    // `wait` fails once there are no more children.
    let deadline = Instant::now() + ORPHANS_GRACE;
    while wait(WaitOptions::NOHANG).is_ok() && Instant::now() < deadline {
        sleep(POLL_INTERVAL);
    }
    let code = status.exit_status().or(status.terminating_signal().map(|signal| 128 + signal));
    Ok(code.map_or(ExitCode::FAILURE, |code| ExitCode::from(code as u8)))
}
