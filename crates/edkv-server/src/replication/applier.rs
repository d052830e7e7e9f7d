//! The task of each event loop that applies followers' deferred entries.
//!
//! It takes one short step between two polls of the loop's sockets, so it gets the time that others leave. Once entries are
//! half overdue, it runs for as long as the others did. A node that is short of processor then reads less from its clients,
//! before its worker has to apply them and falls behind.

use std::time::Duration;

use edkv_core::flow::tuning::TURN;
use edkv_core::replica::LONGEST_DEFERRAL;
use tokio::task::yield_now;

use super::Replication;
use crate::clock;
use crate::threads::count_spare_time;

/// One batch of prefetches, which takes about a third of a [`TURN`].
const ENTRIES_IN_A_STEP: u64 = 32;

/// Runs on the loop that is `rank` places from the last.
pub(super) async fn run(Replication { replicas, loads, .. }: Replication, rank: usize) {
    let (mut held, mut others_ran) = (None, Duration::ZERO);
    loop {
        let began = clock::now();
        let mut now = began.time;
        while let Some((shard, since)) = held.take().or_else(|| replicas.deferred.take(rank, now)) {
            held = replicas.apply_deferred(shard, began, ENTRIES_IN_A_STEP).then_some((shard, since));
            now = clock::boot_time();
            if now - since < LONGEST_DEFERRAL / 2 || now - began.time >= others_ran.min(2 * TURN) {
                break;
            }
        }
        if now == began.time && held.is_none() {
            others_ran = Duration::ZERO;
            replicas.deferred.wait(rank).await;
            continue;
        }
        count_spare_time(now - began.time);
        loads.count(loads.loop_of(rank), now, Default::default());
        yield_now().await;
        others_ran = clock::boot_time() - now;
    }
}
