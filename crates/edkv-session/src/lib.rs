//! One client's [`Session`]: requests in, replies out, in order. It does no I/O, and is given its clock and its shards as
//! a [`Node`]. So the simulator runs the same sessions as the server.
//!
//! A put goes downwards:
//!
//! ```text
//! session/mod.rs      parses the request
//! dispatch/mod.rs     finds its row in the table, and checks the client's rights
//! commands/data.rs    finds its slot
//! dispatch/route.rs   locks the shard
//! Shard::serve        changes the keys, appends to the log, and returns an `Outcome`
//! ```
//!
//! | Module | What it has |
//! |---|---|
//! | `session` | Parsing, the order of replies, the suspended command, and the waits for durability. |
//! | `dispatch` | The table of commands, rights, and the way to a shard: holding, redirecting or refusing. |
//! | `forwarding` | Takes a library's commands to another node, once a shard's lead has left. |
//! | `commands` | The commands on keys and on the connection. Each is a row and a plain function, which gets a [`Call`]. |
//! | `push` | Publishing, subscribing and tracking: their commands, and what the session sends unasked. |
//! | `acl` | The check of each request against its user's rules. |
//! | `libraries` | The table of Redis libraries: what each does after a timeout or a refusal. |
//! | `host` | What a session needs of its node and of its connection. |
//!
//! The commands about the node itself, such as `INFO`, are in `edkv-server`, which adds their rows to the [`Table`].

mod acl;
mod call;
mod commands;
mod dispatch;
mod forwarding;
mod host;
mod libraries;
mod push;
mod session;

pub use edkv_acl::KeyAccess;

pub use self::acl::{Denial, Grant, Permissions, Subject};
pub use self::call::{
    Args, Call, Result, Stop, bad_input, number, quoted, unknown_subcommand, wrong_arity_of_subcommand,
};
pub use self::commands::own_clients::Generation;
pub use self::commands::slots::{count_keys_by_slot, count_keys_in_slot, keys_in_slot};
pub use self::commands::withheld::conclude_on_shards;
pub use self::dispatch::{BRIEF_HOLD, Command, Flags, Function, Lookahead, Lull, Part, Requests, Table, as_admin};
pub use self::forwarding::{Piece, Pipe, Reading, Shape};
pub use self::host::{Attempt, Audited, Caller, Node, Observed, Right};
pub use self::libraries::{Greeting, Library};
pub use self::push::silence::reply_row;
pub use self::push::tracking::tracking_rows;
pub use self::session::{Ahead, Session, Suspended};
