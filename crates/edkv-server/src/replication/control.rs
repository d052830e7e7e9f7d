//! The thread that keeps leaders in place, however far behind the workers are.
//!
//! When a worker, a peer or the network is overloaded, seconds of entries can pile up, mostly in the kernel, where nothing
//! can pass them. An election would then erase acknowledged puts, and add to the load. So the few peer messages that keep or
//! find a leader have a connection to each peer that is otherwise silent, and a thread that is otherwise idle.
//! That thread waits for no shard's lock: see [`crate::state::shard_lock`].

use std::pin::pin;
use std::time::Duration;

use tokio::time::sleep;

use crate::clock;
use crate::observe::metrics::Metrics;
use crate::peer::{CONTROL_THREAD, Links};
use crate::state::{Cluster, ControlReceiver, Replicas};

/// How many times in a lease it looks for leaders whose worker is late.
const CHECKS_PER_LEASE: u32 = 4;

pub(super) async fn run(
    cluster: &'static Cluster,
    replicas: &Replicas,
    metrics: &'static Metrics,
    mut queue: ControlReceiver,
) {
    let mut links = Links::new(cluster, metrics, CONTROL_THREAD);
    let mut look = pin!(sleep(Duration::ZERO));
    loop {
        tokio::select! {
            Some((to, shard, peer_message)) = queue.recv() => {
                links.queue(to, shard, peer_message);
                links.send_queued();
            }
            () = &mut look => {
                look.set(sleep(cluster.settings().timing.lease / CHECKS_PER_LEASE));
                links.review(clock::now().time);
                for group in 0..=cluster.meta_group_number() {
                    replicas.submit(group, true, |shard| shard.send_lease_probes(clock::now()));
                }
            }
        }
    }
}
