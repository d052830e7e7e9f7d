//! Reads a key of a Redis with one command, so that the contents are those of one moment, however busy the key is.
//!
//! Redis serves nobody else meanwhile, so [large keys](super::pass) are read in steps instead.

use std::collections::BTreeMap;

use anyhow::Context;
use edkv_client::Reply;

use super::pipeline::Pipeline;
use super::stream::Stream;
use super::value::{Collection, Contents, Elements, NO_SUCH_KEY, Server, Type, Value, read_element_expiries, strings};
use super::{Fault, unix_ms};

/// Returns `None` if the key has gone.
///
/// The expiries of a hash's fields take further commands, and a field that has gone by then may have expired or been deleted.
/// Leaving out a deleted one would mix two versions. So if no other field expires, it stays if `may_keep_gone_fields` agrees.
pub(super) async fn read(
    from: &Pipeline,
    key: &[u8],
    of_type: Type,
    may_keep_gone_fields: impl FnOnce() -> bool,
) -> Result<Option<Value>, Fault> {
    let mut element_expiries = BTreeMap::new();
    let contents = match of_type {
        Type::String => return Value::read(from, key, of_type).await,
        Type::List => Contents::List(items(from.call("LRANGE", key, &[b"0", b"-1"]).await?)?),
        Type::Collection(collection) => {
            let mut elements = read_elements(from, key, collection).await?;
            if collection == Collection::Hash && from.has_field_expiries() {
                let mut left = elements.clone();
                element_expiries = read_element_expiries(from, key, collection, &mut left).await?;
                if left.len() < elements.len() && !(element_expiries.is_empty() && may_keep_gone_fields()) {
                    elements = left;
                }
            }
            Contents::Collection(collection, elements)
        }
        Type::Stream => match from.call("XINFO", b"STREAM", &[key, b"FULL", b"COUNT", b"0"]).await {
            Err(Fault::Skipped(why)) if why.contains(NO_SUCH_KEY) => return Ok(None),
            info => Contents::Stream(Stream::from_full_info(&info?, from.now_ms() - unix_ms())?),
        },
    };
    Value::with_expiry(from, key, contents, element_expiries).await
}

async fn read_elements(from: &Pipeline, key: &[u8], collection: Collection) -> Result<Elements, Fault> {
    let reply = match collection {
        Collection::Hash => from.call("HGETALL", key, &[]).await?,
        Collection::Set => from.call("SMEMBERS", key, &[]).await?,
        Collection::SortedSet => from.call("ZRANGE", key, &[b"0", b"-1", b"WITHSCORES"]).await?,
    };
    collection.elements_in(items(reply)?).collect()
}

fn items(reply: Reply) -> Result<Vec<Vec<u8>>, Fault> {
    Ok(strings(reply).context("a read of a whole key got a malformed reply")?)
}
