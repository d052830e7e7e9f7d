//! Lua scripts, as Redis's `EVAL` runs them. A script's commands share one [`Transaction`](edkv_store::Transaction), so
//! its effects are one log entry. Replicas get those effects, and never the script.
//!
//! A node has one [`Scripts`]. For each request, a [`Runner`] borrows its thread's interpreter, and takes three steps.
//! Only the second needs the shard's lock:
//!
//! 1. [`Runner::prepare`] finds the script, and compiles it if this thread has not yet.
//! 2. [`Runner::run`] runs it.
//! 3. Dropping the runner collects Lua's garbage, if there is enough.
//!
//! | Module | What it has |
//! |---|---|
//! | `runner` | Those steps |
//! | `invocation`, `header` | The arguments of `EVAL`, and a script's `#!` line |
//! | `cache` | The node's scripts, by digest |
//! | `commands`, `replies` | The way from `redis.call` to the store, and the conversions between RESP and Lua |
//! | `library/` | All that a script can reach, and the sandbox that keeps it from changing any of that |
//! | `vm/` | The interpreter, and the limits on time and memory. Only this module has unsafe code |

mod bad_command;
mod cache;
mod commands;
mod header;
mod invocation;
mod library;
mod replies;
mod runner;
#[allow(unsafe_code, reason = "Lua's stack, hook and allocator are C interfaces")]
mod vm;

pub use self::bad_command::BadCommand;
pub use self::cache::{Digest, MAX_SCRIPT_BYTES, Scripts};
pub use self::commands::{Host, Keys};
pub use self::invocation::{Form, Invocation};
pub use self::runner::{Failure, NO_SCRIPT, Prepared, Runner};
pub use self::vm::meter::Clocks;
