//! The placement as the builds of cluster versions 1 and 2 stored it, in JSON and in postcard.
//!
//! **These structs are frozen.** A new field of [`Placement`], [`Node`] or [`ShardPlacement`] gets its value for an older
//! cluster in the conversions below. That value must follow from the old placement alone, because every node converts
//! its own copy.

use edkv_wire::{SlotMap, Version};
use serde::{Deserialize, Deserializer, de};

use crate::{ClusterId, History, MAX_SHARDS, Node, NodeState, Placement, RemovedNode, Settings, ShardPlacement};

/// A placement in the layout before [`Version::LAYOUT`]. It can only be read, and turned into a [`Placement`].
#[derive(Deserialize)]
pub struct OldPlacement {
    cluster_version: Version,
    name: String,
    cluster_id: u64,
    initial_nodes: u32,
    version: u64,
    pace: u32,
    #[serde(with = "crate::settings::by_name")]
    settings: Settings,
    nodes: Vec<OldNode>,
    removed: Vec<OldRemovedNode>,
    #[serde(deserialize_with = "possible_shards")]
    shards: Vec<OldShard>,
    meta_group: OldShard,
}

#[derive(Deserialize)]
struct OldNode {
    number: u32,
    id: String,
    zone: String,
    client: String,
    peer: String,
    http: Option<String>,
    state: OldNodeState,
    repairs: u32,
    revision: u64,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum OldNodeState {
    Active,
    Draining,
    Removing,
    Dead,
}

#[derive(Deserialize)]
struct OldRemovedNode {
    number: u32,
    id: String,
    revision: u64,
}

#[derive(Deserialize)]
struct OldShard {
    home_zone: String,
    replicas: Vec<u32>,
    joining: Vec<u32>,
    leaving: Vec<u32>,
    revision: u64,
}

/// The slots must be divided among the shards.
fn possible_shards<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<OldShard>, D::Error> {
    let shards = Vec::deserialize(deserializer)?;
    match (1..=MAX_SHARDS as usize).contains(&shards.len()) {
        true => Ok(shards),
        false => Err(de::Error::custom(format!("no cluster has {} shards", shards.len()))),
    }
}

impl From<OldPlacement> for Placement {
    fn from(old: OldPlacement) -> Self {
        Self {
            cluster_version: old.cluster_version,
            name: old.name,
            cluster_id: ClusterId(old.cluster_id),
            ids: vec![ClusterId(old.cluster_id)],
            foundings: Vec::new(),
            hash_seed: None,
            initial_nodes: old.initial_nodes,
            version: old.version,
            pace: old.pace,
            settings: old.settings,
            durable_keys_version: 0,
            users: Default::default(),
            nodes: old.nodes.into_iter().map(Node::from).collect(),
            orders: Vec::new(),
            removed: old.removed.into_iter().map(RemovedNode::from).collect(),
            splitting: None,
            slots: SlotMap::even(old.shards.len() as u32),
            slots_revision: 0,
            shards: old.shards.into_iter().map(ShardPlacement::from).collect(),
            meta_group: old.meta_group.into(),
        }
    }
}

impl From<OldNode> for Node {
    fn from(OldNode { number, id, zone, client, peer, http, state, repairs, revision }: OldNode) -> Self {
        let state = match state {
            OldNodeState::Active => NodeState::Active,
            OldNodeState::Draining => NodeState::Draining,
            OldNodeState::Removing => NodeState::Removing,
            OldNodeState::Dead => NodeState::Dead,
        };
        Self {
            number,
            id,
            zone,
            client,
            peer,
            http,
            replica: None,
            state,
            repairs,
            has_shed_replicas: state != NodeState::Active,
            surplus: [0; 2],
            former_clients: Default::default(),
            revision,
        }
    }
}

impl From<OldRemovedNode> for RemovedNode {
    fn from(OldRemovedNode { number, id, revision }: OldRemovedNode) -> Self {
        Self { number, id, clients: Default::default(), revision }
    }
}

impl From<OldShard> for ShardPlacement {
    fn from(OldShard { home_zone, replicas, joining, leaving, revision }: OldShard) -> Self {
        // Only the replicas know whether a recovery has given the group another history.
        Self { home_zone, replicas, joining, leaving, floor: None, origin: None, revision, history: History::default() }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    #[test]
    fn an_impossible_number_of_shards_is_refused() {
        let file = include_str!("../../edkv/tests/samples/version-2/data/cluster_meta");
        let mut json: Value = serde_json::from_str(file.lines().last().unwrap()).unwrap();
        let are_read = [0, 1, MAX_SHARDS, MAX_SHARDS + 1].map(|shards| {
            json["shards"] = vec![json["meta_group"].clone(); shards as usize].into();
            OldPlacement::deserialize(&json).map(Placement::from).is_ok()
        });
        assert_eq!(are_read, [false, true, true, false]);
    }
}
