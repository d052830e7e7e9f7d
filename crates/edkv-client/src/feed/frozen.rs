//! A snapshot that the shard's leader holds still, with `ED.FOLLOW SNAPSHOT`.
//!
//! That costs the leader memory, and needs one connection throughout. So it is only for a shard whose renames outrun a scan.

use edkv_wire::resp::Reply;
use tokio::time::timeout;

use super::{Cursor, ShardCopy, Source, change};

/// The keys of `stream`, and their place in it. `None` after any trouble, which an ordinary call will meet too if it matters.
pub(super) async fn take(source: &Source, stream: &str) -> Option<(ShardCopy, Cursor)> {
    let (client, patience) = (&source.client, source.client.options().reply_timeout);
    let address = client.leader_address(client.shard_of(stream))?;
    let mut connection = timeout(patience, client.greeted_connection_to(&address)).await.ok()?.ok()?;
    let (mut args, mut copy, mut id) = (vec![&b"ED.FOLLOW"[..]], ShardCopy::default(), None);
    args.extend(source.prefixes_after(b"PREFIX").chain([b"SNAPSHOT", stream.as_bytes()]));
    loop {
        let reply = timeout(patience, connection.call(&args)).await.ok()?.ok()?;
        if reply == Reply::Nil {
            return Some((copy, Cursor { stream: stream.to_owned(), id: id? }));
        }
        let batch = change::parse_streams(reply)?.pop()?.1?;
        batch.changes.into_iter().for_each(|change| copy.apply(change));
        id = Some(batch.last);
        args.truncate(1);
    }
}
