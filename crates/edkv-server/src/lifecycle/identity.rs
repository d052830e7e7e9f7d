//! Finds this node's entry in the placement at startup, and the addresses that it should have.

use edkv_cluster::Placement;
use edkv_core::bootstrap::later_placement;

use super::error::Error;
use super::options::Options;
use crate::peer::PlacementQuery;

/// This node's entry in `placement`, with its current addresses: the cluster file's, or else the latest placement's.
pub(super) async fn identify(options: &Options, placement: &Placement) -> Result<edkv_cluster::Node, Error> {
    let id = &options.node;
    if placement.has_removed(id) {
        return Err(Error::Removed(id.clone()));
    }
    let mut me = placement.node_named(id).ok_or_else(|| Error::UnknownNode(id.clone()))?.clone();
    if let Some(file) = options.origin.file() {
        placement.unused_in(file).iter().for_each(|line| tracing::warn!("not used: {line}"));
    }
    if let Some(entry) = options.listed_nodes().iter().find(|entry| entry.id == *id) {
        if entry.peer != me.peer {
            check_not_running(options, placement, &me).await?;
        }
        me.take_addresses(entry);
        return Ok(me);
    }
    // The addresses may have changed while the node was down. Gossip goes to the new ones, so the node has to ask.
    let answers = PlacementQuery::ask_members(placement, id, options.security.peer_tls.as_ref()).await;
    if let Some(told) = later_placement(placement, &answers).and_then(|latest| latest.node_named(id)) {
        me.take_addresses(&told.entry());
    }
    Ok(me)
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
