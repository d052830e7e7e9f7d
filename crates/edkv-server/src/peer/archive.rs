//! The connections on which the meta group's leader asks the keepers of [the archive](edkv_archive). Each has one request.

use std::io;

use ed_raft::NodeId;
use edkv_archive::{Ask, Reply};
use edkv_cluster::archive::Location;
use edkv_secure::Stream;
use tokio::time::timeout;

use super::backup_points::{read, write};
use super::handshake::{ARCHIVE, dial_once};
use super::preamble::HANDSHAKE_TIMEOUT;
use crate::state::Cluster;

/// The reply of `node`'s keeper of the archive at `to`, if it gives one in time.
pub(crate) async fn ask_keeper(cluster: &Cluster, node: NodeId, to: Location, ask: Ask) -> Option<Reply> {
    let call = async {
        if node == cluster.id() {
            return cluster.archiving.ask(&to, ask).await;
        }
        let (mut stream, _) = timeout(HANDSHAKE_TIMEOUT, dial_once(cluster, node, ARCHIVE)).await.ok()?.ok()?;
        write(&mut stream, &(to, ask)).await.ok()?;
        read(&mut stream).await.ok()?
    };
    timeout(HANDSHAKE_TIMEOUT + Ask::PATIENCE, call).await.ok()?
}

/// A keeper's side.
pub(super) async fn answer(cluster: &Cluster, mut stream: Stream) -> io::Result<()> {
    let (to, ask) = timeout(Ask::PATIENCE, read::<(Location, Ask)>(&mut stream)).await??;
    let reply = cluster.archiving.ask(&to, ask).await;
    timeout(Ask::PATIENCE, write(&mut stream, &reply)).await?
}
