//! Keeping the cluster's replicas where the placement says. Like [`replica`](crate::replica), this module does no I/O,
//! so the simulator runs it too.
//!
//! One move goes through these steps:
//!
//! 1. `meta_group`: an admin operation or repair changes the placement, and the planner begins the move. Or `balancing`
//!    plans the move, from the nodes' reports of their `traffic`.
//! 2. `gossip` spreads the new placement.
//! 3. `replicas`: each node starts any new replica, and gives each replica its target.
//! 4. The shard's leader adds the new voter, and asks for a floor in its [`LeaderInfo`], which `gossip` spreads.
//! 5. `meta_group` stores the floor. The leader then removes the old voter, and reports that too.
//! 6. `meta_group` ends the move.

mod availability;
mod balancing;
mod detector;
mod gossip;
mod leaders;
mod meta_group;
mod repair_status;
mod replicas;
mod rosters;
mod routes;
mod silences;
mod splits;
mod traffic;
mod users;

use std::sync::Arc;

use ed_raft::NodeId;
use edkv_cluster::Placement;

pub use self::availability::Ages;
pub use self::availability::Availability;
pub use self::detector::Detector;
pub use self::gossip::{GossipCursor, GossipUpdate};
pub use self::leaders::{LeaderInfo, Leaders, Tenure};
pub use self::meta_group::{Outcome, Planning, check_size, submit_admin_op, submit_admin_op_if, unconfirmed_version};
pub(crate) use self::meta_group::{could_be_meta_group, last_logged_placement, submit_recovery_step};
pub use self::repair_status::repair_status;
pub(crate) use self::replicas::{AMPLE_LEASE, feed_keys, feed_setting, restart_replica};
pub use self::replicas::{Preloader, Reconciling, concerns, groups_to_start, has_own_data, held_slots, start_replica};
pub use self::routes::{Route, neighbours, routes};
pub use self::silences::Silences;
pub(crate) use self::splits::unlisted_descendants;
pub use self::splits::{adopt_newborns, is_unborn};
pub use self::users::{UsersOutcome, has_committed_rule, submit_users};
use crate::recovery::Desk;
use crate::replica::{Now, Nursery, Shard};

/// The node, as this module sees it. Other threads may change the node between any two calls.
pub trait Host {
    /// The node's number in the placement.
    fn id(&self) -> NodeId;
    /// Reads the node's clocks.
    fn now(&self) -> Now;
    /// A fresh seed.
    fn entropy(&self) -> u64;
    /// The latest known placement.
    fn placement(&self) -> Arc<Placement>;
    /// Adopts a durable placement, unless the node has a later one, or is in another cluster.
    fn learn(&self, placement: Placement);
    /// Takes the placement of a refounded cluster, which is on the node's disk, and hangs up on the nodes of the former.
    fn adopt(&self, placement: Arc<Placement>);
    /// The state of the recoveries on this node.
    fn desk(&self) -> &Desk;
    /// Where the node's replicas leave their children. Call [`adopt_newborns`] as soon as it has one.
    fn nursery(&self) -> &Arc<Nursery>;
    /// The bytes of keys that would still fit in the node's memory.
    fn free_memory(&self) -> u64;
    /// The known leader of each group.
    fn leaders(&self) -> &Leaders;
    /// The node's failure detector.
    fn detector(&self) -> &Detector;
    /// The total bytes of keys that the node's memory and disk can hold.
    fn capacity(&self) -> u64;
    /// Whether the node's memory or disk has no room for more keys, so that its replicas fall behind.
    fn is_full(&self) -> bool;
    /// Runs `visit` on the local replica of `group`, if there is one.
    fn with_shard<T>(&self, group: u32, visit: impl FnOnce(&mut Shard) -> T) -> Option<T>;
    /// Adds a replica to the node.
    fn add_replica(&self, shard: Shard);
    /// Removes a replica that [is gone](Shard::is_gone).
    fn remove_replica(&self, group: u32);
}
