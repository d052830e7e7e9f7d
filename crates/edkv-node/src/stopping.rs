//! Stopping in good order, so that no put is lost and no sync fails.
//!
//! Each replica first *retires*, and a leader hands over as soon as it has a successor. One that finds none is then
//! *closed*: it serves nobody, and ends its term once all that it acknowledged has committed. Every wait has a limit,
//! because the other nodes may be gone already.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::node::Node;
use crate::shard::Shard;

/// Hands over every shard that can be handed over, and ends the terms of the others with nothing lost.
pub(crate) async fn stop(node: &Node) {
    tracing::info!("stopping");
    node.stopping.store(true, Ordering::Relaxed);
    let lease = node.settings().timing.lease;
    let has_retired = || node.each_group(|shard| shard.has_retired()).all(|retired| retired);

    node.each_group(Shard::retire).for_each(drop);
    // A replica that has just started is no use as a successor for a lease, so wait for several.
    if node.placement().copies() > 1 {
        wait_until(lease * 8, has_retired).await;
    }
    node.each_group(Shard::close).for_each(drop);
    wait_until(lease * 4, has_retired).await;
    node.each_shard(warn_of_unreplicated).for_each(drop);
    // Requests that are on their way get a redirection, where a closed connection would leave their outcome unknown.
    sleep(lease / 2).await;
    // A term may have begun meanwhile, on a vote that this node gave just before it retired.
    wait_until(lease * 4, has_retired).await;
    wait_until(lease * 4, || node.log.is_flushed()).await;
}

fn warn_of_unreplicated(shard: &mut Shard) {
    if let writes @ 1.. = shard.unreplicated() {
        tracing::warn!(
            shard = shard.number(),
            writes,
            "stopping with writes that no majority confirmed: they may be lost"
        );
    }
}

async fn wait_until(limit: Duration, condition: impl Fn() -> bool) {
    let deadline = Instant::now() + limit;
    while !condition() && Instant::now() < deadline {
        sleep(Duration::from_millis(2)).await;
    }
}
