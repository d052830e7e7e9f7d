//! The hottest keys, slots and clients of the whole cluster, merged from each node's `ED.HOT`.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use edkv_client::{Client, NodeInfo};
use edkv_wire::hot::{Hot, HotClient, HotKey, HotSlot, Load};
use indicatif::{HumanBytes, HumanCount};
use serde::Serialize;

use crate::cluster_status::ask_each;
use crate::text::table;

/// Each list has the most commands first.
#[derive(Default, Serialize)]
pub(super) struct Hottest {
    keys: Vec<OnNode<HotKey>>,
    slots: Vec<OnNode<HotSlot>>,
    clients: Vec<OnNode<HotClient>>,
    /// Each node that answered, with all of its commands.
    nodes: Vec<OnNode<Load>>,
    /// Why each other node is left out.
    pub(super) unanswered: BTreeMap<String, String>,
}

#[derive(Serialize)]
struct OnNode<T> {
    node: String,
    #[serde(flatten)]
    it: T,
}

/// One of the lists.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum List {
    Keys,
    Slots,
    Clients,
}

impl List {
    /// Each column's title, and its share of the screen's width.
    pub(super) fn columns(self) -> [(&'static str, u16); 6] {
        let [first, second, third] = match self {
            Self::Keys => [("SHARD", 6), ("SLOT", 6), ("KEY", 34)],
            Self::Slots => [("SHARD", 6), ("SLOT", 6), ("A KEY OF THE SLOT", 34)],
            Self::Clients => [("ID", 7), ("ADDRESS", 22), ("NAME", 17)],
        };
        [("COMMANDS/S", 11), ("BYTES/S", 11), ("NODE", 7), first, second, third]
    }
}

impl Hottest {
    /// Asks `nodes`, and keeps `count` of each kind.
    pub(super) async fn take(client: &Client, nodes: &[NodeInfo], count: usize, timeout: Duration) -> Self {
        Self::merge(ask_each(client, nodes, timeout, async |node| node.hot(count).await).await, count)
    }

    pub(super) fn merge(answers: BTreeMap<String, io::Result<Hot>>, count: usize) -> Self {
        let mut all = Self::default();
        for (node, answer) in answers {
            match answer {
                Ok(Hot { total, keys, slots, clients }) => {
                    all.keys.extend(keys.into_iter().map(|it| OnNode { node: node.clone(), it }));
                    all.slots.extend(slots.into_iter().map(|it| OnNode { node: node.clone(), it }));
                    all.clients.extend(clients.into_iter().map(|it| OnNode { node: node.clone(), it }));
                    all.nodes.push(OnNode { node, it: total });
                }
                Err(error) => drop(all.unanswered.insert(node, error.to_string())),
            }
        }
        Self {
            keys: rank(all.keys, count, |row| (row.it.slot, row.it.key.clone()), |it| &mut it.load),
            slots: rank(all.slots, count, |row| row.it.slot, |it| &mut it.load),
            clients: rank(all.clients, count, |row| (row.node.clone(), row.it.id), |it| &mut it.load),
            nodes: rank(all.nodes, usize::MAX, |row| row.node.clone(), |it| it),
            ..all
        }
    }

    /// Each node's commands a second.
    pub(super) fn commands_by_node(&self) -> BTreeMap<&str, f64> {
        self.nodes.iter().map(|row| (row.node.as_str(), row.it.commands_per_second)).collect()
    }

    /// The cells for [`List::columns`].
    pub(super) fn rows(&self, list: List) -> Vec<Vec<String>> {
        let place = |shard: u32, slot: u16, key: &str| [shard.to_string(), slot.to_string(), key.to_owned()];
        match list {
            List::Keys => cells(&self.keys, |it| (it.load, place(it.shard, it.slot, &it.key))),
            List::Slots => {
                cells(&self.slots, |it| (it.load, place(it.shard, it.slot, it.example_key.as_deref().unwrap_or(""))))
            }
            List::Clients => {
                cells(&self.clients, |it| (it.load, [it.id.to_string(), it.address.clone(), it.name.clone()]))
            }
        }
    }

    pub(super) fn text(&self) -> String {
        let table = |list: List| table(&list.columns().map(|(title, _)| title), self.rows(list).into_iter());
        [List::Keys, List::Slots, List::Clients].map(table).join("\n\n") + "\n"
    }
}

/// The `count` busiest rows. Just after a change of leader two nodes report one key, so rows of one `identity` are added
/// up, under the node that had most.
fn rank<T, Identity: Ord>(
    mut rows: Vec<OnNode<T>>,
    count: usize,
    identity: impl Fn(&OnNode<T>) -> Identity,
    load: impl Fn(&mut T) -> &mut Load,
) -> Vec<OnNode<T>> {
    let busiest_first = |rows: Vec<OnNode<T>>| {
        let mut rated = Vec::from_iter(rows.into_iter().map(|mut row| (load(&mut row.it).commands_per_second, row)));
        rated.sort_by(|one, other| other.0.total_cmp(&one.0));
        rated.into_iter().map(|(_, row)| row)
    };
    rows = busiest_first(rows).collect();
    rows.sort_by_cached_key(&identity);
    rows.dedup_by(|later, first| {
        let is_same = identity(later) == identity(first);
        if is_same {
            let (more, sum) = (*load(&mut later.it), load(&mut first.it));
            sum.commands_per_second += more.commands_per_second;
            sum.bytes_per_second += more.bytes_per_second;
        }
        is_same
    });
    busiest_first(rows).take(count).collect()
}

fn cells<T>(rows: &[OnNode<T>], describe: impl Fn(&T) -> (Load, [String; 3])) -> Vec<Vec<String>> {
    let cells = |row: &OnNode<T>| {
        let (load, rest) = describe(&row.it);
        let commands = HumanCount(load.commands_per_second.ceil() as u64).to_string();
        [[commands, HumanBytes(load.bytes_per_second as u64).to_string(), row.node.clone()], rest].concat()
    };
    rows.iter().map(cells).collect()
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// The lead of `moved` has just passed from a0 to b0, and c0 is down.
    pub(in crate::top) fn after_a_handover() -> Hottest {
        let key = |(key, commands_per_second): (&str, f64)| HotKey {
            key: key.into(),
            load: Load { commands_per_second, bytes_per_second: 1024.0 },
            ..HotKey::default()
        };
        let hot = |keys: [_; 2]| Ok(Hot { keys: keys.map(key).into(), ..Hot::default() });
        let answers = [
            ("a0", hot([("steady", 1500.0), ("moved", 900.0)])),
            ("b0", hot([("moved", 1100.0), ("cool", 5.0)])),
            ("c0", Err(io::Error::other("down"))),
        ];
        Hottest::merge(answers.map(|(node, answer)| (node.to_owned(), answer)).into(), 2)
    }

    #[test]
    fn a_key_that_two_nodes_report_is_one_row() {
        let hottest = after_a_handover();
        let rows = Vec::from_iter(hottest.rows(List::Keys).iter().map(|row| row.join(" ")));
        assert_eq!(rows, ["2,000 2.00 KiB b0 0 0 moved", "1,500 1.00 KiB a0 0 0 steady"]);
        assert_eq!(Vec::from_iter(hottest.unanswered.keys()), ["c0"]);
    }
}
