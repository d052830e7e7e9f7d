//! A cluster's shards, and the address that serves each.

use std::collections::HashMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::ops::RangeInclusive;

use anyhow::{Context, ensure};
use edkv_lab::{Connection, PATIENCE};
use edkv_secure::Credentials;
use edkv_wire::resp::Reply;
use edkv_wire::{NodeInfo, SLOTS, ShardInfo};

/// Every shard, in slot order. In Redis Cluster, a master's range of slots counts as a shard.
#[derive(Clone, Debug)]
pub(crate) struct Layout {
    pub(crate) shards: Vec<Shard>,
    /// The address of the node that reported this layout.
    pub(crate) source: Option<String>,
    /// The address to dial in place of a node's address, so that the connection has the delay between zones.
    pub(crate) dial_overrides: HashMap<SocketAddr, SocketAddr>,
    pub(crate) credentials: Credentials,
}

#[derive(Clone, Debug)]
pub(crate) struct Shard {
    pub(crate) slots: RangeInclusive<u16>,
    /// `None` for Redis.
    pub(crate) home_zone: Option<String>,
    /// The id of the shard's preferred leader. `None` for Redis.
    pub(crate) home_node: Option<String>,
    /// The client address of the shard's preferred leader.
    pub(crate) address: String,
    pub(crate) replicas: usize,
}

impl Layout {
    pub(crate) fn new(mut shards: Vec<Shard>) -> Self {
        shards.sort_by_key(|shard| *shard.slots.start());
        Self { shards, source: None, dial_overrides: HashMap::new(), credentials: Credentials::default() }
    }

    /// Fetches the layout from the node at `address`, which may be edkv, the null server or Redis.
    pub(crate) fn discover(address: &str, credentials: Credentials) -> anyhow::Result<Self> {
        let hint = || format!("nothing answers at {address}: run `edkv dev` first, or add --start");
        let resolved = address.to_socket_addrs().ok().and_then(|mut all| all.next());
        let resolved = resolved.with_context(|| format!("{address} is not the host:port of a known host"))?;
        let mut node = Connection::open_as(resolved, PATIENCE, &credentials).with_context(hint)?;
        let nodes = rows(&node.call(&["ED.NODES"])?, NodeInfo::parse);
        let shards = if nodes.is_empty() {
            rows(&node.call(&["CLUSTER", "SLOTS"])?, Shard::of_redis)
        } else {
            rows(&node.call(&["ED.SHARDS"])?, |row| Shard::of_edkv(ShardInfo::parse(row)?, &nodes))
        };
        let served: usize = shards.iter().map(|shard| shard.slots.len()).sum();
        ensure!(served == usize::from(SLOTS), "the cluster at {address} serves only {served} of {SLOTS} slots");
        Ok(Self { credentials, source: Some(address.to_owned()), ..Self::new(shards) })
    }

    pub(crate) fn shard_of(&self, key: &[u8]) -> usize {
        let slot = edkv_wire::slot(key);
        self.shards.partition_point(|shard| *shard.slots.end() < slot)
    }

    /// The address to dial for the node with this client address.
    pub(crate) fn way_to(&self, address: &str) -> String {
        let dial_override = address.parse().ok().and_then(|address| self.dial_overrides.get(&address));
        dial_override.map_or_else(|| address.to_owned(), SocketAddr::to_string)
    }
}

impl Shard {
    fn of_edkv(info: ShardInfo, nodes: &[NodeInfo]) -> Option<Self> {
        let home = nodes.iter().find(|node| node.zone == info.home_zone && info.replicas.contains(&node.id))?;
        let (address, replicas) = (home.address.clone(), info.replicas.len());
        let (home_zone, home_node) = (Some(info.home_zone), Some(home.id.clone()));
        Some(Self { slots: info.slots, home_zone, home_node, address, replicas })
    }

    fn of_redis(row: &Reply) -> Option<Self> {
        let [first, last, nodes @ ..] = row.as_array()? else { return None };
        let [host, port, ..] = nodes.first()?.as_array()? else { return None };
        let address = format!("{}:{}", host.as_str()?, port.as_int::<u16>()?);
        let slots = first.as_int()?..=last.as_int()?;
        Some(Self { slots, home_zone: None, home_node: None, address, replicas: nodes.len() })
    }
}

/// The rows of a reply. An error reply has no rows.
fn rows<T>(reply: &Reply, parse: impl Fn(&Reply) -> Option<T>) -> Vec<T> {
    reply.as_array().unwrap_or_default().iter().filter_map(parse).collect()
}
