//! The commands, and the [`Session`] that runs them for one client.
//!
//! `table.rs` lists every command. To add one:
//!
//! - If it reads or writes keys, add a function and a row of `COMMANDS` in its type's folder under `edkv-store`'s
//!   `types/`. Nothing changes here.
//! - Otherwise add a row to `table.rs`, and a method of [`Session`] in the file for its subject. `Session::time` in
//!   `server.rs` is a small example.
//!
//! `CONTRIBUTING.md` lists the other steps, under "Adding a command".

mod access;
mod client;
mod cluster;
mod counting;
mod feed;
mod info;
mod keyed;
mod keyspace;
mod lookahead;
mod placement;
mod recovery;
mod replies;
mod routing;
mod server;
mod session;
mod slowlog;
mod table;
mod tickets;
mod transaction;
mod waits;
mod wakeups;

use std::sync::Arc;

use ed_raft::Time;
use edkv_wire::ErrorReply;

pub(crate) use self::access::Login;
pub(crate) use self::placement::{init_reply, init_request};
pub(crate) use self::session::Session;
use crate::memory::Memory;
use crate::net::security::Security;
use crate::observe::metrics::Metrics;
use crate::observe::status::StatusReporter;
use crate::state::LocalHost;

/// The shared state that commands use.
pub(crate) struct Context {
    pub(crate) host: LocalHost,
    pub(crate) security: Security,
    pub(crate) memory: Arc<Memory>,
    pub(crate) metrics: &'static Metrics,
    pub(crate) reporter: &'static StatusReporter,
    pub(crate) started_at: Time,
    /// Random, and different after each start.
    pub(crate) run_id: u64,
}

/// A request: the command's name, and then its arguments.
type Args<'a> = &'a [&'a [u8]];

/// Why a handler returned without writing a reply.
enum Stop {
    /// The session writes this error as the reply.
    Error(ErrorReply),
    /// The command has had no effect. The request stays in the input, and the session runs it again when woken.
    Blocked,
}

impl From<ErrorReply> for Stop {
    fn from(error: ErrorReply) -> Self {
        Self::Error(error)
    }
}

fn bad_input(words: impl Into<std::borrow::Cow<'static, str>>) -> Stop {
    Stop::Error(ErrorReply::Err(words.into()))
}

fn number(word: &[u8]) -> Result<u64, Stop> {
    let parsed = std::str::from_utf8(word).ok().and_then(|word| word.parse().ok());
    parsed.ok_or_else(|| bad_input("value is not an integer or out of range"))
}
