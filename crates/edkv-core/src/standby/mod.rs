//! Standbys. A *standby* is an ordinary cluster whose only writer is its source, until `edkv promote`.
//!
//! 1. The placement orders a [role](edkv_wire::standby), and each shard's leader logs it. So one log orders the source's writes,
//!    the promotion and the clients' writes. A leader serves nobody until the latest order that it knows has committed.
//! 2. A primary takes writes, syncs and fates only from connections that name no link, and a standby only from those that name
//!    its own. A stopped shard takes none. Anybody may read.
//! 3. Receipts and feeds show the id of the reign or link as their history. So no receipt is confirmed after a change of role.
//! 4. Every shard stops before any shard takes the next role.
//! 5. Only a cluster without keys becomes a standby, unless the operator discards them.
//!
//! A standby of another cluster has that cluster's shards, and no connection may write to it.
//!
//! 6. A *position* is a receipt of the source. Each node's [relay] asks the source's leaders for what follows its own leaders'
//!    positions. The source sends only committed entries, and only after a position whose fate is `DURABLE`.
//! 7. What arrives is logged as [relayed entries](edkv_store::relayed). Replicas apply one as it commits, and only if the shard
//!    follows that link from that position. So the keys are always a prefix of the source's durable log.
//! 8. A standby that is behind what the source keeps gets a snapshot. It stages that, and keeps its keys until the swap.
//! 9. A copy expires nothing by itself, and is read by the source's time at its position.
//! 10. A new link deletes the keys. No reign opens while a shard has no whole copy.
//!
//! Under `durability remote`, nothing is confirmed that a promotion could lose, and nothing after a promotion.
//!
//! 11. A sync, a fate, a `DURABLE` command and a command on a durable key wait for an [`Ack`] of all that they vouch for.
//! 12. All but the reads also wait until the standby has answered a [`Round`] that began after they had arrived.
//! 13. A read of a durable key needs no ack while the standby has the shard's last write to any such key. A new leader or rule
//!     counts as such a write, and for a durable user every write does.
//! 14. A leader passes its first ack on to the other replicas, so that a handover leaves no write in doubt.
//! 15. The setting is part of each shard's logged rule for durable keys. While it holds, the source keeps its standby's link.
//!
//! A planned [switchover] loses nothing, and copies nothing.
//!
//! 16. The source *ends*: it takes no more writes, and changes no key. The standby stops only once it has each shard's end.
//! 17. The ended keys are then a copy of the next reign's first. So the old primary keeps them, and follows from there.
//!
//! `fence` is a replica's part in its role, `tail` a leader's part in the source, and `intake` a leader's part in the standby.
//! A standby of an archive keeps rules 7 to 10, and gets its snapshots by [`restoring`].
//! [`next_step`] and [`Following`] make the decisions of `edkv follow` and `edkv promote`.

pub(crate) mod acks;
mod fence;
mod following;
pub(crate) mod intake;
pub mod relay;
pub mod restoring;
mod switch;
pub mod switchover;
pub(crate) mod tail;

pub use self::acks::{Ack, Proof, Round};
pub(crate) use self::fence::Fence;
pub use self::fence::Writer;
pub use self::following::{Following, Unfit};
pub use self::switch::{ShardState, Step, may_lose_writes, next_step};
pub use self::tail::{Answer, Ask};

/// A relayed entry has at most the largest effect, the rest of a batch, and its header.
const MAX_ENTRY_BYTES: usize = edkv_store::MAX_EFFECT_BYTES + (1 << 20);
