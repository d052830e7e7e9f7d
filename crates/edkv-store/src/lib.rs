//! One shard's keys. This crate knows no Raft, no clock and no I/O.
//!
//! On a leader, [`Store::execute`] runs a command at once and hands back its [`Effect`]: the bytes to append to
//! the log. The write is now *speculative*. Later commands see it and snapshots do not, until [`Store::commit`]
//! makes it permanent or [`Store::drop_speculation`] takes it back. A follower only ever calls `commit`.
//!
//! ```
//! use edkv_store::{Context, Growth, Store, lookup};
//! use edkv_wire::resp::Writer;
//!
//! let (mut leader, mut follower) = (Store::new(1), Store::new(2));
//! let args: [&[u8]; 3] = [b"SET", b"driver:7", b"51.5,-0.1"];
//! let context = Context { now_ms: 0, uncertainty_ms: 0, index: 1, room: usize::MAX, memory_room: usize::MAX, growth: Growth::ANY };
//! let outcome = leader.execute(lookup(args[0]).unwrap(), &args, context, &mut Writer::default()).unwrap();
//!
//! let effect = outcome.effect.unwrap();
//! leader.commit(1, &effect).unwrap();
//! follower.commit(1, &effect).unwrap();
//! assert_eq!(follower.len(), 1);
//! ```
//!
//! From the top down: `store` is the front door; `commands` give Redis's replies and ask a `transaction` for
//! changes; `effect` encodes those; `keyspace` applies them and remembers how to take them back; `table` holds
//! the `record`s in a form that can be copied for free. Beside them, `work` bounds how long any of it takes, and `prefetch` only makes things faster.

mod commands;
mod effect;
mod fields;
mod garbage;
mod glob;
mod keyspace;
mod leaf;
mod prefetch;
mod queue;
mod record;
mod scan;
mod snapshot;
mod store;
mod table;
mod transaction;
mod watch;
mod work;

pub use commands::{COMMANDS, Spec, fits_arity, lookup};
pub use effect::{Effect, MAX_EFFECT_BYTES, Malformed, split_chunk, strings_in, validate};
pub use garbage::Garbage;
pub use prefetch::{PREFETCH_KEYS, Prefetch};
pub use scan::{CURSOR_BITS, Scan};
pub use snapshot::Snapshot;
pub use store::{CommitError, Store};
pub use transaction::{Context, Growth, NeedsWindow, OUT_OF_MEMORY, Outcome, Transaction};
pub use watch::Watch;
pub use work::{TooMuchWork, Work};
