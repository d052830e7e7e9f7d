//! [`Zones`]: which zone now leads each slot, for a service that routes its own requests.
//!
//! The client's own map would not do, since that is corrected only when a call fails.

use std::io;
use std::ops::RangeInclusive;

use edkv_wire::{NodeInfo, SLOTS, ShardInfo, slot};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use crate::{Client, Error};

/// How many times `suspect_after` the other nodes are awaited, once one has answered.
const PATIENCE: u32 = 4;

/// What one node has answered.
type View = (Vec<NodeInfo>, Vec<ShardInfo>);

/// The zones that led the slots at one moment. An old map costs time, and never a right answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Zones(Vec<(RangeInclusive<u16>, String)>);

impl Zones {
    /// The zone that leads `key`. `None` if no node named a leader, as in an election.
    pub fn of(&self, key: impl AsRef<[u8]>) -> Option<&str> {
        let slot = slot(key.as_ref());
        let (slots, zone) = self.0.get(self.0.partition_point(|(slots, _)| *slots.end() < slot))?;
        slots.contains(&slot).then_some(zone)
    }

    /// Each range of slots that has a leader, with its zone, in ascending order.
    pub fn ranges(&self) -> &[(RangeInclusive<u16>, String)] {
        &self.0
    }

    /// A node that is cut off may name an old leader, or miss a split. So for each slot, the latest epoch wins.
    fn merge(views: &[View]) -> Self {
        let mut latest = vec![None; SLOTS.into()];
        for (nodes, shards) in views {
            for shard in shards {
                let leader = nodes.iter().find(|node| Some(&node.id) == shard.leader.as_ref());
                let claim = leader.map(|node| (shard.epoch, node.zone.as_str()));
                let slots = latest.get_mut(usize::from(*shard.slots.start())..=usize::from(*shard.slots.end()));
                slots.into_iter().flatten().for_each(|known| *known = claim.max(*known));
            }
        }
        let zones = Vec::from_iter((0..SLOTS).zip(latest).filter_map(|(slot, claim)| Some((slot, claim?.1))));
        let runs = zones.chunk_by(|one, next| one.0 + 1 == next.0 && one.1 == next.1);
        Self(runs.map(|run| (run[0].0..=run[run.len() - 1].0, run[0].1.to_owned())).collect())
    }
}

/// Asks one node of each zone, and if none of those answers, the `seeds`.
pub(crate) async fn fetch(client: &Client, seeds: &[String]) -> Result<Zones, Error> {
    let mut nodes = client.nodes();
    fastrand::shuffle(&mut nodes);
    nodes.sort_by(|one, other| one.zone.cmp(&other.zone));
    nodes.dedup_by(|one, other| one.zone == other.zone);
    for addresses in [nodes.into_iter().map(|node| node.address).collect(), seeds.to_vec()] {
        if let views @ [_, ..] = &ask(client, addresses).await[..] {
            return Ok(Zones::merge(views));
        }
    }
    Err(Error::Connect("no node has said which zones lead".into()))
}

async fn ask(client: &Client, addresses: Vec<String>) -> Vec<View> {
    let view_from = async |client: Client, address: String| -> io::Result<View> {
        let mut connection = client.connection_to(&address).await?;
        Ok((connection.nodes().await?, connection.shards().await?))
    };
    let mut asking = JoinSet::from_iter(addresses.into_iter().map(|address| view_from(client.clone(), address)));
    let (mut views, mut until) = (Vec::new(), Instant::now() + client.options().reply_timeout);
    while let Ok(Some(answer)) = timeout_at(until, asking.join_next()).await {
        if let Ok(Ok(view)) = answer {
            views.push(view);
            until = until.min(Instant::now() + client.options().suspect_after * PATIENCE);
        }
    }
    views
}

#[cfg(test)]
mod tests {
    use super::*;

    fn view(shards: &[(RangeInclusive<u16>, u64, Option<&str>)]) -> View {
        let node =
            |zone: &str| NodeInfo { id: format!("{zone}0"), zone: zone.into(), address: String::new(), replica: None };
        let shard = |(slots, epoch, zone): &(RangeInclusive<u16>, u64, Option<&str>)| ShardInfo {
            shard: 0,
            slots: slots.clone(),
            epoch: *epoch,
            leader: zone.map(|zone| node(zone).id),
            home_zone: String::new(),
            replicas: Vec::new(),
        };
        (["a", "b", "c"].map(node).into(), shards.iter().map(shard).collect())
    }

    #[test]
    fn the_latest_epoch_with_a_leader_wins_each_slot_whichever_node_answers_first() {
        let cut_off = view(&[(0..=99, 1, Some("c")), (100..=199, 4, Some("c")), (200..=16_383, 1, None)]);
        let current = view(&[
            (0..=49, 2, Some("a")),
            (100..=199, 4, None),
            (50..=99, 3, Some("b")),
            (9..=u16::MAX, 9, Some("a")),
        ]);
        for views in [[cut_off.clone(), current.clone()], [current, cut_off]] {
            let zones = Zones::merge(&views);
            assert_eq!(zones.ranges(), [(0..=49, "a".into()), (50..=99, "b".into()), (100..=199, "c".into())]);
            assert_eq!([zones.of(""), zones.of("foo")], [Some("a"), None]);
        }
    }
}
