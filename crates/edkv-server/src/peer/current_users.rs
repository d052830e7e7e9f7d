//! Finds out, at a start, whether the users on this node's disk are the cluster's.
//!
//! The node may have been down during a removal, or have an old copy of its disk, and it cannot tell. So it
//! [doubts](Trust) its users until [enough members](edkv_core::bootstrap::has_heard_a_quorum) have shown their placements.

use std::collections::BTreeSet;
use std::time::Duration;

use edkv_cluster::Placement;
use edkv_core::bootstrap::{Answer, has_heard_a_quorum, later_placement};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval};

use super::PlacementQuery;
use crate::clock;
use crate::net::passwords::Logins;
use crate::net::trust::Trust;
use crate::state::Cluster;

/// How often more addresses are asked, and (below) how many. An answer may take megabytes.
const ASK_EVERY: Duration = Duration::from_millis(200);
const ASKED_AT_ONCE: usize = 4;
/// How long the first addresses are waited for, before the node takes itself to be alone.
const FIRST_ANSWERS_WITHIN: Duration = Duration::from_secs(1);

/// Returns once enough members have answered, with any later placement than this node's that they have.
pub(crate) async fn hear_of_users(cluster: &'static Cluster, logins: &Logins) -> Option<Placement> {
    let (mut answers, mut asked, mut asking) = (Vec::<Answer>::new(), BTreeSet::new(), JoinSet::new());
    let (began, mut ticks, mut rng) = (Instant::now(), interval(ASK_EVERY), fastrand::Rng::with_seed(clock::entropy()));
    loop {
        let placement = cluster.placement();
        // A recovery may have brought this node into another cluster, or may yet bring the others.
        answers.retain(|answer| answer.placement.cluster_id == placement.cluster_id);
        if has_heard_a_quorum(&placement, &cluster.me.id, &answers) {
            return later_placement(&placement, &answers).cloned();
        }
        tokio::select! {
            _ = ticks.tick() => {
                let is_unheard = |id: &str| id != cluster.me.id && answers.iter().all(|answer| answer.node != id);
                let members = placement.nodes.iter().filter(|node| is_unheard(&node.id)).map(|node| &node.peer);
                let addresses = BTreeSet::from_iter(members.chain(&cluster.given_peers).filter(|it| !asked.contains(*it)));
                for address in rng.choose_multiple(addresses, ASKED_AT_ONCE) {
                    asked.insert(address.clone());
                    asking.spawn(ask(cluster, address.clone()));
                }
            }
            Some(Ok((address, told))) = asking.join_next() => {
                asked.remove(&address);
                answers.retain(|earlier| told.iter().all(|answer| answer.node != earlier.node));
                answers.extend(told);
            }
        }
        let is_alone = asking.is_empty() || began.elapsed() >= FIRST_ANSWERS_WITHIN;
        if is_alone && !has_heard_a_quorum(&placement, &cluster.me.id, &answers) {
            logins.trust.set(Trust::Doubting);
        }
    }
}

async fn ask(cluster: &Cluster, address: String) -> (String, Vec<Answer>) {
    let (id, tls) = (Some(cluster.placement().first_id()), cluster.peer_tls.as_ref());
    let query = PlacementQuery { node: &cluster.me.id, cluster: Some(&cluster.name), id, tls };
    let answers = query.ask_some([&address], 1).await.answers;
    (address, answers)
}
