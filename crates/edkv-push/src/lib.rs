//! What a node sends its clients unasked: messages, keyspace events and invalidations. This crate does no I/O.
//!
//! A node has one [`Hub`], which its sessions, its shards and its `push` thread share. Each connection has an [`Inbox`].
//!
//! ```text
//! PUBLISH ───────────▶ Broker ──▶ outlet ─ ─ ─▶ a peer's inlet ──▶ that peer's inboxes
//! a commit ─▶ Events ─▶  └──────▶ inboxes ──▶ sessions
//! a write ──▶ Tracking ─────────────▲
//! ```
//!
//! Whoever must wait leaves a *hold* with each part that it waits for. A hold is the clone of a waker that wakes when its
//! last clone is dropped. A shard never waits for a hold or a delivery, and all work under a lock here is [metered](edkv_store::Work).

mod broker;
mod channels;
mod delivery;
mod events;
mod inbox;
mod inlet;
mod invalidations;
mod leases;
mod matching;
mod outlet;
mod parcel;
mod record;
mod tracking;

pub use self::broker::{Broker, InletId};
pub use self::channels::Message;
pub use self::delivery::{Delivery, Kind};
pub use self::events::Events;
pub use self::inbox::{Inbox, Mail, Notice};
pub use self::invalidations::Invalidations;
pub use self::leases::Leases;
pub use self::parcel::Parcel;
pub use self::record::BadBatch;
pub use self::tracking::{Tracker, Tracking};

/// Gives a hold each time that it is called. See [the crate](crate).
pub type Holds<'a> = dyn FnMut() -> std::task::Waker + 'a;

/// Everything of one node.
pub struct Hub {
    /// The subscriptions, here and on the peers.
    pub broker: Broker,
    /// The durable keyspace events that are still to be delivered.
    pub events: Events,
    /// The keys that clients may have cached.
    pub tracking: Tracking,
    /// Until when the node hears of every write to those keys.
    pub leases: Leases,
}

impl Hub {
    /// `seed` must be secret, so that clients cannot choose keys that collide.
    pub fn new(seed: u64) -> std::sync::Arc<Self> {
        let (broker, events, leases) = Default::default();
        Self { broker, events, tracking: Tracking::new(seed), leases }.into()
    }
}
