//! The three ways in which requests reach `edkv dev`: its prompt, its socket, and signals.
//!
//! Each has a thread, and all feed one queue. Over the socket go an action and then its outcome, both as JSON.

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

/// A caller that connects and says nothing keeps other callers waiting for this long.
const CALLER_TIMEOUT: Duration = Duration::from_secs(5);

/// An action, and who is waiting to hear of it.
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
            // A caller that has hung up no longer wants to know.
            Origin::Socket(caller) => drop(serde_json::to_writer(caller, &outcome)),
            Origin::Prompt { .. } | Origin::Signal => say(outcome.unwrap_or_else(|error| format!("error: {error}"))),
        }
    }
}

/// What is typed at the prompt.
#[derive(Parser)]
#[command(multicall = true, about = None, help_template = "{subcommands}")]
struct Typed {
    #[command(subcommand)]
    action: Action,
}

/// Prints a line. Unlike `println!` it survives a closed pipe: a script may stop reading once it has seen `ready`.
pub(super) fn say(text: String) {
    let _ = writeln!(io::stdout(), "{text}");
}

/// Starts taking requests. `announce` is called once the socket works, and before the first prompt.
pub(super) fn open(dir: &Path, announce: impl FnOnce()) -> Result<Receiver<Request>> {
    let listener = at_socket(dir, |socket| {
        // The directory is locked, so a socket found there is a dead one.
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
        // It fails only if we are quitting already.
        let _ = requests.send(Request { action: Action::Quit, origin: Origin::Signal });
    });
    Ok(received)
}

/// Has the `edkv dev` that runs in `dir` perform `action`.
pub(super) fn send(dir: &Path, action: &Action) -> Result<String> {
    let stream = at_socket(dir, |socket| UnixStream::connect(socket)).map_err(|error| {
        anyhow!("no `edkv dev` is running in {} ({error}); start one, or name its directory with --data", dir.display())
    })?;
    serde_json::to_writer(&stream, action)?;
    stream.shutdown(Shutdown::Write)?;
    let outcome: Result<String, String> = serde_json::from_reader(&stream).context("`edkv dev` did not answer")?;
    outcome.map_err(|error| anyhow!(error))
}

/// A socket's path may take only 107 bytes, so we name it through a descriptor of its directory.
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

/// The end of the input ends only the prompt: the cluster runs on.
fn read_prompt(requests: &SyncSender<Request>) {
    // Reading the terminal from the background would freeze us, and the cluster's network with us.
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
