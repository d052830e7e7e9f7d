//! The rule for every restart of a node by itself: a node that has been told to stop exits instead.
//!
//! A thread that has taken a signal may not run its handler before another thread replaces the process, and the signal is then
//! lost. So every thread blocks SIGTERM and SIGINT, and the node only watches them. They stay pending until the thread that
//! restarts takes them, or else end the new program.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};

use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use signal_hook::consts::{SIGINT, SIGTERM};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::signal::unix::{SignalKind, signal};

use super::Error;
use crate::peer::Watchdog;

static IS_SIGNALLED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);
static IS_RESTARTING: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

fn stop_signals() -> SigSet {
    Signal::SIGTERM | Signal::SIGINT
}

/// Threads that `start` spawns take no SIGTERM or SIGINT. Start in this way any that come before [`serve`](super::serve).
pub fn without_stop_signals<T>(start: impl FnOnce() -> T) -> io::Result<T> {
    stop_signals().thread_block()?;
    let started = start();
    stop_signals().thread_unblock()?;
    Ok(started)
}

/// From now on, neither signal ends the process. The result waits for one.
pub(super) fn await_signals() -> io::Result<impl AsyncFnMut()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    note_signals()?;
    // The handlers get only a signal that comes before this, or that finds a thread which has not blocked it.
    let pending = watch_signals()?;
    Ok(
        async move || tokio::select! { _ = pending.readable() => {}, _ = terminate.recv() => {}, _ = interrupt.recv() => {} },
    )
}

/// Blocks both signals in this thread, and so in those that it spawns. The result is readable once either is pending.
#[expect(unsafe_code, reason = "tokio has no safe way to wait for a descriptor of this kind")]
fn watch_signals() -> io::Result<AsyncFd<SignalFd>> {
    let pending = SignalFd::with_flags(&stop_signals(), SfdFlags::SFD_CLOEXEC | SfdFlags::SFD_NONBLOCK)?;
    stop_signals().thread_block()?;
    // SAFETY: `pending` owns its descriptor, and nothing replaces or closes that before the result is dropped.
    Ok(unsafe { AsyncFd::register_with_interest(pending, Interest::READABLE) }?)
}

/// Call this once something else acts on these signals, since they no longer end the process.
fn note_signals() -> io::Result<()> {
    for signal in [SIGTERM, SIGINT] {
        signal_hook::flag::register(signal, IS_SIGNALLED.clone())?;
        signal_hook::flag::register_conditional_shutdown(signal, 1, IS_RESTARTING.clone())?;
    }
    Ok(())
}

/// Call this last before the process is replaced. It fails if the node was told to stop, which a new process would not know.
/// A later signal ends the process at once.
///
/// No death notice is sent either way, since the machine that this one was copied from may be alive.
pub fn prepare_restart() -> Result<(), Error> {
    Watchdog::stop();
    // A pending signal reaches its handler before this returns.
    stop_signals().thread_unblock().map_err(io::Error::from)?;
    IS_RESTARTING.store(true, SeqCst);
    if IS_SIGNALLED.load(SeqCst) { Err(Error::ToldToStop) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    const IS_CHILD: &str = "EDKV_TEST_SIGNALS_ITSELF";

    #[tokio::test]
    async fn a_signal_stays_pending_until_the_last_check() -> Result<(), Box<dyn std::error::Error>> {
        if std::env::var_os(IS_CHILD).is_some() {
            note_signals()?;
            let pending = watch_signals()?;
            signal_hook::low_level::raise(SIGTERM)?;
            drop(pending.readable().await?);
            assert!(!IS_SIGNALLED.load(SeqCst));
            assert!(matches!(prepare_restart(), Err(Error::ToldToStop)));
            return Ok(());
        }
        let mut child = Command::new(std::env::current_exe()?);
        let output = child.arg("a_signal_stays_pending_until_the_last_check").env(IS_CHILD, "1").output()?;
        assert!(output.status.success(), "{output:?}");
        Ok(())
    }

    #[test]
    fn a_signal_after_the_last_check_ends_the_process() -> Result<(), Box<dyn std::error::Error>> {
        if std::env::var_os(IS_CHILD).is_some() {
            note_signals()?;
            prepare_restart()?;
            return Ok(signal_hook::low_level::raise(SIGTERM)?);
        }
        let mut child = Command::new(std::env::current_exe()?);
        let output = child.arg("a_signal_after_the_last_check_ends_the_process").env(IS_CHILD, "1").output()?;
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        Ok(())
    }
}
