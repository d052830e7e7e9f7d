//! Which cluster a command is about.
//!
//! A node that comes back on a disk of an earlier cluster answers like any other, with its own placement and number of
//! shards. So a command takes its cluster from `--addr`, and believes no node of another.

use std::collections::BTreeMap;
use std::time::Duration;

use edkv_client::Client;
use edkv_cluster::ClusterId;
use futures_util::{StreamExt, stream};

use super::{Exit, Failure};
use crate::cluster_status::MAX_ASKING;

/// The most addresses that are named for one cluster.
const MAX_NAMED: usize = 5;

/// For each cluster's id, the addresses at which a node of that cluster answers. It includes the client's own cluster.
pub(crate) struct Clusters(BTreeMap<u64, Vec<String>>);

impl Clusters {
    pub(crate) async fn at(client: &Client, addresses: &[String], time_limit: Duration) -> Self {
        Self::until(client, addresses, time_limit, usize::MAX).await
    }

    /// Stops asking once `enough` addresses are of one cluster.
    pub(super) async fn until(client: &Client, addresses: &[String], time_limit: Duration, enough: usize) -> Self {
        let ask = async |address: &String| {
            let asking = async { client.connection_to_any_cluster(address).await?.cluster_id().await };
            Some((tokio::time::timeout(time_limit, asking).await.ok()?.ok()??, address.clone()))
        };
        let mut answers = stream::iter(addresses).map(ask).buffer_unordered(MAX_ASKING);
        let mut clusters = BTreeMap::from_iter(client.seed_cluster_id().map(|id| (id, Vec::new())));
        while clusters.values().all(|addresses| addresses.len() < enough)
            && let Some(answer) = answers.next().await
        {
            answer.into_iter().for_each(|(id, address)| clusters.entry(id).or_default().push(address));
        }
        Self(clusters)
    }

    /// Fails if there are several. No count shows which one the operator means.
    pub(crate) fn check_single(&self, next: &str) -> Result<(), Failure> {
        if self.0.len() <= 1 {
            return Ok(());
        }
        let describe = |(&id, addresses): (&u64, &Vec<String>)| match addresses.len().min(MAX_NAMED) {
            0 => format!("{} at --addr", ClusterId(id)),
            named => format!("{} at {}", ClusterId(id), addresses[..named].join(", ")),
        };
        let clusters: Vec<_> = self.0.iter().map(describe).collect();
        let why = format!("nodes of different clusters answer, so nothing changed: {}", clusters.join("; "));
        Err(Failure::new(Exit::BadInput, &why, next))
    }

    /// The addresses of the cluster that has the most addresses.
    pub(super) fn commonest(&self) -> Option<&Vec<String>> {
        self.0.values().max_by_key(|addresses| addresses.len())
    }

    /// The id and the addresses of the cluster that has more addresses than any other.
    pub(super) fn largest(&self) -> Option<(u64, &[String])> {
        let most = self.commonest()?.len();
        let mut largest = self.0.iter().filter(|(_, addresses)| addresses.len() == most);
        largest.next().filter(|_| largest.next().is_none()).map(|(&id, addresses)| (id, &addresses[..]))
    }

    /// Whether every node of another cluster than that of `client` is at a member's address, where a report shows it.
    pub(super) fn are_others_strays_of(&self, client: &Client) -> bool {
        let (members, others) =
            (client.nodes(), self.0.iter().filter(|(id, _)| client.seed_cluster_id() != Some(**id)));
        others.flat_map(|(_, addresses)| addresses).all(|address| members.iter().any(|it| it.address == *address))
    }
}
