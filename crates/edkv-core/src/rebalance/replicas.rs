//! Keeping a node's replicas in line with the placement: starting those that it should have, telling each where its
//! shard should be, and dropping those that their shards have dismissed.

use std::collections::BTreeSet;

use ed_raft::{Boot, Config, NodeId, Window};
use edkv_cluster::{Node, Placement, Settings, Timing};
use edkv_log::Recovered;

use super::Host;
use crate::replica::{RecoveryError, Shard, Start, Target};

/// Whether `placement` changes anything for `host` since version `saved`. If so, it must be on disk before it is acted
/// on, or a restart would bring back a replica that was deleted, empty.
pub fn concerns(host: &impl Host, placement: &Placement, saved: u64) -> bool {
    let mut changed = placement.groups().filter(|(_, placed)| placed.revision > saved);
    changed.any(|(group, placed)| placed.is_held_by(host.id().0) || host.with_shard(group, |_| ()).is_some())
}

/// The groups whose replicas a node starts with. One that the placement has no use for is among them, since only its
/// shard can say that it may go.
pub fn groups_to_start(host: &impl Host, placement: &Placement, log: &Recovered) -> BTreeSet<u32> {
    placement.groups_on(host.id().0).chain(log.groups()).collect()
}

/// Starts the replica of `group`, from whatever `log` holds for it. `boot` is what the log found out about the disk.
pub fn start_replica(
    host: &impl Host,
    group: u32,
    placement: &Placement,
    boot: Boot,
    log: Option<&Recovered>,
) -> Result<(), RecoveryError> {
    let start = Start {
        shard: group,
        node: host.id(),
        config: protocol_config(placement, group),
        boot: Boot { seed: host.entropy(), ..boot },
    };
    let mut shard = Shard::recover(start, log, || host.now())?;
    direct(&mut shard, placement, placement.home_node(group));
    host.add_replica(shard);
    Ok(())
}

/// Starts, aims and drops replicas as `placement` asks.
pub fn reconcile_replicas(host: &impl Host, placement: &Placement, boot: Boot) {
    let mut homes = placement.homes();
    for (group, placed) in placement.groups() {
        if host.with_shard(group, |shard| shard.is_gone()) == Some(true) {
            host.remove_replica(group);
            tracing::info!(shard = group, "deleted a replica that has moved away");
        }
        let heard = host.leaders().of(group);
        let reconcile = |shard: &mut Shard| {
            direct(shard, placement, homes.node_of(group));
            heard
                .into_iter()
                .for_each(|leader_info| shard.on_gossiped_leader(host.now(), leader_info.epoch, leader_info.leader));
            shard.serving(host.now()).is_ok().then(|| shard.usage().keys)
        };
        let reconciled = host.with_shard(group, reconcile);
        if let Some(Some(bytes)) = reconciled {
            host.detector().note_leading(placement, host.now().time, group, bytes);
        }
        let is_there = reconciled.is_some();
        if !is_there && placed.is_held_by(host.id().0) {
            start_replica(host, group, placement, boot, None).expect("there is nothing to misread");
            tracing::info!(shard = group, "started a new replica");
        }
    }
}

fn direct(shard: &mut Shard, placement: &Placement, home: &Node) {
    let placed = placement.group(shard.number());
    shard.configure(protocol_config(placement, shard.number()));
    shard.set_home(NodeId(home.number));
    let (members, leaving) = (ids(&placed.replicas), ids(&placed.leaving));
    shard.set_target(Target { members, leaving, revision: placed.revision, rate: Some(placement.settings.move_rate) });
}

fn ids(numbers: &[u32]) -> Vec<NodeId> {
    numbers.iter().copied().map(NodeId).collect()
}

/// No setting may stop the meta group, since only the meta group can change the setting back. So it keeps the default window,
/// and takes the cluster's lease only if that is longer than the default.
fn protocol_config(placement: &Placement, group: u32) -> Config {
    let Settings { mut timing, mut window, .. } = placement.settings;
    if group == placement.meta_group_number() {
        window = Default::default();
        timing.lease = timing.lease.max(Timing::default().lease);
    }
    Config {
        lease: timing.lease,
        heartbeat: timing.heartbeat_interval(),
        stagger: timing.lease / 4,
        window: Window { age: window.age, entries: window.entries, bytes: window.bytes },
        ..Config::default()
    }
}
