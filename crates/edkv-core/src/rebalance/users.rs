//! A node's part in another node's change of the users: storing the change, and saying where it is in force.

use edkv_acl::UsersChange;
use edkv_cluster::{AdminOp, OrderName};
use serde::{Deserialize, Serialize};

use super::{Host, Outcome, submit_admin_op};
use crate::replica::Shard;

/// What the meta group has made of a change of the users.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UsersOutcome {
    /// The change is durable. These are the placement's versions from then, or from later.
    Stored {
        /// See [`edkv_acl::Users::version`].
        users_version: u64,
        /// See [`edkv_cluster::Placement::durable_keys_version`].
        rule_version: u64,
    },
    /// The change may yet be stored. Submit it again, with the same name, to whichever node leads.
    Undecided,
    /// Another change came first, so this one will never be stored.
    Overtaken,
    /// The change is invalid.
    Refused(String),
}

/// Submits `change`, if this node leads the meta group.
pub fn submit_users(host: &impl Host, change: &UsersChange, name: OrderName) -> UsersOutcome {
    let (outcome, placement) = (submit_admin_op(host, &AdminOp::Users(change.clone()), Some(name)), host.placement());
    match outcome {
        Ok(Outcome::InForce(_)) => UsersOutcome::Stored {
            users_version: placement.users.version,
            rule_version: placement.durable_keys_version,
        },
        Ok(Outcome::Pending) | Err(_) => UsersOutcome::Undecided,
        Ok(Outcome::Refused(_)) if placement.users.version > change.base => UsersOutcome::Overtaken,
        Ok(Outcome::Refused(why)) => UsersOutcome::Refused(why.to_string()),
    }
}

/// Whether the local replica of `shard` has committed this version of the rule that names the durable users. No later
/// leader of the shard can then lack the rule, and under `durability remote` nor can the standby.
pub fn has_committed_rule(host: &impl Host, shard: u32, rule_version: u64) -> bool {
    let has_it =
        |it: &mut Shard| it.confirmed_rule_version() >= rule_version && it.remote().has_passed_on_rule(rule_version);
    host.with_shard(shard, has_it) == Some(true)
}
