//! The wire protocol that clients and nodes share. There is no I/O here.
//!
//! edkv speaks the Redis Cluster protocol ([`resp`]), and hashes a key to a [`slot`] as Redis does. Each shard owns a
//! range of slots ([`SlotMap`]). Eventual durability adds a [`Receipt`] for every answer, an [`ErrorReply`] that says whether a
//! command was applied, and a node's view of the cluster ([`ShardInfo`]) and of itself ([`status`]).

mod error;
mod events;
mod feed;
pub mod glob;
pub mod hot;
pub mod prefixes;
pub mod psync;
mod receipt;
pub mod resp;
mod slot_map;
mod slots;
pub mod slow;
mod split;
pub mod standby;
pub mod status;
mod topology;
mod version;

pub use error::{ErrorReply, Loss, NEVER_APPLIED, RECEIPT_IN_ERROR, TAKING_OVER};
pub use events::EventClasses;
pub use feed::{BadFeedId, FeedHalf, FeedId, FeedSplit, feed_name, history_of_feed, is_feed_name};
pub use receipt::{BadReceipt, Receipt, ReceiptText};
pub use slot_map::{BadSlotMap, META_GROUP, SlotMap, group_label, key_for_shard, key_in};
pub use slots::{SLOTS, hash_tag, slot};
pub use split::Split;
pub use topology::{NodeInfo, ShardInfo};
pub use version::{Unsupported, Version, Versions};

/// An operator's tool sends this first, or in one packet with its `AUTH`. A node at its limit of clients then lets it in.
pub const OPERATOR_GREETING: [&[u8]; 3] = [b"CLIENT", b"SETNAME", b"edkv-operator"];
/// For edkv's own clients, the end of the error of a script that had written or published before it failed.
pub const AFTER_WRITES: &str = "; the script's earlier writes stay";
/// The error for a connection that a node has no room for. It is Redis's, which libraries recognise.
pub const NO_ROOM_FOR_CLIENTS: &str = "ERR max number of clients reached";

/// The version of Redis that edkv claims. Clients enable features by this number. It is the first with `HSETEX`, and
/// a later one would invite commands that edkv lacks, such as `XACKDEL`.
pub const REDIS_VERSION: &str = "8.0.0";

/// The longest key that a node accepts.
pub const MAX_KEY_BYTES: usize = 64 << 10;
/// The longest value that a node accepts.
pub const MAX_VALUE_BYTES: usize = 4 << 20;
/// The longest request that a node accepts, framing included.
pub const MAX_REQUEST_BYTES: usize = 8 << 20;
/// The same, for an operator's request that carries a chunk of keys. No chunk divides a record, and the reply that an id
/// keeps may fill a log entry of 16 MiB.
pub const MAX_CHUNK_REQUEST_BYTES: usize = 32 << 20;
/// The longest reply that a node sends, however much memory the node has.
pub const MAX_REPLY_BYTES: usize = 256 << 20;
