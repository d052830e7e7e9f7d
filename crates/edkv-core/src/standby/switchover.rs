//! The decisions of a *switchover*: `edkv promote` without `--force`, on the standby of another cluster. Like those of any change
//! of role, they follow from the two clusters' state alone.

use std::time::Duration;

use edkv_cluster::regions::{RegionChange, Standby};
use edkv_cluster::role::order_for;
use edkv_cluster::{AdminOp, Placement};
use edkv_wire::standby::{CopyStatus, Role, RoleId};
use edkv_wire::status::ReplicaStatus;

/// The source stops only for a standby that is less far behind, since its clients wait until that has caught up.
const LONGEST_LAG: Duration = Duration::from_secs(1);

/// One cluster, as the command has just seen it. Read the placement first.
pub struct Side<'a> {
    /// Its latest placement.
    pub placement: &'a Placement,
    /// By shard, the status of the leader that serves.
    pub leaders: Vec<Option<&'a ReplicaStatus>>,
}

/// What the command submits next.
#[derive(Debug, PartialEq, Eq)]
pub enum Move {
    /// To the source: that it take no more writes.
    End(AdminOp),
    /// To the standby, which has all of those: that it stop.
    Halt(AdminOp),
    /// To the standby: that it be the primary. Its relays then have the source follow it.
    TakeOver(AdminOp),
}

/// Why there is no [`Move`].
#[derive(Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// These shards of the source have no leader, or not the cluster's role.
    Source(Vec<u32>),
    /// The same for the standby.
    Standby(Vec<u32>),
    /// These shards of the standby have yet to catch up. If there are none, the users and settings have.
    Behind(Vec<u32>),
    /// No waiting can help.
    Final(&'static str),
}

impl Side<'_> {
    /// Fails with the shards whose leaders do not pass `test` under the placement's order. A recovered shard has another.
    fn check(&self, test: impl Fn(u32, &ReplicaStatus) -> bool) -> Result<(), Vec<u32>> {
        let order = self.placement.settings.role;
        let passes = |shard: u32| {
            let leader = self.leaders.get(shard as usize).copied().flatten();
            order_for(self.placement, shard) == order
                && leader.is_some_and(|it| it.role_order == order && test(shard, it))
        };
        let failing = Vec::from_iter(self.placement.slots.shards().filter(|&shard| !passes(shard)));
        if failing.is_empty() { Ok(()) } else { Err(failing) }
    }

    fn check_copies(&self, test: impl Fn(u32, &CopyStatus) -> bool) -> Result<(), Obstacle> {
        self.check(|shard, it| it.copy.as_ref().is_some_and(|copy| test(shard, copy))).map_err(Obstacle::Behind)
    }
}

/// The next move. The command had run for `waited` before it asked for the statuses.
pub fn next_move(source: &Side, standby: &Side, waited: Duration) -> Result<Move, Obstacle> {
    let (theirs, ours) = (source.placement, standby.placement);
    let link = ours.settings.regions.followed().map(|it| it.link);
    let Some(link) = link.filter(|&link| theirs.settings.regions.standby.is_some_and(|it| it.link == link)) else {
        return Err(Obstacle::Final("the source does not know this standby"));
    };
    if theirs.cluster_version != ours.cluster_version {
        return Err(Obstacle::Final("the two clusters have different cluster versions"));
    }
    source.check(|_, _| true).map_err(Obstacle::Source)?;
    standby.check(|_, _| true).map_err(Obstacle::Standby)?;
    let copy = AdminOp::Region(RegionChange::Copy(link, theirs.rules_for_standby().into()));
    if ours.apply(&copy) != Ok(None) {
        return Err(Obstacle::Behind(Vec::new()));
    }
    let (next_link, seen) = (theirs.settings.role.and_then(|order| order.next_link()), ours.version);
    match (Role::under(ours.settings.role), next_link) {
        (Role::COPYING, None) if Role::under(theirs.settings.role) == Role::Primary => {
            // A short lag may be from just before the link was cut.
            let limit_ms = waited.min(LONGEST_LAG).as_millis() as u64;
            standby
                .check_copies(|_, copy| copy.position.is_some() && copy.problem.is_none() && copy.lag_ms < limit_ms)?;
            Ok(Move::End(AdminOp::Region(RegionChange::End { link, seen: theirs.version })))
        }
        (Role::COPYING, Some(next_link)) => {
            standby.check_copies(|shard, copy| {
                let leader = source.leaders[shard as usize];
                // A stopped standby acks nothing, so the last writes would survive without their replies.
                let is_awaited = leader.and_then(|it| it.standby).is_some_and(|it| it.is_awaited);
                let has_all = copy.position.map(|it| it.index) >= leader.map(|it| it.commit_index);
                (has_all && !is_awaited) || mutant::on("switch-before-the-end")
            })?;
            let (id, is_remote) = (next_link.twin(), theirs.settings.is_remote());
            Ok(Move::Halt(AdminOp::Region(RegionChange::Halt { id, is_remote, seen })))
        }
        (Role::Stopped, Some(link)) if ours.settings.role.is_some_and(|order| order.id == link.twin()) => {
            // No leader of the new reign may lack the rule for durable keys, or `durability remote`.
            standby.check(|_, it| it.durable_keys_version >= ours.durable_keys_version).map_err(Obstacle::Standby)?;
            let standby = Standby { link, cluster: RoleId::from_entropy(theirs.first_id().0) };
            Ok(Move::TakeOver(AdminOp::Region(RegionChange::TakeOver { standby, seen })))
        }
        _ => Err(Obstacle::Final("one of the two clusters has been stopped, by another command or a recovery")),
    }
}
