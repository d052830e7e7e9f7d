//! The rule for every restart of a node by itself: a node that has been told to stop exits instead.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};

use signal_hook::consts::{SIGINT, SIGTERM};

use super::Error;
use crate::peer::Watchdog;

static IS_SIGNALLED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);
static IS_RESTARTING: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Call this once something else acts on these signals, since they no longer end the process.
pub(super) fn note_signals() -> io::Result<()> {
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
    IS_RESTARTING.store(true, SeqCst);
    if IS_SIGNALLED.load(SeqCst) { Err(Error::ToldToStop) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_signal_after_the_last_check_ends_the_process() -> Result<(), Box<dyn std::error::Error>> {
        const IS_CHILD: &str = "EDKV_TEST_SIGNALS_ITSELF";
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
