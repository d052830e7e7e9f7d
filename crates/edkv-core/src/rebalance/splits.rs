//! A node's part in splits: giving replicas what the placement says of them, adopting children, and ending orders.
//!
//! A child is *unlisted* from its birth until the placement has it. No slot leads to it meanwhile, so it serves no client.

use ed_raft::HistoryId;
use edkv_cluster::{ClusterId, Origin, Placement};
use edkv_wire::Split;

use super::replicas::apply_placement_alone;
use super::{Host, Leaders};
use crate::family::Family;
use crate::replica::{Claim, Kinship, Life, Order, Shard};

/// Adds the replicas that have been born to the node.
pub fn adopt_newborns(host: &impl Host) {
    while let Some(mut child) = host.nursery().take_newborn() {
        let number = child.number();
        apply_placement_alone(host, &mut child, &host.placement());
        host.add_replica(child);
        host.nursery().set_claim(number, Claim::Settled);
        host.detector().polled.mark(number);
    }
}

/// The next version of `placement`, if its order to split has been decided by the history that may run.
pub(super) fn end_order(placement: &Placement, leaders: &Leaders) -> Option<Placement> {
    let order = placement.splitting?;
    let (history, report) = (placement.group(order.parent).history, leaders.of(order.parent)?.split_report?);
    let may_run = history.id == Some(ClusterId(report.history)) && !history.is_closed();
    (report.order == order.revision && may_run).then(|| placement.end_split(report.done))?
}

/// The group whose placement holds for `group`. That of a child that is ordered is its parent's.
pub(super) fn placed_as(placement: &Placement, group: u32) -> Option<u32> {
    let parent = placement.splitting.map(|order| order.parent).filter(|_| group == placement.slots.shard_count());
    placement.has_group(group).then_some(group).or(parent)
}

/// Gives a replica its order, and the splits that it may have missed.
pub(super) fn apply_splits(host: &impl Host, shard: &mut Shard, placement: &Placement) {
    let (number, nursery) = (shard.number(), host.nursery());
    shard.share_nursery(nursery);
    if !shard.splits().is_empty() || Family::kin_of(placement, number).is_some() {
        nursery.note_split();
    }
    for Origin { history, split } in Vec::from_iter(placement.children_of(number)).into_iter().rev() {
        // A replica that cannot bear the child now never may, since the child may come and go meanwhile.
        if shard.splits().last().is_none_or(|last| last.order < split.order) {
            if !mutant::on("bear-only-from-the-log") {
                shard.learn_split(host.now(), Some(HistoryId(history.0)), split);
            }
            nursery.try_claim(split.child, Claim::Settled);
        }
    }
    let kinship = kinship(shard, placement);
    shard.set_split_order(order_of(placement, number), kinship, placement.slots.shard_count());
    let may_be_child = !placement.has_group(number) || placement.group(number).origin.is_some();
    if may_be_child && nursery.claim_of(number) != Some(Claim::Newborn) {
        let is_in_the_way = kinship == Kinship::Stray && !placement.has_group(number);
        nursery.set_claim(number, if is_in_the_way { Claim::Doubtful } else { Claim::Settled });
    }
}

fn order_of(placement: &Placement, parent: u32) -> Option<Order> {
    let order = placement.splitting.filter(|order| order.parent == parent)?;
    let (child, (first, last)) = (placement.slots.shard_count(), placement.slots.slots_of(parent).into_inner());
    let split = Split { parent, child, first, at: order.at, last, order: order.revision, epoch: 0, index: 0 };
    let is_firm = placement.group(parent).history.revision > order.revision;
    Some(Order { split, is_firm, is_barred: edkv_cluster::namesakes::bars_split(placement, parent, order.revision) })
}

fn origin_of(shard: &Shard, split: Split) -> Option<Origin> {
    Some(Origin { history: ClusterId(shard.replica().committed_meta().history()?.0), split })
}

fn is_listed(placement: &Placement, origin: Origin) -> bool {
    placement.shards.get(origin.split.child as usize).is_some_and(|placed| placed.origin == Some(origin))
}

/// Whether `shard` has the history of a split that led to it, and yet has never had that split. It then lacks the keys
/// from before the split.
///
/// That is so for a meta group of the old layout, which an earlier build could leave under the next shard's number, and
/// for any child of such a replica. Only a recovery gives a child a history that lacks its birth.
pub fn is_unborn(shard: &Shard, placement: &Placement) -> bool {
    let Some(history) = shard.replica().committed_meta().history().map(|it| ClusterId(it.0)) else { return false };
    if !placement.has_group(shard.number()) {
        let is_of_meta_group = history == placement.first_id() || Some(history) == placement.meta_group.history.id;
        return is_of_meta_group && shard.splits().is_empty();
    }
    let mut origins = placement.lineage(shard.number()).filter_map(|ancestor| placement.group(ancestor).origin);
    origins.any(|origin| origin.history == history && !shard.splits().contains(&origin.split))
}

fn kinship(shard: &Shard, placement: &Placement) -> Kinship {
    let (number, has_group) = (shard.number(), placement.has_group(shard.number()));
    let is_ordered = |Origin { history, split }| {
        placement.splitting.is_some_and(|order| (order.parent, order.revision) == (split.parent, split.order))
            && placement.group(split.parent).history.id == Some(history)
    };
    let origins = || shard.splits().iter().filter_map(|&split| origin_of(shard, split));
    let undone =
        || origins().filter(|&it| it.split.order <= placement.version && !is_listed(placement, it) && !is_ordered(it));
    let birth = origins().find(|it| it.split.child == number);
    match () {
        () if undone().any(|it| it.split.child == number) || is_unborn(shard, placement) => Kinship::Stray,
        () if has_group && undone().any(|it| it.split.parent == number) => Kinship::Bereft,
        () if has_group || birth.is_some_and(is_ordered) => Kinship::Known,
        () if birth.is_some() || shard.logged_version(placement.cluster_id) > placement.version => Kinship::Ahead,
        // Only a refounding can forget a shard that has been recovered since its birth.
        () if shard.replica().committed_meta().history().is_some() && placement.foundings.is_empty() => Kinship::Ahead,
        () => Kinship::Stray,
    }
}

/// The shards that have split off the replica of `group`, and whose slots `placement` still gives to `group`. `None` if the
/// node lacks one, so that it has no whole copy of `group`.
pub(crate) fn unlisted_descendants(host: &impl Host, placement: &Placement, group: u32) -> Option<Vec<u32>> {
    let (mut found, mut origins) = (Vec::new(), unlisted_children(host, placement, group));
    while let Some(origin @ Origin { split, .. }) = origins.pop() {
        let is_that_child = |it: &mut Shard| origin_of(it, split) == Some(origin) && it.splits().contains(&split);
        host.with_shard(split.child, is_that_child).filter(|&is_here| is_here)?;
        found.push(split.child);
        origins.extend(unlisted_children(host, placement, split.child));
    }
    Some(found)
}

fn unlisted_children(host: &impl Host, placement: &Placement, group: u32) -> Vec<Origin> {
    let of_shard = |shard: &mut Shard| {
        let own = shard.splits().iter().filter(|split| split.parent == group);
        own.filter_map(|&split| origin_of(shard, split)).filter(|&it| !is_listed(placement, it)).collect()
    };
    host.with_shard(group, of_shard).unwrap_or_default()
}

/// Whether the node may start `group` empty. A child must first be known not to come from its parent.
pub(super) fn may_start_empty(host: &impl Host, placement: &Placement, group: u32) -> bool {
    let is_coming = |ancestor| host.nursery().claim_of(ancestor) == Some(Claim::Newborn);
    placement.group(group).origin.is_none()
        || (!Vec::from_iter(placement.lineage(group)).into_iter().rev().any(is_coming)
            && host.nursery().try_claim(group, Claim::Settled) != Some(Claim::Newborn)
            && host.with_shard(group, |_| ()).is_none())
}

/// Whether the keys of the [replaced](Life::Replaced) replica of `group` may be set aside now.
///
/// An unlisted child stays for as long as its parent could become a seed. It then goes first, since the parent's next
/// history may bear a child of the same number.
pub(super) fn may_renew(host: &impl Host, placement: &Placement, group: u32) -> bool {
    if placement.has_group(group) {
        let is_in_the_way = |it: &Origin| host.nursery().claim_of(it.split.child) == Some(Claim::Doubtful);
        return !unlisted_children(host, placement, group).iter().any(is_in_the_way);
    }
    let ancestors = host.with_shard(group, |it| Vec::from_iter(it.splits().iter().map(|split| split.parent)));
    !ancestors.into_iter().flatten().filter(|&ancestor| placement.has_group(ancestor)).any(|ancestor| {
        host.with_shard(ancestor, |it| it.life() != Life::Replaced) == Some(true)
            && unlisted_descendants(host, placement, ancestor).is_some_and(|needed| needed.contains(&group))
    })
}
