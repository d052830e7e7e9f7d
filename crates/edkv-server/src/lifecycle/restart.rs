//! The rule for every restart of a node by itself: a node that has been told to stop exits instead.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};

use signal_hook::consts::{SIGINT, SIGTERM};

use super::Error;
use crate::peer::Watchdog;

static IS_SIGNALLED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Call this once something else acts on these signals, since they no longer end the process.
pub(super) fn note_signals() -> io::Result<()> {
    [SIGTERM, SIGINT].into_iter().try_for_each(|it| signal_hook::flag::register(it, IS_SIGNALLED.clone()).map(drop))
}

/// Call this last before the process is replaced. It fails if the node was told to stop, which a new process would not know.
///
/// No death notice is sent either way, since the machine that this one was copied from may be alive.
pub fn prepare_restart() -> Result<(), Error> {
    Watchdog::stop();
    if IS_SIGNALLED.load(SeqCst) { Err(Error::ToldToStop) } else { Ok(()) }
}
