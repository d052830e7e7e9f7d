//! When a node that a refounding has missed joins the new cluster by itself.
//!
//! Joining gives up the node's placement, and every history that the recovery has ended. The recovery may have been a
//! mistake, and those histories the ones in use. So the node joins only if the operator has named the new cluster, or if
//! nothing is left of the old one that could go on. Otherwise the node [stops](super::successor), and keeps its replicas.

use std::collections::BTreeSet;

use edkv_cluster::Placement;

use super::desk::Adoption;
use super::returned_keys::returned_keys;
use super::{known_version, may_adopt};
use crate::bootstrap::Answer;
use crate::rebalance::Host;

/// Has the node adopt a refounded cluster that has worked, if a member has answered with one that it may join. `disk` is
/// the node's own, [as its witnesses know it](crate::witnesses::Witnesses::disk). `given_peers` are the peer addresses that the
/// operator has given the node.
pub fn follow_refounding(host: &impl Host, disk: u64, given_peers: &[String], answers: &[Answer]) {
    let (token, own) = (host.desk().token(), host.placement());
    // Whoever answers at another address may be a new machine, beside which the member still runs.
    let cluster_of = |answer: &Answer| {
        let member = own.node_named(&answer.node)?;
        let is_in_place = answer.peer == member.peer || given_peers.contains(&answer.peer);
        Some((member.number, is_in_place.then_some(answer.placement.cluster_id)))
    };
    let whereabouts = host.desk().note_whereabouts(answers.iter().filter_map(cluster_of));
    let is_outsider = |it: &&Answer| it.placement.cluster_id != own.cluster_id && own.node_named(&it.node).is_some();
    let outsiders = Vec::from_iter(answers.iter().filter(is_outsider));
    if outsiders.is_empty() {
        return;
    }
    let (from, awaited) = ((own.cluster_id, known_version(host, &own)), host.desk().awaited_id(&own));
    // If another disk has run in this one's place, the same may go for every member that seems to have left.
    let has_stand_in = has_been_replaced(disk, &outsiders) && holds_a_history(host, &own);
    // An answer from any third cluster may have come from an old machine of that member.
    let remaining = |other: &Placement| {
        let has_left = |member: &u32| whereabouts.get(member) == Some(&Some(other.cluster_id));
        BTreeSet::from_iter(own.nodes.iter().map(|it| it.number).filter(|it| !has_left(it)))
    };
    let may_join = |other: &&Placement| {
        let is_named = awaited.is_some_and(|id| other.ids.contains(&id));
        let loses_nothing =
            || other.includes(from.0, from.1) && !has_stand_in && !other.ends_a_majority_of(&own, &remaining(other));
        other.is_established()
            && (is_named || loses_nothing())
            && may_adopt(host, &own, other)
            && returned_keys(&own, other).is_none()
    };
    if let Some(placement) = outsiders.iter().map(|it| &it.placement).filter(may_join).max_by_key(|it| it.version) {
        _ = host.desk().queue_adoption(token, Adoption { placement: placement.clone(), from, seed: None });
    }
}

/// Whether the members have seen the node on another disk since `disk`. One that has never seen `disk` may have seen an earlier
/// one, so its word counts only if no other knows better.
fn has_been_replaced(disk: u64, answers: &[&Answer]) -> bool {
    let seen = || answers.iter().map(|answer| &answer.asker_disks);
    let is_known = seen().any(|disks| disks.contains(&disk));
    seen()
        .filter(|disks| !is_known || disks.contains(&disk))
        .any(|disks| disks.last().is_some_and(|&last| last != disk))
}

fn holds_a_history(host: &impl Host, own: &Placement) -> bool {
    let has_history = |group| host.with_shard(group, |it| it.replica().committed_meta().history().is_some());
    own.group_numbers().filter_map(has_history).any(|has_one| has_one)
}
