//! Finds the passwords that only other nodes' files give to a built-in user, so that `resetpass` can end those too.
//!
//! The question is a [forwarded](super::forwarding) `ACL GETUSER`, which needs no message of its own.

use std::time::Duration;

use ed_raft::NodeId;
use edkv_acl::PasswordHash;
use edkv_wire::ErrorReply;
use edkv_wire::resp::{Reply, encode_request};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::forwarding::dial;
use crate::state::Cluster;

const PATIENCE: Duration = Duration::from_secs(2);

/// The passwords that the other nodes accept for the user `name`, as they show those to the user `asker`. Also returns
/// an error if some node has not told.
pub(crate) async fn passwords_elsewhere(
    cluster: &'static Cluster,
    asker: &str,
    name: &'static str,
) -> (Vec<PasswordHash>, Result<(), ErrorReply>) {
    let mut asking = JoinSet::new();
    for node in cluster.placement().nodes.iter().filter(|node| node.number != cluster.me.number) {
        let (id, question) = (node.id.clone(), ask(cluster, NodeId(node.number), format!("{asker}\n"), name));
        asking.spawn(async move { timeout(PATIENCE, question).await.ok().flatten().ok_or(id) });
    }
    let (mut passwords, mut silent) = (Vec::new(), Vec::new());
    for answer in asking.join_all().await {
        match answer {
            Ok(told) => passwords.extend(told),
            Err(id) => silent.push(id),
        }
    }
    if silent.is_empty() {
        return (passwords, Ok(()));
    }
    let why = format!(
        "the change may be stored, but a password that is only in the files of {} still logs in; send the command again \
         when every node answers, as a user that may run ACL GETUSER",
        silent.join(", ")
    );
    (passwords, Err(ErrorReply::Unknown(why.into())))
}

async fn ask(cluster: &Cluster, node: NodeId, login: String, name: &str) -> Option<Vec<PasswordHash>> {
    let (mut stream, mut bytes) = (dial(cluster, node, login).await.ok()?, Vec::new());
    encode_request(&mut bytes, &["ACL", "GETUSER", name]);
    stream.write_all(&std::mem::take(&mut bytes)).await.ok()?;
    stream.flush().await.ok()?;
    while stream.read_buf(&mut bytes).await.ok()? > 0 {
        if let Some((reply, _)) = Reply::parse(&bytes).ok()? {
            // A node without passwords has no `admin`.
            if reply == Reply::Nil {
                return Some(Vec::new());
            }
            let field = reply.as_array()?.chunks_exact(2).find(|field| field[0].as_str() == Some("passwords"))?;
            return field[1].as_array()?.iter().map(|hex| PasswordHash::parse(hex.as_bytes()?).ok()).collect();
        }
    }
    None
}
