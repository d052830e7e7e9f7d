//! Copying shards out of a cluster that serves. This crate makes the reader's decisions. Its host has the clock, the
//! sockets and the files, so the command line and the simulator run the same code.
//!
//! Any replica offers its shard as one *stream*:
//!
//! ```text
//!  snapshot ═══▶ write  write  write ····· write ──│── write ──▶ end
//!  as of a receipt      each with its index      point          a gap, or a split
//! ```
//!
//! 1. The stream begins with a snapshot of the committed keys, as of a receipt.
//! 2. The effects that commit afterwards follow in order. The reader's *position* is the index through which it has
//!    them all. The replica keeps the effects after that position, up to a bound on their bytes.
//! 3. An effect may depend on every earlier one, so **a gap ends the stream**, and only a new snapshot goes on. The
//!    replica reports a gap if it has dropped effects or skipped them. The reader assumes one after any read that failed.
//! 4. A split ends the stream too, since the child's writes would be missing.
//! 5. A *point* is a place in the stream. The points that one node [takes](edkv_core::backup) in every shard's log are
//!    one moment, which the reader dates.
//!
//! | Module | What it does |
//! |---|---|
//! | `backup` | [`copy_all`] decides what to copy from where, takes the points, and tries again |
//! | `reader` | Reads one stream into one sink, and knows its position |
//! | `survey` | What the nodes have said of their replicas |
//! | `host` | The traits that a host implements |

mod backup;
mod host;
mod reader;
mod survey;

pub use self::backup::{Copied, Options, copy_all};
pub use self::host::{Clock, ShardStream, Sink, Source};
pub use self::survey::{Node, Survey};
