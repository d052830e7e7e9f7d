//! The three sources of requests to `edkv dev`: the prompt, a Unix socket, and signals.
//!
//! Each source has a thread, and all three feed one queue. The socket carries an action and then the action's result,
//! both as JSON.

use std::fs::{self, File};
use std::io::{self, IsTerminal, Write};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use clap::Parser;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use super::action::Action;

const SOCKET: &str = "dev.sock";

/// The read timeout on the socket. A silent caller blocks other callers for this long.
const CALLER_TIMEOUT: Duration = Duration::from_secs(5);

/// An action, and where to send its result.
pub(super) struct Request {
    pub(super) action: Action,
    origin: Origin,
}

enum Origin {
    /// The next prompt is shown once the sender is dropped.
    Prompt {
        _done: SyncSender<()>,
    },
    Socket(UnixStream),
    Signal,
}

impl Request {
    pub(super) fn answer(self, outcome: Result<String>) {
        let outcome = outcome.map_err(|error| format!("{error:#}"));
        match &self.origin {
            // A caller that has disconnected does not need the result.
            Origin::Socket(caller) => drop(serde_json::to_writer(caller, &outcome)),
            Origin::Prompt { .. } | Origin::Signal => say(outcome.unwrap_or_else(|error| format!("error: {error}"))),
        }
    }
}

/// A line typed at the prompt.
#[derive(Parser)]
#[command(multicall = true, about = None, help_template = "{subcommands}")]
struct Typed {
    #[command(subcommand)]
    action: Action,
}

/// Prints a line. Unlike `println!`, this ignores a closed pipe, since a script may stop reading after `ready`.
pub(super) fn say(text: String) {
    let _ = writeln!(io::stdout(), "{text}");
}

/// Starts accepting requests. `announce` is called once the socket is listening, and before the first prompt.
pub(super) fn open(dir: &Path, announce: impl FnOnce()) -> Result<Receiver<Request>> {
    let listener = at_socket(dir, |socket| {
        // The directory is locked, so an existing socket file is stale.
        let _ = fs::remove_file(socket);
        UnixListener::bind(socket)
    })?;
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    announce();

    let (requests, received) = mpsc::sync_channel(0);
    let (from_socket, from_prompt) = (requests.clone(), requests.clone());
    thread::spawn(move || read_socket(&listener, &from_socket));
    thread::spawn(move || read_prompt(&from_prompt));
    thread::spawn(move || {
        signals.forever().next();
        // Sending fails only if the process is already quitting.
        let _ = requests.send(Request { action: Action::Quit, origin: Origin::Signal });
    });
    Ok(received)
}

/// Sends `action` to the `edkv dev` that runs in `dir`, and returns the result.
pub(super) fn send(dir: &Path, action: &Action) -> Result<String> {
    let stream = at_socket(dir, |socket| UnixStream::connect(socket)).map_err(|error| {
        anyhow!("no `edkv dev` is running in {} ({error}); start one, or name its directory with --data", dir.display())
    })?;
    serde_json::to_writer(&stream, action)?;
    stream.shutdown(Shutdown::Write)?;
    let outcome: Result<String, String> = serde_json::from_reader(&stream).context("`edkv dev` did not answer")?;
    outcome.map_err(|error| anyhow!(error))
}

/// Calls `act` with the socket's path. A socket's path is limited to 107 bytes, so the path goes through a descriptor
/// of `dir`.
fn at_socket<T>(dir: &Path, act: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    let dir = File::open(dir)?;
    act(&PathBuf::from(format!("/proc/self/fd/{}/{SOCKET}", dir.as_raw_fd())))
}

fn read_socket(listener: &UnixListener, requests: &SyncSender<Request>) {
    for caller in listener.incoming().flatten() {
        let Ok(()) = caller.set_read_timeout(Some(CALLER_TIMEOUT)) else { continue };
        let Ok(action) = serde_json::from_reader(&caller) else { continue };
        if requests.send(Request { action, origin: Origin::Socket(caller) }).is_err() {
            return;
        }
    }
}

/// Reads actions from standard input. At the end of the input the prompt closes, and the cluster keeps running.
fn read_prompt(requests: &SyncSender<Request>) {
    // A background process that reads the terminal is suspended, which would also freeze the cluster's network relay.
    if rustix::termios::tcgetpgrp(io::stdin()).is_ok_and(|foreground| foreground != rustix::process::getpgrp()) {
        return;
    }
    let mut lines = io::stdin().lines();
    loop {
        if io::stdin().is_terminal() {
            eprint!("dev> ");
        }
        let Some(Ok(line)) = lines.next() else { return };
        match Typed::try_parse_from(line.split_whitespace()) {
            _ if line.trim().is_empty() => {}
            Err(help) => say(help.to_string().trim_end().to_owned()),
            Ok(Typed { action }) => {
                let is_last = matches!(action, Action::Quit);
                let (done, answered) = mpsc::sync_channel(0);
                if requests.send(Request { action, origin: Origin::Prompt { _done: done } }).is_err() || is_last {
                    return;
                }
                // Nothing is ever sent: this returns when the request has been answered and dropped.
                let _ = answered.recv();
            }
        }
    }
}
