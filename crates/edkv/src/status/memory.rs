//! What takes the memory of the fullest node.

use edkv_client::Client;
use edkv_wire::prefixes::Prefixes;
use indicatif::HumanBytes;
use serde::Serialize;

use crate::cluster_status::{NODE_TIMEOUT, Node};
use crate::text::table;

/// A node is asked without `--memory` once its keys take this many percent of their share.
const NOTABLE_PERCENT: u64 = 75;

#[derive(Serialize)]
pub(super) struct MemoryUse {
    node: String,
    key_bytes: u64,
    #[serde(flatten)]
    prefixes: Prefixes,
}

impl MemoryUse {
    /// `None` if no node is nearly full and the use is not `wanted`, or if the node does not say, as one of 0.1.0 cannot.
    pub(super) async fn of_fullest(client: &Client, nodes: &[Node], wanted: bool) -> Option<Self> {
        let answered = nodes.iter().filter_map(|node| Some((node, node.status.as_ref()?)));
        let (percent, node, key_bytes) = answered
            .map(|(node, it)| (it.memory_bytes * 100 / it.memory.max_key_bytes.max(1), node, it.memory_bytes))
            .max_by_key(|&(percent, _, bytes)| (percent, bytes))?;
        if percent < NOTABLE_PERCENT && !wanted {
            return None;
        }
        let asking = async { client.connection_to(&node.info.address).await?.prefixes().await };
        let prefixes = tokio::time::timeout(NODE_TIMEOUT, asking).await.ok()?.ok()?;
        Some(Self { node: node.info.id.clone(), key_bytes, prefixes })
    }

    pub(super) fn summary(&self) -> String {
        let Self { node, key_bytes, prefixes: Prefixes { one_key_in, largest } } = self;
        let rest = key_bytes.saturating_sub(largest.iter().map(|it| it.bytes).sum());
        let rows = largest.iter().map(|it| (it.pattern.as_str(), it.bytes)).chain([("(the rest)", rest)]);
        let rows = rows.map(|(pattern, bytes)| vec![pattern.to_owned(), HumanBytes(bytes).to_string()]);
        let sample = match one_key_in {
            1 => String::new(),
            _ => format!(" It is estimated from a sample of one key in {one_key_in}, which can miss a few huge keys."),
        };
        format!(
            "This is what takes the memory of {node}, the fullest node. Only keys that you may read are named.{sample}\n{}",
            table(&["KEYS", "MEMORY"], rows)
        )
    }
}
