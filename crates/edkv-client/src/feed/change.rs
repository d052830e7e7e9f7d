//! One change in a feed, and the parsing of `XREAD`'s reply.

use edkv_wire::FeedId;
use edkv_wire::resp::Reply;

use crate::commands::number;

/// One durable change to one key.
#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    /// The change's place in its shard's feed. The changes of one command or `MULTI` have the same `index`.
    pub id: FeedId,
    /// The key, which is empty for [`Edit::Flush`].
    pub key: Vec<u8>,
    /// What the key became.
    pub edit: Edit,
}

/// What a change does. Each `expires_at` is in Unix milliseconds, and `None` means no expiry. When something expires,
/// the feed has a [`Del`](Self::Del) or a [`Zrem`](Self::Zrem).
#[derive(Clone, Debug, PartialEq)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Edit {
    /// The key became a string.
    Set { value: Vec<u8>, expires_at: Option<u64> },
    /// The key was deleted.
    Del,
    /// Only the key's expiry changed.
    Expire { expires_at: Option<u64> },
    /// A field of a hash was set.
    Hset { field: Vec<u8>, value: Vec<u8> },
    /// A field was removed. Removing the last field deletes the key.
    Hdel { field: Vec<u8> },
    /// A member of a sorted set got a score, and an expiry of its own.
    Zadd { member: Vec<u8>, score: f64, expires_at: Option<u64> },
    /// A member was removed. Removing the last member deletes the key.
    Zrem { member: Vec<u8> },
    /// The key got the value of the key `source`, as in `COPY` or `RENAME`.
    Copy { source: Vec<u8>, expires_at: Option<u64> },
    /// Every key of the shard was deleted.
    Flush,
}

/// Parses the reply to an `XREAD` of one stream. Gives `None` if it is malformed, or has an `op` that is unknown.
pub(super) fn parse_all(reply: Reply) -> Option<Vec<Change>> {
    if reply == Reply::Nil {
        return Some(Vec::new());
    }
    let [stream] = items(reply)?.try_into().ok()?;
    let [_name, entries] = items(stream)?.try_into().ok()?;
    items(entries)?.into_iter().map(parse).collect()
}

fn parse(entry: Reply) -> Option<Change> {
    let [id, fields] = items(entry)?.try_into().ok()?;
    let mut fields = Fields(items(fields)?);
    let expires_at = match fields.take("expires_at") {
        Some(time) => Some(number(&time)?),
        None => None,
    };
    let edit = match &fields.bytes("op")?[..] {
        b"set" => Edit::Set { value: fields.bytes("value")?, expires_at },
        b"del" => Edit::Del,
        b"expire" => Edit::Expire { expires_at },
        b"hset" => Edit::Hset { field: fields.bytes("field")?, value: fields.bytes("value")? },
        b"hdel" => Edit::Hdel { field: fields.bytes("field")? },
        b"zadd" => Edit::Zadd { member: fields.bytes("member")?, score: number(&fields.take("score")?)?, expires_at },
        b"zrem" => Edit::Zrem { member: fields.bytes("member")? },
        b"copy" => Edit::Copy { source: fields.bytes("source")?, expires_at },
        b"flush" => Edit::Flush,
        _ => return None,
    };
    let key = if edit == Edit::Flush { Vec::new() } else { fields.bytes("key")? };
    Some(Change { id: FeedId::parse(id.as_bytes()?).ok()?, key, edit })
}

fn items(reply: Reply) -> Option<Vec<Reply>> {
    if let Reply::Array(items) = reply { Some(items) } else { None }
}

/// A stream entry's alternating names and values.
struct Fields(Vec<Reply>);

impl Fields {
    fn take(&mut self, name: &str) -> Option<Reply> {
        let pair = self.0.chunks_exact_mut(2).find(|pair| pair[0].as_bytes() == Some(name.as_bytes()))?;
        Some(std::mem::replace(&mut pair[1], Reply::Nil))
    }

    fn bytes(&mut self, name: &str) -> Option<Vec<u8>> {
        if let Reply::Bulk(bytes) = self.take(name)? { Some(bytes) } else { None }
    }
}
