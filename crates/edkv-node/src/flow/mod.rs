//! Flow control: how fast a leader takes writes, and how fast it sends them. There is no I/O here.
//!
//! A sync waits for every write that its shard took before it. So syncs are quick only while queues are short, and
//! a write that replication cannot keep up with must wait at its client.
//!
//! 1. A leader keeps a [`Stream`] for each follower, with a *limit* on the bytes in flight. Once in each round trip it
//!    estimates for how long those bytes queued, and scales the limit so that the next will queue for [`TARGET_QUEUE`].
//! 2. A stream is *open*, with no limit, until a queue has stood for an [`INTERVAL`]. A hiccup delays no write.
//! 3. While the uncommitted tail is at the limit of the quorum's streams, writers wait. One slow follower delays nobody.
//! 4. A connection that writes less than the others does not wait: see [`WriteRate`].
//! 5. A follower that is behind starts from the least limit, and backs off at a shorter queue than live writes do. But it
//!    may always have twice the tail in flight, so it gains on its leader.
//! 6. Heartbeats and votes have a connection of their own, and none of this delays them.
//!
//! All the numbers are in [`tuning`].

mod fairness;
mod stream;
pub mod tuning;

pub use self::fairness::WriteRate;
pub(crate) use self::fairness::Writers;
pub use self::stream::Load;
pub(crate) use self::stream::Stream;
#[cfg(doc)]
use self::tuning::{INTERVAL, TARGET_QUEUE};
