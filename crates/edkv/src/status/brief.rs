//! The status of a large cluster on one screen: a row for each zone, and a few examples of each kind of trouble.

use std::collections::{BTreeMap, BTreeSet};

use indicatif::HumanBytes;

use super::node_table;
use crate::cluster_status::Node;
use crate::text::{key_count, table};

/// The most nodes for which every node and every problem is listed.
pub(super) const MOST_NODES: usize = 32;
/// How many nodes in each state, and how many problems of each kind, are shown.
const EXAMPLES: usize = 3;
/// How many items of a list of shards are shown.
const LISTED_SHARDS: usize = 8;

/// A table of the zones, and then the nodes that are not simply ready.
pub(super) fn nodes(nodes: &[Node]) -> String {
    let zones = group_by(nodes.iter(), |node| &node.info.zone);
    let header = ["ZONE", "READY", "LEADS", "KEYS", "MOST MEMORY", "LEAST DISK ROOM"];
    let mut text = table(&header, zones.iter().map(|nodes| zone_row(nodes)));
    let states = group_by(nodes.iter().filter(|node| node.state() != "ready"), |node| node.state());
    if !states.is_empty() {
        text += "\n\n";
        text += &node_table(states.iter().flat_map(|alike| alike.iter().copied().take(EXAMPLES)));
    }
    for alike in states.iter().filter(|alike| alike.len() > EXAMPLES) {
        text += &format!("\nAnd {} more: {}. --nodes lists every node.", alike.len() - EXAMPLES, alike[0].state());
    }
    text
}

fn zone_row(nodes: &[&Node]) -> Vec<String> {
    let (replicas, statuses) =
        (|| nodes.iter().flat_map(|node| node.replicas()), || nodes.iter().flat_map(|node| &node.status));
    let bytes = |bytes: Option<u64>| bytes.map(|bytes| HumanBytes(bytes).to_string()).unwrap_or_default();
    vec![
        nodes[0].info.zone.clone(),
        format!("{} of {}", nodes.iter().filter(|node| node.is_ready() && node.error.is_none()).count(), nodes.len()),
        format!("{} of {}", replicas().filter(|replica| replica.serving).count(), replicas().count()),
        key_count(replicas()),
        bytes(statuses().map(|status| status.memory_bytes).max()),
        bytes(statuses().map(|status| status.disk.growth_bytes).min()),
    ]
}

/// The first few `problems` of each kind. Nodes send theirs as text, so two are of one kind if they differ only in
/// numbers and in the ids of `nodes`.
pub(super) fn problems(problems: &[String], nodes: &[Node]) -> Vec<String> {
    let ids: BTreeSet<&str> = nodes.iter().map(|node| node.info.id.as_str()).collect();
    let kind = |problem: &&String| -> Vec<String> {
        let words = problem.split(' ').map(|word| word.trim_end_matches([',', '.', ':']));
        let fixed = words.filter(|word| !ids.contains(word) && !word.contains(|it: char| it.is_ascii_digit()));
        fixed.map(|word| word.replace("shards", "shard")).collect()
    };
    let mut lines = Vec::new();
    for alike in group_by(problems.iter(), kind) {
        lines.extend(alike.iter().take(EXAMPLES).map(|problem| shorten_lists(problem)));
        if alike.len() > EXAMPLES {
            lines.push(format!("And {} more like that. --nodes lists every problem.", alike.len() - EXAMPLES));
        }
    }
    lines
}

/// Leaves out the middle of each long [list](crate::text::list) of shards.
fn shorten_lists(text: &str) -> String {
    let is_item = |word: &str| word.ends_with(',') && word.chars().all(|it| matches!(it, '0'..='9' | '-' | ','));
    let words: Vec<&str> = text.split(' ').collect();
    let shorten = |run: &[&str]| match run.len() > LISTED_SHARDS {
        true => run[..LISTED_SHARDS].join(" ") + " ...,",
        false => run.join(" "),
    };
    words.chunk_by(|one, next| is_item(one) && is_item(next)).map(shorten).collect::<Vec<_>>().join(" ")
}

/// The items that share each key, in the order in which the keys first appear.
fn group_by<T, Key: Ord>(items: impl Iterator<Item = T>, key: impl Fn(&T) -> Key) -> Vec<Vec<T>> {
    let (mut places, mut groups) = (BTreeMap::new(), Vec::<Vec<T>>::new());
    for item in items {
        let place = *places.entry(key(&item)).or_insert(groups.len());
        groups.resize_with(places.len(), Vec::new);
        groups[place].push(item);
    }
    groups
}

#[cfg(test)]
mod tests {
    use edkv_client::NodeInfo;
    use edkv_wire::status::{NodeStatus, ReplicaStatus};

    use super::*;
    use crate::cluster_status::ClusterStatus;

    /// Zone `b` is down, with the only replicas of every third shard. One node has a problem of its own.
    fn node(number: u32) -> Node {
        let zone = ["a", "b", "c"][number as usize % 3];
        let info = NodeInfo {
            id: format!("{zone}{}", number / 3),
            zone: zone.into(),
            address: format!("h{number}:1"),
            replica: None,
        };
        let replica = |shard| ReplicaStatus { shard, serving: true, keys: 2, ..Default::default() };
        let status = NodeStatus {
            cluster_id: Some("1".into()),
            ready: number != 998,
            replicas: (number..16_384).step_by(999).map(replica).collect(),
            problems: Vec::from_iter((number == 998).then(|| "the certificate has expired.".to_owned())),
            ..Default::default()
        };
        let (status, error) = if zone == "b" { (None, Some("timed out".into())) } else { (Some(status), None) };
        Node { info, status, error, answers_at: None, impostor: None }
    }

    #[test]
    fn a_lost_zone_of_a_thousand_nodes_fits_on_a_screen_and_hides_no_other_trouble() {
        let status = ClusterStatus::of((0..999).map(node).collect(), 16_384, None);
        let text = nodes(&status.nodes) + "\n" + &problems(&status.problems(), &status.nodes).join("\n");
        assert!(text.lines().count() <= 24 && text.len() < 2000, "{text}");
        let expected = [
            "333 of 333",
            " 0 of 333",
            "332 of 333",
            "And 330 more: down.",
            "not ready",
            "Nobody serves shards 1, 4, 7, 10, 13, 16, 19, 22, ..., 16381: ",
            "Node b2 does not answer",
            "And 330 more like that.",
            "On c332, the certificate has expired.",
        ];
        expected.iter().for_each(|part| assert!(text.contains(part), "no {part:?} in\n{text}"));
    }
}
