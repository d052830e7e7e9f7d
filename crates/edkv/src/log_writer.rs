//! Writes a node's log messages from a thread of their own.
//!
//! Standard error may be a file on a disk that hangs, or a pipe that nobody reads. That must not stop a thread that
//! replicates or serves. So a caller waits only briefly for its message, and not at all while the log is behind.

use std::io::{self, Write};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// How long a caller waits for its message to be written.
const PATIENCE: Duration = Duration::from_millis(50);
/// How long a node that exits waits for its last messages.
pub(crate) const PATIENCE_AT_EXIT: Duration = Duration::from_secs(2);
/// Messages beyond this backlog are dropped, and counted.
const MAX_BACKLOG_BYTES: usize = 1 << 20;

static BACKLOG: Mutex<Backlog> =
    Mutex::new(Backlog { text: Vec::new(), dropped: 0, is_pending: false, is_behind: false });
static CHANGED: Condvar = Condvar::new();

struct Backlog {
    text: Vec<u8>,
    dropped: u64,
    /// Whether any message has not been written yet.
    is_pending: bool,
    /// Whether a caller has given up waiting since the backlog was last empty.
    is_behind: bool,
}

/// Takes one whole message in each write.
pub(crate) struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, message: &[u8]) -> io::Result<usize> {
        let mut backlog = lock();
        if backlog.text.len() < MAX_BACKLOG_BYTES {
            backlog.text.extend(message);
        } else {
            backlog.dropped += 1;
        }
        backlog.is_pending = true;
        if !backlog.is_behind {
            CHANGED.notify_all();
            await_written(backlog, PATIENCE);
        }
        Ok(message.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Starts the thread. Dropping the result waits for the backlog to be written.
pub(crate) fn start() -> io::Result<Started> {
    std::thread::Builder::new().name("messages".to_owned()).spawn(write_for_ever).map(|_| Started)
}

/// See [`start`].
pub(crate) struct Started;

impl Drop for Started {
    fn drop(&mut self) {
        await_written(lock(), PATIENCE_AT_EXIT);
    }
}

fn write_for_ever() {
    loop {
        let mut backlog = CHANGED.wait_while(lock(), |it| !it.is_pending).unwrap_or_else(PoisonError::into_inner);
        let (mut text, dropped) = (std::mem::take(&mut backlog.text), std::mem::take(&mut backlog.dropped));
        drop(backlog);
        if dropped > 0 {
            text.extend(format!("warning: dropped {dropped} log messages, since standard error blocked\n").bytes());
        }
        // A message that cannot be written, as on a full disk, is dropped too. One write for each line keeps the lines
        // whole in a pipe that other processes share.
        text.split_inclusive(|&byte| byte == b'\n').for_each(|line| _ = io::stderr().write_all(line));
        let mut backlog = lock();
        backlog.is_pending = !backlog.text.is_empty();
        backlog.is_behind &= backlog.is_pending;
        CHANGED.notify_all();
    }
}

fn await_written(backlog: MutexGuard<Backlog>, patience: Duration) {
    let waited = CHANGED.wait_timeout_while(backlog, patience, |it| it.is_pending);
    let (mut backlog, _) = waited.unwrap_or_else(PoisonError::into_inner);
    backlog.is_behind = backlog.is_pending;
}

fn lock() -> MutexGuard<'static, Backlog> {
    BACKLOG.lock().unwrap_or_else(PoisonError::into_inner)
}
