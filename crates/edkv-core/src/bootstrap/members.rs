//! Which peers a node trusts: admitting callers, and deciding when an empty node may join a cluster.

use std::collections::BTreeSet;

use edkv_cluster::{ClusterId, Placement};
use serde::{Deserialize, Serialize};

/// In a large cluster, this many members suffice instead of a majority.
pub const ENOUGH_ANSWERS: usize = 9;

/// A sealed node's reply to a query about its cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    /// The replying node's id.
    pub node: String,
    /// That node's latest placement.
    pub placement: Placement,
}

/// How many more replies an empty node needs before it joins a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shortfall {
    /// The cluster.
    pub id: ClusterId,
    /// The number of other members that have replied.
    pub heard: usize,
    /// The number that must reply.
    pub needed: usize,
    /// `None` while too few of the cluster's members have replied. After that, the group whose nodes are being counted.
    pub group: Option<u32>,
}

/// A sealed node's decision about a connecting peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// A member. Only members may send peer messages.
    Member,
    /// The caller has another cluster id, and is sent only a refusal.
    OtherCluster,
    /// The caller was removed from the cluster, and should stop permanently.
    Removed,
    /// The caller may have been added in a later placement. The node should ask its known members for that placement,
    /// and accept the caller's copy only if the node is not [in touch](is_in_touch) with them.
    Unknown,
    /// The caller's name and number cannot match in this or any later placement.
    Impostor,
}

/// Checks a caller that has authenticated as `node`, and claims this cluster id and number.
pub fn admit(placement: &Placement, id: ClusterId, node: &str, number: u32) -> Admission {
    match placement.node_named(node) {
        _ if id != placement.cluster_id => Admission::OtherCluster,
        _ if placement.has_removed(node) => Admission::Removed,
        Some(member) if member.number == number => Admission::Member,
        None if number >= placement.next_number() => Admission::Unknown,
        _ => Admission::Impostor,
    }
}

/// Whether node `me` and the members that replied are a majority, so that `me` cannot have missed a later placement.
pub fn is_in_touch(placement: &Placement, me: &str, answers: &[Answer]) -> bool {
    let heard = count_members(placement, me, answers);
    heard >= ENOUGH_ANSWERS || 2 * (heard + 1) > count_other_established(placement, me) + 1
}

/// The latest placement of the cluster that node `me` should join, if enough members have replied. Otherwise returns
/// the count for the cluster that came closest. A node with a `known` id needs only one reply, and joins no other
/// cluster.
pub(super) fn agree<'a>(
    me: &str,
    known: Option<ClusterId>,
    answers: &'a [Answer],
) -> Result<&'a Placement, Option<Shortfall>> {
    let ids: BTreeSet<_> = answers.iter().map(|answer| answer.placement.cluster_id).collect();
    let latest_of =
        |id| answers.iter().map(|it| &it.placement).filter(|it| it.cluster_id == id).max_by_key(|it| it.version);
    let candidates = ids.into_iter().filter(|&id| known.is_none_or(|known| known == id)).filter_map(latest_of);
    let judge = |placement: &'a Placement| {
        let majority = count_other_established(placement, me) / 2 + 1;
        let needed = if known.is_some() { 1 } else { majority.min(ENOUGH_ANSWERS) };
        let heard = count_members(placement, me, answers);
        (placement, Shortfall { id: placement.cluster_id, heard, needed, group: None })
    };
    let listing = candidates.filter(|placement| placement.node_named(me).is_some() || placement.has_removed(me));
    match listing.map(judge).max_by_key(|(_, count)| (count.heard >= count.needed, count.heard)) {
        Some((placement, count)) if count.heard >= count.needed => Ok(placement),
        nearest => Err(nearest.map(|(_, count)| count)),
    }
}

/// Finds a group that the empty node `me` used to hold, and that has too few other nodes in `answers` for a rebuild.
///
/// Such a group is down whether or not the node joins. But joining advances the freshness marker. If the node's volume
/// is merely unmounted, the one disk that could save the group would then count as lost.
pub(super) fn find_group_without_quorum(placement: &Placement, me: &str, answers: &[Answer]) -> Option<Shortfall> {
    let (number, heard) = (placement.node_named(me)?.number, other_members(placement, me, answers));
    let mut held =
        placement.groups().filter(|(_, placed)| placed.is_held_by(number) && !placed.joining.contains(&number));
    held.find_map(|(group, placed)| {
        let (heard, needed) = (placed.holders().filter(|it| heard.contains(it)).count(), placed.replicas.len() / 2 + 1);
        (heard < needed).then_some(Shortfall { id: placement.cluster_id, heard, needed, group: Some(group) })
    })
}

fn count_members(placement: &Placement, me: &str, answers: &[Answer]) -> usize {
    other_members(placement, me, answers).len()
}

/// The numbers of the members that replied, excluding `me`.
fn other_members(placement: &Placement, me: &str, answers: &[Answer]) -> BTreeSet<u32> {
    let ours = answers.iter().filter(|answer| answer.placement.cluster_id == placement.cluster_id && answer.node != me);
    ours.filter_map(|answer| Some(placement.node_named(&answer.node)?.number)).collect()
}

/// Counts the other members that are known to have the cluster id: init created them, or a move to them has finished.
/// If newly added nodes counted too, a cluster that doubled in one step could never admit them.
fn count_other_established(placement: &Placement, me: &str) -> usize {
    let settled = placement
        .groups()
        .flat_map(|(_, placed)| placed.replicas.iter().copied().filter(|number| !placed.joining.contains(number)));
    let settled: BTreeSet<u32> = settled.collect();
    let others = placement.nodes.iter().filter(|node| node.id != me);
    let known = others.filter(|node| node.number < placement.initial_nodes || settled.contains(&node.number)).count();
    // That count omits nodes that a shard is leaving, but every shard has at least this many other voters.
    known.max(placement.copies() - 1)
}
