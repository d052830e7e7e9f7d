//! Repair's state, as text for `edkv status` and as figures for `/metrics`.

use edkv_cluster::{Node, NodeState, Placement, RepairState};
use edkv_wire::META_GROUP;
use edkv_wire::status::RepairStatus;

use super::Host;

/// The state of each repair. Empty unless this node leads the meta group, because only that leader repairs.
pub fn repair_status(host: &impl Host) -> Vec<RepairStatus> {
    let (placement, now) = (host.placement(), host.now());
    if host.with_shard(META_GROUP, |meta_group| meta_group.serving(now).is_ok()) != Some(true) {
        return Vec::new();
    }
    let health = host.detector().assess(&placement, now.time);
    let states = placement.repair_states(&health);
    states
        .into_iter()
        .map(|(node, state)| describe(&placement, node, state, health.full_for.contains_key(&node.number)))
        .collect()
}

fn describe(
    placement: &Placement,
    Node { number, id, zone, state: node_state, .. }: &Node,
    state: RepairState,
    is_full: bool,
) -> RepairStatus {
    let (left, after) = (placement.groups_on(*number).count(), placement.settings.repair_after.unwrap_or_default());
    let seconds = |time: std::time::Duration| time.as_millis().div_ceil(1000);
    let blocked = |why: &str| (true, format!("Repair of {id} waits: {why}"));
    let (is_blocked, text) = match state {
        RepairState::Off => blocked("repair is switched off. `edkv config set repair_after 1m` switches it on."),
        RepairState::Outage => blocked(&format!(
            "so much of zone {zone}, or of the cluster, is silent that it looks like an outage. \
             `edkv node remove` any node that is gone for good."
        )),
        RepairState::NoOtherNode => {
            blocked(&format!("zone {zone} has no other active node that answers. `edkv node add` one there."))
        }
        RepairState::Paused => blocked("moves are paused. `edkv node pace 8` resumes them."),
        RepairState::NoLeader => blocked(&format!("its shards have no leader to copy from. Replicas left: {left}.")),
        RepairState::NoRoom => blocked(&format!(
            "no node of zone {zone} has room. Add a node there, or raise `max_memory` or the disks' size. \
             Replicas left: {left}."
        )),
        RepairState::Due(rest) if is_full => {
            (false, format!("Repair of {id} begins in {} s, unless the node has room again.", seconds(rest)))
        }
        RepairState::Done if is_full => (
            false,
            format!("Repair has moved every replica off {id}, which is still full. Give it room, or remove it."),
        ),
        RepairState::Due(rest) => {
            (false, format!("Repair of {id} begins in {} s, after {} s of silence.", seconds(rest), seconds(after)))
        }
        RepairState::Rebuilding => {
            (false, format!("Repair is rebuilding the replicas of {id} in zone {zone}. Replicas left: {left}."))
        }
        RepairState::Done => (
            false,
            format!("Repair has rebuilt every replica of {id}. If it is gone for good, run `edkv node remove {id}`."),
        ),
        RepairState::Returned(rest) => (
            false,
            format!(
                "Repair gives {id} work again if it keeps answering, and has room, for {} s more. `edkv node undrain {id}` does so now.",
                seconds(rest)
            ),
        ),
    };
    RepairStatus {
        node: id.clone(),
        is_dead: *node_state == NodeState::Dead,
        is_blocked,
        replicas_left: left as u64,
        text,
    }
}
