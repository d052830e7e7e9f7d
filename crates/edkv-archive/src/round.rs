//! One round of the meta group's leader: it takes the points, hears who has stored what, writes the moment, and names the keepers.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ed_raft::NodeId;
use edkv_cluster::Placement;
use edkv_cluster::archive::Rules;
use edkv_core::backup::PointsPlan;
use edkv_core::rebalance::Host;
use edkv_wire::standby::Role;
use edkv_wire::{META_GROUP, Receipt};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::catalog::{Archive, Objects, REQUESTS_AT_ONCE};
use crate::format::{Chain, Moment, Name, extent};
use crate::keeper::{Ask, Reply, Standing, Wish};

/// How long the taking of points waits for a leader.
const POINTS_PATIENCE: Duration = Duration::from_secs(2);
/// The most shards that an error names.
const MOST_NAMED: usize = 5;

/// What the meta group's leader knows at one instant.
#[derive(Clone)]
pub struct View {
    placement: Arc<Placement>,
    /// By shard.
    leaders: Vec<Option<NodeId>>,
    /// A majority of the meta group's clocks have not passed this time.
    unix_ms: u64,
    /// A majority have reached this one. Pruning goes by no later time, as expiry does.
    pub earliest_ms: u64,
}

impl View {
    /// `None` unless the node serves the meta group of a primary.
    pub fn of(host: &impl Host) -> Option<Self> {
        let now = host.now();
        let time = host.with_shard(META_GROUP, |group| group.is_serving(now).then(|| group.wall_time(now)))??;
        let placement = Some(host.placement()).filter(|it| Role::under(it.settings.role) == Role::Primary)?;
        let leaders = placement.slots.shards().map(|shard| host.leaders().of(shard).map(|it| it.leader)).collect();
        Some(Self { placement, leaders, unix_ms: time.latest_ms, earliest_ms: time.earliest_ms })
    }

    fn plan(&self) -> Result<PointsPlan> {
        let (mut leaders, mut lacking) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (shard, leader) in (0..).zip(&self.leaders) {
            match leader.and_then(|leader| self.placement.node(leader.0)) {
                Some(node) => leaders.entry(node.id.clone()).or_default().push(shard),
                None => lacking.push(shard),
            }
        }
        ensure!(lacking.is_empty(), "there is no leader in {}", name_shards(&lacking));
        Ok(PointsPlan { leaders: leaders.into_iter().collect(), may_lack_shards: false, patience: POINTS_PATIENCE })
    }
}

/// The cluster, as the node that makes the moments reaches it. Every call must end by itself.
pub trait Nodes {
    /// [`View::of`] that node.
    fn view(&self) -> Option<View>;
    /// See [`edkv_core::backup::take_points`].
    fn take_points(&self, plan: PointsPlan) -> impl Future<Output = Vec<Receipt>>;
    /// Sends the requests in parallel, and returns the replies that come.
    fn ask(&self, asks: Vec<(NodeId, Ask)>) -> impl Future<Output = Vec<(NodeId, Reply)>>;
}

/// Runs one round. Returns the time of its moment, or why it has made none.
pub async fn make_moment(nodes: &impl Nodes, archive: &Archive<impl Objects>) -> Result<u64> {
    const DEPOSED: &str = "this node no longer leads the meta group";
    let before = nodes.view().context(DEPOSED)?;
    let points = nodes.take_points(before.plan()?).await;
    ensure!(points.len() == before.leaders.len(), "not every shard's leader has given a point");
    // The time must follow the points, or a moment could have a write from after its time.
    let after = nodes.view().context(DEPOSED)?;

    let reach = |points| Ask { unix_ms: after.unix_ms, wish: Wish::Reach(points) };
    let mut asks = BTreeMap::<_, Vec<_>>::new();
    for &point in &points {
        after.placement.group(point.shard).holders().for_each(|node| asks.entry(NodeId(node)).or_default().push(point));
    }
    let replies = nodes.ask(asks.into_iter().map(|(node, points)| (node, reach(points))).collect()).await;
    let mut kept = BTreeMap::from_iter(replies.iter().map(|&(node, _)| (node, Vec::new())));
    let mut chains = BTreeMap::new();
    for (shard, node, standing) in choose_keepers(&before.leaders, replies) {
        kept.entry(node).or_default().push(shard);
        if let Standing::Stored(chain) = standing {
            chains.insert(shard, (node, chain));
        }
    }
    let made = match find_missing(archive, &chains, after.unix_ms).await {
        Ok(None) => write_moment(archive, (&before, &after), chains).await,
        Ok(Some((node, name))) => {
            // The node's shards get new snapshots.
            kept.insert(node, Vec::new());
            let (node, path) = (after.placement.id_of(node.0).unwrap_or_default(), archive.path_of(name));
            Err(anyhow::anyhow!("{node} has stored {path}, which this node cannot find; do all nodes share the place?"))
        }
        Err(error) => Err(error),
    };
    let unix_ms = nodes.view().map_or(after.unix_ms, |it| it.unix_ms);
    nodes.ask(kept.into_iter().map(|(node, shards)| (node, Ask { unix_ms, wish: Wish::Keep(shards) })).collect()).await;
    made
}

/// For each shard, the node that has come furthest. A follower goes before the leader, whose locks clients wait for.
fn choose_keepers(leaders: &[Option<NodeId>], replies: Vec<(NodeId, Reply)>) -> Vec<(u32, NodeId, Standing)> {
    let mut offers = BTreeMap::<_, Vec<_>>::new();
    let mut loads = BTreeMap::<_, usize>::new();
    for (node, reply) in replies {
        loads.insert(node, reply.iter().filter(|(_, standing)| *standing != Standing::Able).count());
        reply.into_iter().for_each(|(shard, standing)| offers.entry(shard).or_default().push((node, standing)));
    }
    let choose = |(shard, offers): (u32, Vec<(NodeId, Standing)>)| {
        let leader = *leaders.get(shard as usize)?;
        let (node, standing) = offers.into_iter().max_by_key(|(node, standing)| {
            let (progress, load) = match standing {
                Standing::Able => (0, loads[node]),
                Standing::Busy => (1, 0),
                Standing::Stored(_) => (2, 0),
            };
            (progress, Some(*node) != leader, Reverse(load), *node)
        })?;
        *loads.entry(node).or_default() += usize::from(standing == Standing::Able);
        Some((shard, node, standing))
    };
    offers.into_iter().filter_map(choose).collect()
}

/// Looks for the first and the last object that the chains need of each volume. That shows a directory which is not shared,
/// and an archive that somebody has emptied.
async fn find_missing(
    archive: &Archive<impl Objects>,
    chains: &BTreeMap<u32, (NodeId, Chain)>,
    unix_ms: u64,
) -> Result<Option<(NodeId, Name)>> {
    let mut by_node = BTreeMap::<_, Vec<_>>::new();
    let unpruned = chains.values().filter(|(_, chain)| chain.is_good_at(unix_ms));
    unpruned.for_each(|(node, chain)| by_node.entry(*node).or_default().push(chain));
    let volumes = by_node.into_iter().flat_map(|(node, chains)| extent(chains).into_iter().map(move |it| (node, it)));
    let ends = volumes.flat_map(|(node, (volume, numbers))| {
        <[_; 2]>::from(numbers.into_inner()).map(|number| (node, Name { number, volume }))
    });
    let look = async |(node, name)| archive.has(name).await.map(|is_there| (!is_there).then_some((node, name)));
    let missing: Vec<_> = stream::iter(ends).map(look).buffered(REQUESTS_AT_ONCE).try_collect().await?;
    Ok(missing.into_iter().flatten().next())
}

async fn write_moment(
    archive: &Archive<impl Objects>,
    (before, after): (&View, &View),
    mut chains: BTreeMap<u32, (NodeId, Chain)>,
) -> Result<u64> {
    // The points are those of the earlier placement's shards.
    let (slots, unix_ms) = (&before.placement.slots, after.unix_ms);
    chains.retain(|&shard, (_, it)| it.slots == slots.slots_of(shard) || mutant::on("archive-other-slots"));
    let lacking = Vec::from_iter(slots.shards().filter(|shard| !chains.contains_key(shard)));
    ensure!(lacking.is_empty(), "no node has stored all of {} yet", name_shards(&lacking));
    let is_expired = |it: &Chain| !it.is_good_at(unix_ms);
    if let Some((node, _)) = chains.values().find(|(_, chain)| is_expired(chain)) {
        let node = after.placement.id_of(node.0).unwrap_or_default();
        bail!("{node} has not renewed its snapshots within half of archive.keep");
    }
    let Placement { cluster_version: version, name, .. } = &*after.placement;
    let (chains, rules) = (chains.into_values().map(|(_, chain)| chain).collect(), Rules::of(&after.placement));
    archive.put_moment(&Moment { version: *version, cluster: name.clone(), unix_ms, chains, rules }).await?;
    Ok(unix_ms)
}

fn name_shards(shards: &[u32]) -> String {
    let named = Vec::from_iter(shards.iter().take(MOST_NAMED).map(u32::to_string)).join(", ");
    match shards.len() {
        1 => format!("shard {named}"),
        ..=MOST_NAMED => format!("shards {named}"),
        count => format!("shards {named} and {} more", count - MOST_NAMED),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_keeper_stays_and_other_shards_go_evenly_to_followers() {
        let standing = |node, shard| if (node, shard) == (0, 0) { Standing::Busy } else { Standing::Able };
        let reply = |node| (NodeId(node), Vec::from_iter((0..5).map(|shard| (shard, standing(node, shard)))));
        let chosen = choose_keepers(&[Some(NodeId(0)); 5], (0..3).map(reply).collect());
        assert_eq!(Vec::from_iter(chosen.iter().map(|(_, node, _)| node.0)), [0, 2, 1, 2, 1]);
    }
}
