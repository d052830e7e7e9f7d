//! Tells the meta group of [versions that it must skip](edkv_core::recovery::versions_to_skip).

use std::time::Duration;

use edkv_core::recovery::versions_to_skip;
use tokio::time::{sleep, timeout};

use super::users::submit;
use crate::state::LocalHost;

/// The pause after each look at the replicas.
const PAUSE: Duration = Duration::from_millis(250);
/// How often to look while the placement does not change. A replica may commit an entry of another cluster late.
const IDLE_LOOK_EVERY: Duration = Duration::from_secs(5);

pub(crate) async fn outrank_other_clusters(host: LocalHost) {
    let mut placements = host.cluster.placements();
    while placements.wait_for(|it| it.was_recovered()).await.is_ok() {
        match versions_to_skip(&host) {
            // The next look shows whether that has worked.
            Some(op) => submit(host, op).await,
            None => drop(timeout(IDLE_LOOK_EVERY, placements.changed()).await),
        }
        sleep(PAUSE).await;
    }
}
