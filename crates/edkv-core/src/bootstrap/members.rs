//! Whose word a node takes about its cluster.

use std::collections::BTreeSet;

use edkv_cluster::{ClusterId, Placement};
use serde::{Deserialize, Serialize};

/// In a large cluster, so many members do in place of a majority.
pub const ENOUGH_ANSWERS: usize = 9;

/// What a sealed node says when it is asked about its cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    /// Who answered.
    pub node: String,
    /// The latest placement that it has.
    pub placement: Placement,
}

/// How near an empty node is to joining a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shortfall {
    /// The cluster.
    pub id: ClusterId,
    /// How many of its other members have answered.
    pub heard: usize,
    /// How many must.
    pub needed: usize,
    /// The group whose nodes are counted, once the cluster's are enough.
    pub group: Option<u32>,
}

/// What a sealed node makes of a caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// A member, and the only kind of caller that takes part in anything.
    Member,
    /// It has another cluster id. The two exchange only the refusal.
    OtherCluster,
    /// It was a member, and should stop for good.
    Removed,
    /// It may have been added in a later placement, which the node should ask the members that it knows for. It takes
    /// that placement from the caller only if it is not [in touch](is_in_touch) with them.
    Unknown,
    /// Its name and its number do not belong together in any placement to come.
    Impostor,
}

/// Judges a caller that has proved that its name is `node`, and gives this cluster id and number.
pub fn admit(placement: &Placement, id: ClusterId, node: &str, number: u32) -> Admission {
    match placement.node_named(node) {
        _ if id != placement.cluster_id => Admission::OtherCluster,
        _ if placement.has_removed(node) => Admission::Removed,
        Some(member) if member.number == number => Admission::Member,
        None if number >= placement.next_number() => Admission::Unknown,
        _ => Admission::Impostor,
    }
}

/// Whether node `me` and the members that gave these answers are a majority, so that it cannot have been left behind.
pub fn is_in_touch(placement: &Placement, me: &str, answers: &[Answer]) -> bool {
    let heard = count_members(placement, me, answers);
    heard >= ENOUGH_ANSWERS || 2 * (heard + 1) > count_other_established(placement, me) + 1
}

/// The latest placement of the cluster that node `me` should join, if enough of its members have answered. One member
/// is enough for a node that has the `known` id already, and no other cluster will do. Otherwise this returns the cluster
/// that came nearest.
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

/// A group that the empty node `me` has held, and whose other nodes among `answers` are too few to rebuild it.
///
/// That group is down whether or not the node joins. But to join moves the freshness marker on, so if the node's volume is only
/// unmounted, the disk that could have saved the group would count as lost.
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

/// The numbers of those that gave these answers.
fn other_members(placement: &Placement, me: &str, answers: &[Answer]) -> BTreeSet<u32> {
    let ours = answers.iter().filter(|answer| answer.placement.cluster_id == placement.cluster_id && answer.node != me);
    ours.filter_map(|answer| Some(placement.node_named(&answer.node)?.number)).collect()
}

/// The other members that are known to have had the id: init made them, or a move to them has finished. If nodes that
/// have only been added counted too, a cluster that was doubled at one stroke could never let them in.
fn count_other_established(placement: &Placement, me: &str) -> usize {
    let settled = placement
        .groups()
        .flat_map(|(_, placed)| placed.replicas.iter().copied().filter(|number| !placed.joining.contains(number)));
    let settled: BTreeSet<u32> = settled.collect();
    let others = placement.nodes.iter().filter(|node| node.id != me);
    let known = others.filter(|node| node.number < placement.initial_nodes || settled.contains(&node.number)).count();
    // A node that a shard is leaving is not among those, but every shard has its voters somewhere.
    known.max(placement.copies() - 1)
}
