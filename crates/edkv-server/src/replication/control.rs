//! The control thread carries votes, lease probes and the node's own heartbeats, so that a leader keeps its lease however
//! far behind the workers are, and whatever its clients are doing.
//!
//! Under overload, seconds of entries can queue, mostly in socket buffers where nothing can overtake them. An election
//! would then lose acknowledged puts and add to the load. So control messages have their own connection to each peer
//! and their own thread, both otherwise idle. This thread never blocks on a shard lock: see `state/shard_lock.rs`.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use edkv_core::leases::NodeState;
use tokio::task::{spawn_local, yield_now};
use tokio::time::sleep;

use super::Replication;
use crate::clock;
use crate::peer::{CONTROL_THREAD, Links};
use crate::state::ControlReceiver;

/// How many times in each lease the thread looks for leaders whose heartbeat is overdue, and sends lease probes for
/// them.
const CHECKS_PER_LEASE: u32 = 4;
/// It looks at this many shards at a time, so that thousands do not hold up a heartbeat.
const SHARDS_IN_A_TURN: usize = 64;
/// A worker is called once in each lease, and is hung if it has answered none of so many calls. Calls are counted instead
/// of time, so that a pause of the whole process is not held against the worker.
const CALLS_UNTIL_HUNG: u32 = 10;

pub(super) async fn run(shared: Replication, mut queue: ControlReceiver) {
    spawn_local(send_heartbeats(shared));
    spawn_local(keep_leases(shared));
    spawn_local(watch_workers(shared));
    spawn_local(super::machine::watch(shared));
    let mut links = Links::new(shared.cluster, shared.metrics, CONTROL_THREAD);
    let mut review = std::pin::pin!(sleep(std::time::Duration::ZERO));
    loop {
        tokio::select! {
            Some((to, message)) = queue.leases.recv() => {
                links.queue_lease(to, message);
                links.send_queued();
            }
            Some((to, shard, peer_message)) = queue.shards.recv() => {
                links.queue(to, shard, peer_message);
                links.send_queued();
            }
            () = &mut review => {
                let now = clock::now().time;
                review.set(sleep(links.review(now) - now));
            }
        }
    }
}

async fn send_heartbeats(Replication { cluster, replicas, memory, .. }: Replication) {
    let mut placements = cluster.placements();
    loop {
        let placement = placements.borrow_and_update().clone();
        let node = NodeState {
            lease: placement.settings.timing.lease,
            heartbeat: placement.settings.timing.heartbeat_interval(),
            version: placement.version,
            resources: replicas.resources(),
            replicas: memory.replica_count(),
            is_catching_up: replicas.is_catching_up.load(Relaxed),
        };
        let (duties, due) = replicas.leases.review(clock::now(), node);
        replicas.carry_out(duties);
        tokio::select! { () = sleep(due - clock::now().time) => {}, _ = placements.changed() => {} }
    }
}

/// Looks after the shards that are in use. A sleeping shard is not among them.
async fn keep_leases(Replication { cluster, replicas, .. }: Replication) {
    let mut in_use = BTreeSet::new();
    loop {
        in_use.extend(replicas.take_newly_used());
        for (place, group) in (1..).zip(std::mem::take(&mut in_use)) {
            in_use.extend(replicas.keep_lease(group).then_some(group));
            if place % SHARDS_IN_A_TURN == 0 {
                yield_now().await;
            }
        }
        sleep(cluster.settings().timing.lease / CHECKS_PER_LEASE).await;
    }
}

/// Ends the terms of the sleeping leaders of a hung worker. Nothing else would: they have no heartbeat to miss, their
/// clients may hang on the same thread, and the node's heartbeats keep their followers from electing others.
async fn watch_workers(Replication { cluster, replicas, workers, .. }: Replication) {
    loop {
        for worker in (0..workers.count()).filter(|&worker| workers.inbox(worker).call() == CALLS_UNTIL_HUNG) {
            tracing::warn!(worker, "an event loop has hung, so its shards give up the lead");
            for (place, group) in (1..).zip(replicas.groups().filter(|&group| workers.of(group) == worker)) {
                replicas.submit(group, false, |shard| shard.step_down_if_asleep(clock::now()));
                if place % SHARDS_IN_A_TURN == 0 {
                    yield_now().await;
                }
            }
        }
        sleep(cluster.settings().timing.lease).await;
    }
}
