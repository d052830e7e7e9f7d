//! A removed node's peer key counts at each member that has not heard of the removal. So the removal is not done before
//! every member has.

use std::time::{Duration, Instant};

use super::placement::PlacementClient;
use crate::remote::{Exit, Failure};

/// Gossip reaches a running member well within this time.
const PATIENCE: Duration = Duration::from_secs(10);
const POLL_EVERY: Duration = Duration::from_millis(200);

/// Fails unless every member knows the placement that has removed `old`, or the members have no peer keys.
pub(super) async fn confirm(cluster: &mut PlacementClient, old: &str) -> Result<(), Failure> {
    let ((placement, _), began) = (cluster.fetch().await?, Instant::now());
    loop {
        let status = cluster.status_of(&placement).await;
        status.check_allowed(Failure::forbidden_to_confirm)?;
        let nodes = status.nodes;
        let mut statuses = nodes.iter().filter_map(|node| node.status.as_ref());
        let has_no_keys = statuses.any(|status| {
            status.placement_version >= placement.version && status.certificates.iter().all(|it| it.port != "peer")
        });
        let unaware =
            nodes.iter().filter(|it| it.status.as_ref().is_none_or(|it| it.placement_version < placement.version));
        let unaware = Vec::from_iter(unaware.map(|node| node.info.id.as_str()));
        if has_no_keys || unaware.is_empty() {
            return Ok(());
        } else if began.elapsed() > PATIENCE {
            let why = format!("{old} has been removed, but its peer key may still count on {}", unaware.join(", "));
            let next =
                "Bring each such node back or remove it, and repeat the command. Or revoke the key's certificate.";
            return Err(Failure::new(Exit::Unknown, &why, next));
        }
        tokio::time::sleep(POLL_EVERY).await;
    }
}
