//! What each node does to keep the cluster's replicas where they should be. Like a [shard](crate::replica), it does no
//! I/O, so the simulator runs it too.
//!
//! ```text
//!  an order ──▶ meta group ──▶ news ──▶ replicas ──▶ a shard moves ──▶ leaders ──▶ news ──▶ meta group
//!               begins a     of the   are started                    hears that           ends the
//!               move         placement  and aimed                    it has arrived       move
//! ```

mod availability;
mod detector;
mod gossip;
mod leaders;
mod meta_group;
mod repair_status;
mod replicas;

use std::sync::Arc;

use ed_raft::NodeId;
use edkv_cluster::Placement;

pub use self::availability::Ages;
pub use self::availability::Availability;
pub use self::detector::Detector;
pub use self::gossip::{GossipCursor, GossipUpdate, neighbours};
pub use self::leaders::{LeaderInfo, Leaders};
pub use self::meta_group::{Outcome, Planning, submit_admin_op, unconfirmed_version};
pub use self::repair_status::repair_status;
pub use self::replicas::{concerns, groups_to_start, reconcile_replicas, start_replica};
use crate::replica::{Now, Shard};

/// A node, as this module needs it. Other threads may use it between any two calls.
pub trait Host {
    /// Its number in the placement.
    fn id(&self) -> NodeId;
    /// Its clocks.
    fn now(&self) -> Now;
    /// A fresh seed.
    fn entropy(&self) -> u64;
    /// The latest placement that it has heard of.
    fn placement(&self) -> Arc<Placement>;
    /// Takes up a durable placement, unless it has a later one.
    fn learn(&self, placement: Placement);
    /// Who leads each group, as far as it has heard.
    fn leaders(&self) -> &Leaders;
    /// What it has heard of the other nodes.
    fn detector(&self) -> &Detector;
    /// The bytes of keys that its memory and its disk can hold in all.
    fn capacity(&self) -> u64;
    /// Runs `visit` on its replica of `group`, if it has one.
    fn with_shard<T>(&self, group: u32, visit: impl FnOnce(&mut Shard) -> T) -> Option<T>;
    /// Takes on a replica.
    fn add_replica(&self, shard: Shard);
    /// Drops a replica that [is gone](Shard::is_gone).
    fn remove_replica(&self, group: u32);
}
