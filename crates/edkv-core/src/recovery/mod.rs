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
//! | `steward`, `seed` | The node's files. |
//! | `successor` | How the machines that a refounding gave up come to stop. |
//! | [`Life`](crate::replica::Life) | What the placement means for one replica. |

mod command;
mod desk;
mod environment;
#[cfg(test)]
mod node_tests;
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
use self::desk::Adoption;
pub use self::desk::Desk;
pub use self::environment::{Chunks, Environment};
pub use self::plan::{Options, Plan, Planned, Problem, Source};
pub use self::quorum_status::{QuorumStatus, is_pending};
pub use self::request::{Reply, Request, StepError, Strangers};
use self::returned_keys::{returned_keys, take_keys_of};
pub use self::seed::{Seed, SeedReader, SeedWriter, remove_seed};
pub use self::steward::Steward;
pub use self::successor::{Charter, Successor};
use crate::bootstrap::Answer;
use crate::rebalance::Host;

/// Has the node adopt a refounded cluster by itself, if a member has answered with one that has worked, and that holds all
/// that the node knows, or has the id that its cluster file names. Any other cluster is foreign, and adopting it takes an operator.
pub fn follow_refounding(host: &impl Host, answers: &[Answer]) {
    let (token, own) = (host.desk().token(), host.placement());
    let mut others = answers.iter().filter(|it| it.placement.cluster_id != own.cluster_id).peekable();
    if others.peek().is_none() {
        return;
    }
    let (from, awaited) = ((own.cluster_id, known_version(host, &own)), host.desk().awaited_id(&own));
    let descends = |Answer { node, placement, .. }: &&Answer| {
        own.node_named(node).is_some()
            && placement.is_established()
            && (placement.includes(from.0, from.1) || awaited.is_some_and(|id| placement.ids.contains(&id)))
            && may_adopt(host, &own, placement)
            && returned_keys(&own, placement).is_none()
    };
    if let Some(Answer { placement, .. }) = others.filter(descends).max_by_key(|it| it.placement.version) {
        _ = host.desk().queue_adoption(token, Adoption { placement: placement.clone(), from, seed: None });
    }
}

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
