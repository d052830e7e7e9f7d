//! Which peers a node trusts: admitting callers, and deciding when an empty node may join a cluster.
//!
//! A placement names the members, so whoever can give a node a placement controls the cluster. A node therefore takes
//! one only from a member, and never learns who is a member from the same word. A sealed node goes by the placement
//! that it has. An empty node has none, and goes by most of the nodes that its operator has named, and by what most
//! of the nodes that answer say of each other.

use std::collections::{BTreeMap, BTreeSet};

use edkv_cluster::{ClusterId, Placement};
use serde::{Deserialize, Serialize};

/// In a large cluster, this many members suffice instead of a majority.
pub const ENOUGH_ANSWERS: usize = 9;

/// A sealed node's reply to a query about its cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    /// The replying node's id. With TLS, the asker has checked it against the node's certificate.
    pub node: String,
    /// That node's latest placement.
    pub placement: Placement,
    /// The peer address that the node was started with. It may answer under other names too.
    #[serde(default)]
    pub peer: String,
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
    /// and never the caller.
    Unknown,
    /// The caller's name and number cannot match in this or any later placement.
    Impostor,
}

/// Checks a caller that has authenticated as `node`, and claims this cluster id and number.
pub fn admit(placement: &Placement, id: ClusterId, node: &str, number: u32) -> Admission {
    match placement.node_named(node) {
        _ if id != placement.cluster_id && !mutant::on("admit-any-cluster") => Admission::OtherCluster,
        _ if placement.has_removed(node) => Admission::Removed,
        Some(member) if member.number == number => Admission::Member,
        None if number >= placement.next_number() => Admission::Unknown,
        _ => Admission::Impostor,
    }
}

/// The latest placement that a node with the placement `known` may take from `answers`, if any is later.
///
/// The earliest come first, so that the news of a node's removal silences that node, however late its version.
pub fn later_placement<'a>(known: &Placement, answers: &'a [Answer]) -> Option<&'a Placement> {
    let mut ours: Vec<_> = answers.iter().filter(|answer| answer.placement.cluster_id == known.cluster_id).collect();
    ours.sort_by_key(|answer| answer.placement.version);
    ours.into_iter().fold(None, |taken, Answer { node, placement, .. }| {
        let current = taken.unwrap_or(known);
        if placement.version > current.version && current.node_named(node).is_some() { Some(placement) } else { taken }
    })
}

/// Whether node `me` and the members that replied are a majority, so that `me` cannot have missed a later placement.
pub fn is_in_touch(placement: &Placement, me: &str, answers: &[Answer]) -> bool {
    let heard = count_members(placement, me, answers);
    heard >= ENOUGH_ANSWERS || 2 * (heard + 1) > count_other_established(placement, me) + 1
}

/// Whether node `me` and the members that replied are as many as a shard's quorum, and at least two if the cluster has
/// two. A removal that has succeeded is on every node's disk, so only as many old disks could hide it.
pub fn has_heard_a_quorum(placement: &Placement, me: &str, answers: &[Answer]) -> bool {
    let needed = (placement.copies() / 2).max(1).min(count_other_established(placement, me));
    count_members(placement, me, answers) >= needed
}

/// How many of the `named` nodes must list a node for an empty node to believe it.
pub fn needed_of(named: &BTreeSet<String>) -> usize {
    (named.len() / 2 + 1).min(ENOUGH_ANSWERS)
}

/// The answers of the nodes that at least `needed` of the `named` nodes list as members. A named node may have been
/// removed since, and its key stolen, so the word of one is not enough.
pub(super) fn introduced_by(named: &BTreeSet<String>, needed: usize, answers: &[Answer]) -> Vec<Answer> {
    let introducers = |node: &str| {
        let listing = answers.iter().filter(|it| named.contains(&it.node) && it.placement.node_named(node).is_some());
        BTreeSet::from_iter(listing.map(|it| &it.node)).len()
    };
    answers.iter().filter(|answer| introducers(&answer.node) >= needed).cloned().collect()
}

/// The answers of the nodes that over half of the answering nodes list as members. A stranger or a removed node can put
/// itself in its own placement, but in no member's. A node with a `known` id hears only that cluster.
pub(super) fn of_members(known: Option<ClusterId>, answers: &[Answer]) -> Vec<Answer> {
    let heard = answers.iter().filter(|answer| known.is_none_or(|id| answer.placement.ids.contains(&id)));
    // A node has one voice, at however many addresses it answers.
    let voices: BTreeMap<&str, &Answer> = heard.map(|answer| (&*answer.node, answer)).collect();
    let listings = |node: &str| voices.values().filter(|it| it.placement.node_named(node).is_some()).count();
    voices.values().filter(|answer| 2 * listings(&answer.node) > voices.len()).map(|&answer| answer.clone()).collect()
}

/// The latest placement of the cluster that node `me` should join, if enough members have replied. Otherwise returns
/// the count for the cluster that came closest. `answers` are those [of members](of_members).
///
/// A placement cannot lower the count that it is judged by below what a cluster with `copies` of each shard needs. A
/// node that an init has claimed needs only one reply from a node of that init's `first` placement.
pub(super) fn agree<'a>(
    me: &str,
    first: Option<&Placement>,
    copies: usize,
    answers: &'a [Answer],
) -> Result<&'a Placement, Option<Shortfall>> {
    let ids: BTreeSet<_> = answers.iter().map(|answer| answer.placement.cluster_id).collect();
    let latest_of =
        |id| answers.iter().map(|it| &it.placement).filter(|it| it.cluster_id == id).max_by_key(|it| it.version);
    let candidates = ids.into_iter().filter_map(latest_of);
    let is_vouched_for = first.is_some_and(|first| count_members(first, me, answers) > 0);
    let copies = first.map_or(copies, Placement::copies);
    let judge = |placement: &'a Placement| {
        let majority = count_other_established(placement, me).max(copies - 1) / 2 + 1;
        let needed = if is_vouched_for || mutant::on("join-on-one-word") { 1 } else { majority.min(ENOUGH_ANSWERS) };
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
        placement.groups().filter(|(_, placed)| placed.is_held_by(number) && placed.arriving().all(|it| it != number));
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
