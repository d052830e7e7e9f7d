//! A slow node: one that gets only a share of the processor, behind a congested link.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::Congestion;
use crate::fixture::Fixture;

/// How slow a slow node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slowness {
    /// It is frozen for this long, ...
    pub frozen_for: Duration,
    /// ... then runs for this long, and so on by turns.
    pub running_for: Duration,
    /// What its links to other nodes suffer meanwhile.
    pub congestion: Congestion,
}

impl Default for Slowness {
    /// Too slow to keep up with a heavy load, yet quick enough to answer within the default lease.
    fn default() -> Self {
        Self {
            frozen_for: Duration::from_millis(45),
            running_for: Duration::from_millis(5),
            congestion: Congestion { extra_delay: Duration::from_millis(20), bytes_per_second: Some(256 << 10) },
        }
    }
}

/// Keeps a process slow until it is dropped.
pub(super) struct Throttle {
    /// The thread ends when the sender is dropped.
    running: Option<(SyncSender<Infallible>, JoinHandle<()>)>,
}

impl Throttle {
    pub(super) fn start(pid: Pid, host: &str, slowness: Slowness, fixture: Arc<Fixture>) -> io::Result<Self> {
        // Unlike its number, a pidfd can never come to mean another process.
        let process = pidfd_open(pid, PidfdFlags::empty())?;
        let (keep_going, dropped) = mpsc::sync_channel(0);
        let host = host.to_owned();
        fixture.relay.change(|network| network.congest(&host, slowness.congestion));
        let thread = thread::Builder::new().name("throttle".to_owned()).spawn(move || {
            let hold = |signal, duration| {
                pidfd_send_signal(&process, signal).is_ok()
                    && dropped.recv_timeout(duration) == Err(RecvTimeoutError::Timeout)
            };
            while hold(Signal::STOP, slowness.frozen_for) && hold(Signal::CONT, slowness.running_for) {}
            fixture.relay.change(|network| network.congest(&host, Congestion::default()));
        })?;
        Ok(Self { running: Some((keep_going, thread)) })
    }
}

impl Drop for Throttle {
    /// The process may be left frozen: the caller's next signal decides.
    fn drop(&mut self) {
        if let Some((keep_going, thread)) = self.running.take() {
            drop(keep_going);
            // A thread that panicked has already said why.
            let _ = thread.join();
        }
    }
}
