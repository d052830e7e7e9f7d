//! The cluster's role, as changes of the placement.
//!
//! The placement orders a role, and each shard's leader logs it. A cluster goes from one role to another only by way of
//! [`Role::Stopped`], so no shard takes the new writer's writes while another may still take the old writer's.

use edkv_wire::Version;
use edkv_wire::standby::{Role, RoleId, RoleOrder};
use serde::{Deserialize, Serialize};

use crate::admin_op::refuse;
use crate::{BadAdminOp, ClusterId, Placement};

/// One step of `edkv follow` or `edkv promote`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleChange {
    /// The new role. Unless it is `Stopped`, the caller has seen every shard commit the present order.
    pub role: Role,
    /// See [`RoleOrder::id`]. Only a stop has a new one.
    pub id: RoleId,
    /// The version of the placement in which the caller chose this step.
    pub seen: u64,
}

/// The order that `shard` must log, unless the cluster has always been a primary.
///
/// A recovery may start from a replica, and even a placement, that missed a change of role. So a shard that has been
/// recovered since the last order is stopped, until an operator states the role again.
pub fn order_for(placement: &Placement, shard: u32) -> Option<RoleOrder> {
    let (order, history) = (placement.settings.role?, placement.group(shard).history);
    if history.revision < order.version || mutant::on("recover-into-the-placements-role") {
        return Some(order);
    }
    Some(RoleOrder { version: history.revision + 1, role: Role::Stopped, ..order })
}

/// Makes a new cluster's placement that of a standby. Call [`Placement::with_id`] afterwards.
pub fn begin_as_standby(placement: &mut Placement) {
    placement.settings.role = Some(first_order(placement.cluster_id));
}

pub(crate) fn change(placement: &mut Placement, &RoleChange { role, id, seen }: &RoleChange) -> Result<(), BadAdminOp> {
    if placement.cluster_version < Version::FOURTH {
        let needed = Version::FOURTH;
        return refuse(format!("a standby needs cluster version {needed}; run `edkv upgrade finalize`"));
    }
    let order = placement.settings.role;
    let is_present = order.is_some_and(|order| (order.role, order.id) == (role, id));
    if is_present && placement.slots.shards().all(|shard| order_for(placement, shard) == order) {
        return Ok(());
    }
    let has_changed = RoleOrder::version_of(order) > seen.saturating_add(1)
        || placement.slots_revision > seen
        || placement.shards.iter().any(|placed| placed.history.revision > seen);
    if has_changed && !mutant::on("change-the-role-on-old-news") {
        return refuse("the cluster's role, shards or histories have changed meanwhile; try again".into());
    }
    if let Some(why) = hindrance(placement) {
        return refuse(why);
    }
    let has_stopped = order.is_some_and(|order| (order.role, order.id) == (Role::Stopped, id));
    let has_ended = role == Role::COPYING && order.and_then(|order| order.next_link()) == Some(id);
    if !matches!(role, Role::Stopped | Role::Ended) && !has_stopped && !has_ended && !is_present {
        return refuse("the cluster has not stopped for that role".into());
    }
    crate::regions::take_up_role(placement, role, id)?;
    crate::archive::take_up_role(placement, role);
    let first_history = RoleId::from_entropy(placement.first_id().0);
    placement.settings.role = Some(RoleOrder { version: placement.version + 2, role, id, first_history });
    Ok(())
}

/// Why the role cannot change just now, if there is a reason.
pub fn hindrance(placement: &Placement) -> Option<String> {
    let splitting = placement.splitting.map(|order| format!("shard {} is being split", order.parent));
    // Naming a history changes its revision, which would pass for a recovery.
    splitting.or(placement.unnamed_groups().next().map(|_| "a shard has had no leader since the upgrade".into()))
}

/// The link follows from the cluster's id, so that every run of one init makes the same placement.
pub(crate) fn first_order(cluster: ClusterId) -> RoleOrder {
    let [id, first_history] = [!cluster.0, cluster.0].map(RoleId::from_entropy);
    RoleOrder { version: 1, role: Role::IMPORTING, id, first_history }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AdminOp, ClusterFile, RecoveryStep};

    fn standby() -> Placement {
        let file = r#"
            name = "trial"
            shards = 2
            replicas = 1
            node = [{ id = "a0", zone = "a", client = "127.0.0.1:7000", peer = "127.0.0.1:7100" }]
        "#;
        let mut placement = Placement::initial(&file.parse::<ClusterFile>().unwrap());
        begin_as_standby(&mut placement);
        Placement { cluster_version: Version::FOURTH, ..placement.with_id(ClusterId(7)) }
    }

    fn step(role: Role, id: u64, seen: &Placement) -> AdminOp {
        AdminOp::Role(RoleChange { role, id: RoleId::from_entropy(id), seen: seen.version })
    }

    fn after(placement: &Placement, role: Role, id: u64) -> Placement {
        placement.apply(&step(role, id, placement)).unwrap().unwrap()
    }

    fn recovered(placement: &Placement, shard: u32) -> Placement {
        let (id, shards) = (ClusterId(99), vec![(shard, placement.group(shard).history)]);
        let closed = placement.after(&RecoveryStep::Close { id, shards }).unwrap().unwrap();
        closed.after(&RecoveryStep::Open { id, shards: vec![shard] }).unwrap().unwrap()
    }

    fn roles(placement: &Placement) -> [Role; 2] {
        [0, 1].map(|shard| Role::under(order_for(placement, shard)))
    }

    #[test]
    fn a_reign_opens_only_after_a_stop_for_its_own_id() {
        let standby = standby();
        assert!(standby.apply(&step(Role::Primary, 5, &standby)).is_err());
        let stopped = after(&standby, Role::Stopped, 5);
        assert!(stopped.apply(&step(Role::Primary, 6, &stopped)).is_err());
        let promoted = after(&stopped, Role::Primary, 5);
        assert_eq!(roles(&promoted), [Role::Primary; 2]);
        assert_eq!(promoted.apply(&step(Role::Primary, 5, &stopped)), Ok(None));
        assert!(promoted.apply(&step(Role::Stopped, 5, &standby)).is_err(), "a late stop takes effect");
    }

    #[test]
    fn a_recovered_shard_is_stopped_until_an_operator_who_knows_of_the_recovery_states_the_role() {
        let promoted = after(&after(&standby(), Role::Stopped, 5), Role::Primary, 5);
        let recovered = recovered(&promoted, 1);
        assert_eq!(roles(&recovered), [Role::Primary, Role::Stopped]);
        assert!(recovered.apply(&step(Role::Primary, 5, &promoted)).is_err());
        let stated = after(&recovered, Role::Primary, 5);
        assert_eq!(roles(&stated), [Role::Primary; 2]);
        assert!(RoleOrder::version_of(order_for(&stated, 1)) > RoleOrder::version_of(order_for(&recovered, 1)));
    }

    #[test]
    fn the_role_is_stored_and_sent_and_is_no_setting_and_needs_the_fourth_version() {
        let standby = standby();
        let stopped = after(&standby, Role::Stopped, u64::MAX);
        assert_eq!(standby.updated(stopped.since(standby.version).unwrap()).as_ref(), Some(&stopped));
        for placement in [&standby, &stopped] {
            assert_eq!(
                &serde_json::from_str::<Placement>(&serde_json::to_string(placement).unwrap()).unwrap(),
                placement
            );
        }
        assert!(standby.settings.list().keys().all(|name| !name.starts_with("role")));
        assert!(stopped.settings.with("role.role", "primary").is_err());
        assert_eq!(standby.settings.with("move_rate", "1MiB").unwrap().role, standby.settings.role);
        assert_eq!(standby.settings.version(), Version::FOURTH);
    }
}
