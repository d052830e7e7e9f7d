//! Finds this node's entry in the placement at startup, and the addresses that it should have.

use std::collections::BTreeSet;
use std::time::Duration;

use edkv_cluster::Placement;
use edkv_core::bootstrap::{Answer, is_in_touch, later_placement, needed_of};

use super::error::Error;
use super::options::Options;
use crate::peer::PlacementQuery;

const ASK_EVERY: Duration = Duration::from_secs(1);

/// This node's entry in `placement`, with its current addresses: the cluster file's, or else the latest placement's.
pub(super) async fn identify(options: &Options, placement: &Placement) -> Result<edkv_cluster::Node, Error> {
    let id = &options.node;
    if placement.has_removed(id) {
        return Err(Error::Removed(id.clone()));
    }
    let mut me = placement.node_named(id).ok_or_else(|| Error::UnknownNode(id.clone()))?.clone();
    if let Some(file) = options.origin.file() {
        file.unused_by(placement).iter().for_each(|line| tracing::warn!("not used: {line}"));
    }
    if let Some(entry) = options.listed_nodes().iter().find(|entry| entry.id == *id) {
        if entry.peer != me.peer {
            check_not_running(options, placement, &me).await?;
        }
        me.take_addresses(entry);
        return Ok(me);
    }
    // The addresses may have changed while the node was down. Gossip goes to the new ones, so the node has to ask.
    let answers = ask_members(options, placement).await;
    if let Some(told) = later_placement(placement, &answers).and_then(|latest| latest.node_named(id)) {
        me.take_addresses(&told.entry());
    }
    Ok(me)
}

/// A node that is in no file, and that heard of no new addresses at its start, may just have got no answer. So it asks
/// until enough members answer. Fails if it has then been given other addresses than those in `saved`.
pub(super) async fn find_missed_addresses(
    options: &Options,
    saved: &Placement,
    me: &edkv_cluster::Node,
) -> Result<(), Error> {
    let entry_in = |placement: &Placement| placement.node_named(&me.id).map(edkv_cluster::Node::entry);
    let is_listed = options.listed_nodes().iter().any(|entry| entry.id == me.id);
    let mut is_unsure = !is_listed && entry_in(saved) == Some(me.entry());
    while is_unsure {
        tokio::time::sleep(ASK_EVERY).await;
        let answers = ask_members(options, saved).await;
        if later_placement(saved, &answers).and_then(entry_in).is_some_and(|told| told != me.entry()) {
            return Err(Error::NewAddresses(me.id.clone()));
        }
        is_unsure = !is_in_touch(saved, &me.id, &answers);
    }
    Ok(())
}

/// Returns if most of the other nodes in the cluster file say that this node has been removed. The disk may know none of
/// them, and then no peer would tell it. Their word only stops this process, and gives the node no placement.
pub(super) async fn await_word_of_removal(options: &Options, saved: &Placement) {
    let others = options.listed_nodes().iter().filter(|entry| entry.id != options.node);
    let named = BTreeSet::from_iter(others.map(|entry| entry.id.clone()));
    let has_removed = |Answer { node, placement, .. }: &&Answer| {
        named.contains(node)
            && placement.includes(saved.cluster_id, saved.version)
            && placement.has_removed(&options.node)
    };
    let mut is_unsure = named.iter().any(|id| saved.has_never_had(id));
    while is_unsure {
        tokio::time::sleep(ASK_EVERY).await;
        let answers = ask_members(options, saved).await;
        if BTreeSet::from_iter(answers.iter().filter(has_removed).map(|it| &it.node)).len() >= needed_of(&named) {
            return;
        }
        // A member would otherwise ask for as long as it runs, if its first peers are gone.
        let latest = answers.iter().map(|it| &it.placement).filter(|it| it.node_named(&options.node).is_some());
        is_unsure = !latest.max_by_key(|it| it.version).is_some_and(|it| is_in_touch(it, &options.node, &answers));
    }
    std::future::pending().await
}

async fn ask_members(options: &Options, placement: &Placement) -> Vec<Answer> {
    let tls = options.security.peer_tls.as_ref();
    PlacementQuery::ask_members(placement, &options.given_peers(), &options.node, tls).await
}

/// Fails if this node's id still answers at the peer address in `me`. This process then runs on a copy of the disk,
/// such as a staging clone, and would take over the real node's clients and replicas.
async fn check_not_running(options: &Options, placement: &Placement, me: &edkv_cluster::Node) -> Result<(), Error> {
    let (cluster, id, tls) = (Some(&*placement.name), Some(placement.cluster_id), options.security.peer_tls.as_ref());
    let answers = PlacementQuery { node: &me.id, cluster, id, tls }.ask_some([&me.peer], 1).await.answers;
    match answers.iter().any(|answer| answer.node == me.id) {
        true => Err(Error::RunningElsewhere(me.id.clone(), me.peer.clone())),
        false => Ok(()),
    }
}
