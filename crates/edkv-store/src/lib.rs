//! One shard's keys: the state machine. This crate has no Raft, no clock and no I/O.
//!
//! On a leader, [`Store::execute`] runs a command at once, and [`Store::take_effect`] gives its *effect*: the bytes to append to the log.
//! The write is now *speculative*: later commands see it, and snapshots do not. [`Store::commit`] makes the write
//! permanent, and [`Store::drop_speculation`] undoes it. A follower calls only `commit`.
//!
//! ```
//! use edkv_store::{Context, Growth, Store, lookup};
//! use edkv_wire::resp::Writer;
//!
//! let (mut leader, mut follower) = (Store::new(1), Store::new(2));
//! let args: [&[u8]; 3] = [b"SET", b"driver:7", b"51.5,-0.1"];
//! let context = Context { now_ms: 0, uncertainty_ms: 0, index: 1, room: usize::MAX, memory_room: usize::MAX, growth: Growth::ANY };
//! leader.execute(lookup(args[0]).unwrap(), &args, context, &mut Writer::default()).unwrap();
//!
//! let effect = leader.take_effect().unwrap().into_owned();
//! leader.commit(1, &effect).unwrap();
//! follower.commit(1, &effect).unwrap();
//! assert_eq!(follower.len(), 1);
//! ```
//!
//! | Module | What it holds |
//! |---|---|
//! | `store/` | The public interface, and applying what was never speculative here |
//! | `commands/` | The command table, argument parsing, and the commands that work on any key |
//! | `types/` | One folder for each data type, with its value, effects and commands |
//! | `transaction/` | Turns the writes of a command or `MULTI` into one effect, within the limits |
//! | `effect` | The encoding of log entries and snapshot chunks |
//! | `feed/` | The newest committed effects, and their form in a reply to `XREAD` |
//! | `ceiling` | The committed time that bounds streams' automatic ids |
//! | `ids` | The ids and first replies of writes that are safe to repeat |
//! | `keyspace`, `undo/` | The keys, and the undo log of the speculative entries |
//! | `snapshot`, `patch` | The committed state as chunks, and bringing such chunks up to date |
//! | `relayed` | The entries by which a standby copies another cluster's shard |
//! | `table/`, `record` | A hash table that overwrites in place and is cheap to clone, and the key-value records in it |
//! | `work` | The bound on the time that one call may take |

// A new data type must fail to compile wherever it is not yet handled.
#![warn(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

mod actor;
mod buffer;
mod ceiling;
mod commands;
mod durable_keys;
mod effect;
mod feed;
mod garbage;
mod glob;
mod ids;
mod keyspace;
mod lines;
mod notes;
mod patch;
mod record;
pub mod relayed;
mod role;
mod scan;
mod slots;
mod snapshot;
mod splits;
mod store;
mod table;
mod transaction;
mod types;
mod undo;
mod varint;
mod watch;
mod watched_slots;
mod work;

pub use actor::Actor;
pub use ceiling::MAX_ID_AHEAD_MS;
pub use commands::arguments::check_database;
pub use commands::{COMMANDS, Category, Spec, fits_arity, lookup};
pub use durable_keys::{DurablePatterns, DurableRule};
pub use effect::{DecodeError, Effect, MAX_EFFECT_BYTES, keys_in, split_chunk, strings_in, validate, version_of};
pub use feed::{Feed, FeedChange, FeedChanges, FeedKeys, FeedSetting, FrozenKeys, Prefixes, Selection, Unreadable};
pub use garbage::Garbage;
pub use glob::matches as matches_glob;
pub use ids::{FirstReply, WriteId};
pub use notes::Note;
pub use patch::Patch;
pub use role::role_in;
pub use scan::{CURSOR_BITS, POSITION_BITS, Scan, is_of_order};
pub use snapshot::Snapshot;
pub use splits::{Decision, Splits};
pub use store::{CommitError, Increment, Store};
pub use table::prefetch::{Fetches, HashedKey, PREFETCH_KEYS, Prefetch};
pub use table::{Relocation, Replaced};
pub use transaction::doubt::{EXPIRY_IN_DOUBT, TOLERATED_DOUBT_MS};
pub use transaction::postponing::{copied_elements, may_set_deadline};
pub use transaction::{
    Blocked, CommandError, Context, Event, Growth, Lookups, MustWait, OUT_OF_MEMORY, Outcome, Rollback, Transaction,
    Want,
};
pub use types::ElementPrefetch;
pub use types::stream::StreamId;
pub use types::zset::score::format as format_double;
pub use watch::Watch;
pub use watched_slots::{SlotSet, Watched, WatchedSlots, every_slot_watched};
pub use work::{TooMuchWork, Work};
