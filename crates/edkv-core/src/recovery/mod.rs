//! `edkv recover`: starting a group that has no quorum again, from its best replica, from a backup, or empty. This module
//! has both the command's side and the node's side. Neither uses sockets or clocks, so the simulator runs both.
//!
//! A recovery is a change of [the placement](edkv_cluster::RecoveryStep), and only the placement says which history runs.
//!
//! ```text
//!  survey ──▶ plan ──▶ the operator ──▶ refound, if the ──▶ close ──▶ seed a ──▶ open ──▶ wait until
//!                      confirms         meta group is lost            majority            it serves
//! ```
//!
//! | Part | Its work |
//! |---|---|
//! | `command`, `survey`, `seeding` | The command's steps. |
//! | `view`, `plan`, `quorum_status` | What the nodes' replies show, and what is to be done about that. |
//! | `request`, `desk` | What the command asks of a node, and the node's answers. |
//! | `rules` | The users and durable keys that a refounding keeps. |
//! | `returned_keys`, `returned_users` | What becomes of the durable keys and the users that a returning node knows. |
//! | `outranking` | The versions that shards bring from another cluster. |
//! | `steward`, `seed` | The node's files. |
//! | `successor`, `following` | How the machines that a refounding gave up come to stop, and when they join by themselves. |
//! | [`Life`](crate::replica::Life) | What the placement means for one replica. |

mod command;
mod desk;
mod environment;
mod following;
#[cfg(test)]
mod node_tests;
mod outranking;
mod plan;
mod quorum_status;
mod request;
mod returned_keys;
mod returned_users;
mod rules;
mod seed;
mod seeding;
mod steward;
mod successor;
mod survey;
#[cfg(test)]
mod tests;
mod view;

use edkv_cluster::Placement;

pub use self::command::{Command, Failure, Progress};
pub use self::desk::Desk;
pub use self::environment::{Chunks, Environment};
pub use self::following::follow_refounding;
pub use self::outranking::versions_to_skip;
pub use self::plan::{Options, Plan, Planned, Problem, Source};
pub use self::quorum_status::{QuorumStatus, is_pending};
pub use self::request::{Reply, Request, StepError, Strangers};
use self::returned_keys::take_keys_of;
pub(crate) use self::rules::united_patterns;
pub use self::seed::{Seed, SeedReader, SeedWriter, remove_seed};
pub use self::steward::Steward;
pub use self::successor::{Charter, Successor};
use crate::bootstrap::Answer;
use crate::rebalance::Host;

/// Adds again the patterns of durable keys that a refounding has undone, if a member has answered with a placement that
/// has them, and this node leads the meta group.
pub fn take_returned_keys(host: &impl Host, answers: &[Answer]) {
    let own = host.placement();
    for Answer { placement, .. } in answers.iter().filter(|it| own.node_named(&it.node).is_some()) {
        take_keys_of(host, placement);
    }
}

/// Whether the node could run with `other` in place of `own`. Its disk belongs to one first id and one node number.
fn may_adopt(host: &impl Host, own: &Placement, other: &Placement) -> bool {
    let is_same_node = other.id_of(host.id().0).is_some_and(|id| own.id_of(host.id().0) == Some(id));
    other.is_valid() && other.first_id() == own.first_id() && is_same_node
}

/// The latest version of its cluster's placement that the node has acted on, even if it has lost that placement since.
fn known_version(host: &impl Host, own: &Placement) -> u64 {
    let logged = own.groups().filter_map(|(group, _)| host.with_shard(group, |it| it.logged_version(own.cluster_id)));
    logged.fold(own.version, u64::max)
}
