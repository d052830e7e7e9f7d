//! The decisions of `edkv follow` and `edkv promote`. They follow from the cluster's state alone, so a command that is run
//! again goes on from wherever any earlier one ended.

use edkv_cluster::role::order_for;
use edkv_cluster::{AdminOp, Placement, RoleChange};
use edkv_wire::standby::{Role, RoleId, RoleOrder};
use edkv_wire::status::ReplicaStatus;

/// What a shard's serving leader reports.
#[derive(Clone, Copy, Debug)]
pub struct ShardState {
    /// The order that the shard has committed.
    pub order: Option<RoleOrder>,
    /// False only if the shard is known to have no key.
    pub may_have_keys: bool,
    /// If the keys are a copy of another cluster's: whether that copy has ever been whole.
    pub is_whole_copy: Option<bool>,
}

impl ShardState {
    /// `None` unless the replica serves.
    pub fn of(status: &ReplicaStatus) -> Option<Self> {
        let is_whole_copy = status.copy.as_ref().map(|copy| copy.position.is_some());
        let may_have_keys = status.keys > 0 || status.hides_keys;
        status.serving.then_some(Self { order: status.role_order, may_have_keys, is_whole_copy })
    }
}

/// What the command does next.
#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    /// Every shard has committed the role.
    Done,
    /// These shards have no leader, or have yet to commit the placement's order. Look again.
    Wait(Vec<u32>),
    /// Submit this operation, and look again.
    Submit(AdminOp),
    /// These shards have keys, which an import could then overwrite or delete.
    HasKeys(Vec<u32>),
    /// These shards have yet to get a whole copy of the source's. If there are none, the users and settings have.
    NotWhole(Vec<u32>),
}

/// Whether another cluster may have writes that a promotion of this one would lose.
pub fn may_lose_writes(placement: &Placement, state_of: impl Fn(u32) -> Option<ShardState>) -> bool {
    let regions = &placement.settings.regions;
    if regions.restore.is_some() {
        // A recovered shard no longer says which moment it has.
        return placement.slots.shards().filter_map(state_of).any(|it| it.is_whole_copy.is_none());
    }
    // A refounding may have lost the source. Shards that are only about to open have not.
    let is_copy = |shard| {
        state_of(shard).is_some_and(|it| {
            it.is_whole_copy.is_some()
                && it.order.map(|it| it.version) >= order_for(placement, shard).map(|it| it.version)
        })
    };
    regions.followed().is_some() || regions.is_deposed || placement.slots.shards().any(is_copy)
}

/// Every shard's state, once each has committed the placement's order.
pub(super) struct Shards {
    states: Vec<(u32, ShardState)>,
    /// The placement's order, if the shards have just that. A refounding may have lost orders that they have. Only a new stop
    /// then brings both into line.
    pub(super) agreed: Option<RoleOrder>,
}

impl Shards {
    /// Fails with the shards that have not.
    pub(super) fn of(placement: &Placement, state_of: impl Fn(u32) -> Option<ShardState>) -> Result<Self, Vec<u32>> {
        let is_current = |shard, state: &ShardState| {
            RoleOrder::version_of(state.order) >= RoleOrder::version_of(order_for(placement, shard))
        };
        let current = |shard| state_of(shard).filter(|state| is_current(shard, state));
        let lagging = Vec::from_iter(placement.slots.shards().filter(|&shard| current(shard).is_none()));
        if !lagging.is_empty() && !mutant::on("change-the-role-without-every-shard") {
            return Err(lagging);
        }
        let states = Vec::from_iter(placement.slots.shards().filter_map(|shard| Some((shard, current(shard)?))));
        let is_agreed = states.iter().all(|&(shard, state)| state.order == order_for(placement, shard));
        Ok(Self { states, agreed: placement.settings.role.filter(|_| is_agreed) })
    }

    pub(super) fn that(&self, test: impl Fn(&ShardState) -> bool) -> Vec<u32> {
        self.states.iter().filter(|(_, state)| test(state)).map(|&(shard, _)| shard).collect()
    }

    pub(super) fn all_have(&self, role: Role) -> bool {
        self.that(|state| Role::under(state.order) != role).is_empty()
    }
}

/// The next step towards `goal`. Read `placement` before the states. `fresh_id` must be new at each call.
pub fn next_step(
    goal: Role,
    placement: &Placement,
    state_of: impl Fn(u32) -> Option<ShardState>,
    fresh_id: RoleId,
) -> Step {
    let shards = match Shards::of(placement, state_of) {
        Ok(shards) => shards,
        Err(lagging) => return Step::Wait(lagging),
    };
    let (order, agreed) = (placement.settings.role, shards.agreed);
    let is_one_writer = goal == Role::Primary || agreed.is_some();
    if Role::under(order) == goal && is_one_writer && shards.all_have(goal) {
        return Step::Done;
    }
    let unfinished = shards.that(|state| state.is_whole_copy == Some(false));
    let lacks_rules = placement.settings.regions.followed().is_some_and(|source| source.stamp.is_none());
    if goal == Role::Primary && (lacks_rules || !unfinished.is_empty()) && !mutant::on("promote-without-a-whole-copy") {
        return Step::NotWhole(unfinished);
    }
    let with_keys = shards.that(|state| state.may_have_keys);
    let submit = |role, id| Step::Submit(AdminOp::Role(RoleChange { role, id, seen: placement.version }));
    // Only recovered shards lack the role. Theirs may be a primary's keys, which an archive's role would delete.
    if let Some(order) = agreed.filter(|order| order.role == goal && (goal != Role::RESTORING || with_keys.is_empty()))
    {
        return submit(goal, order.id);
    }
    // Once the shards have stopped, no write can come between this check and the next role.
    let stopped = agreed.filter(|order| order.role == Role::Stopped);
    let is_checked = goal != Role::Primary && !(stopped.is_some() && mutant::on("follow-with-late-keys"));
    match stopped {
        _ if is_checked && !with_keys.is_empty() => Step::HasKeys(with_keys),
        Some(order) => submit(goal, order.id),
        None => submit(Role::Stopped, fresh_id),
    }
}
