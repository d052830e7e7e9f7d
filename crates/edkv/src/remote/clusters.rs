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

    /// The id and the addresses of the latest cluster, if it also has more addresses than any other. An id begins with
    /// its date.
    pub(super) fn latest_and_commonest(&self) -> Option<(u64, &[String])> {
        let mut clusters = self.0.iter();
        let (&id, addresses) = clusters.next_back()?;
        clusters.all(|(_, others)| others.len() < addresses.len()).then_some((id, addresses))
    }
}
