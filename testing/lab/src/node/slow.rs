//! A slow node: one that gets only a share of the processor, and whose links are congested.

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
    /// How long the node is frozen in each cycle.
    pub frozen_for: Duration,
    /// How long the node runs in each cycle.
    pub running_for: Duration,
    /// The congestion on the node's links to other nodes.
    pub congestion: Congestion,
}

impl Slowness {
    /// Stopped for 30 ms in every 100, as by a quota on the processor. The links are sound.
    pub const THROTTLED: Self = Self {
        frozen_for: Duration::from_millis(30),
        running_for: Duration::from_millis(70),
        congestion: Congestion { extra_delay: Duration::ZERO, bytes_per_second: None },
    };
}

impl Default for Slowness {
    /// Too slow to keep up with a heavy load, but fast enough to answer within the default lease.
    fn default() -> Self {
        Self {
            frozen_for: Duration::from_millis(45),
            running_for: Duration::from_millis(5),
            congestion: Congestion { extra_delay: Duration::from_millis(20), bytes_per_second: Some(256 << 10) },
        }
    }
}

/// Keeps a process slow until this value is dropped.
pub(super) struct Throttle {
    /// The thread ends when the sender is dropped.
    running: Option<(SyncSender<Infallible>, JoinHandle<()>)>,
}

impl Throttle {
    pub(super) fn start(pid: Pid, host: &str, slowness: Slowness, fixture: Arc<Fixture>) -> io::Result<Self> {
        // Unlike a pid, a pidfd can never refer to a different process.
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
    /// The process may be left frozen. The caller's next signal determines its state.
    fn drop(&mut self) {
        if let Some((keep_going, thread)) = self.running.take() {
            drop(keep_going);
            // A thread that panicked has already printed the reason.
            let _ = thread.join();
        }
    }
}
