//! Reads a key of a Redis with one command, so that the contents are those of one moment, however busy the key is.
//!
//! Redis serves nobody else meanwhile, and the reply counts towards its `maxmemory` and its limits on output buffers. So large
//! keys are [read in steps](super::pass) instead.

use std::collections::BTreeMap;

use anyhow::Context;
use edkv_client::Reply;

use super::pipeline::{Pipeline, wire_size};
use super::stream::Stream;
use super::value::{
    Collection, Contents, Elements, NO_SUCH_KEY, Server, Type, Value, integer, read_element_expiries, strings,
};
use super::{Fault, unix_ms};

/// The largest reply to ask for, which is that of a few steps.
const MOST_BYTES: usize = 1 << 20;
/// A collection that takes no more of the source's memory fits one step, unless it is a stream.
const TINY: usize = 8 << 10;
/// The most that a reply adds to an element, which Redis may have packed into a byte or two.
const FRAMING: usize = 32;
/// The size assumed for an element, if the source does not allow `MEMORY USAGE`.
const UNKNOWN_ELEMENT: usize = 8 << 10;

/// Why a key is left to the next round.
pub(super) const TOO_BUSY: &str = "it has changed while it was read";

/// About how many bytes the reply to [`read`] would have, if the key is a collection for which those are few enough.
/// `rough_size` is from [`Pipeline::size`], which looks at only five elements.
pub(super) async fn size_if_small(
    from: &Pipeline,
    key: &[u8],
    of_type: Type,
    rough_size: usize,
) -> Result<Option<usize>, Fault> {
    let (counter, each) = match of_type {
        Type::String => return Ok(None),
        // Redis stores the names of the fields once for many entries, and a reply repeats them.
        Type::Stream => {
            let first = from.call("XRANGE", key, &[b"-", b"+", b"COUNT", b"1"]).await?;
            let last = from.call("XREVRANGE", key, &[b"+", b"-", b"COUNT", b"1"]).await?;
            ("XLEN", wire_size(&first).max(wire_size(&last)))
        }
        _ if rough_size <= TINY => return Ok(Some(rough_size)),
        Type::List => ("LLEN", FRAMING),
        Type::Collection(Collection::Hash) => ("HLEN", FRAMING),
        Type::Collection(Collection::Set) => ("SCARD", FRAMING),
        Type::Collection(Collection::SortedSet) => ("ZCARD", FRAMING),
    };
    let count = integer(&from.call(counter, key, &[]).await?)? as usize;
    let added = count.saturating_mul(each);
    if added.max(rough_size) > MOST_BYTES {
        return Ok(None);
    }
    // Redis may compress all of a list but its ends, and `MEMORY USAGE` then says little of the reply.
    if of_type == Type::List {
        let middle = from.call("LINDEX", key, &[(count / 2).to_string().as_bytes()]).await?;
        if count.saturating_mul(wire_size(&middle)) > MOST_BYTES {
            return Ok(None);
        }
    }
    let stored = match from.call("MEMORY", b"USAGE", &[key, b"SAMPLES", b"0"]).await {
        Err(Fault::Skipped(_)) => count.saturating_mul(UNKNOWN_ELEMENT),
        stored => stored?.as_int().unwrap_or(0),
    };
    Ok(Some(stored.saturating_add(added)).filter(|&bytes| bytes <= MOST_BYTES))
}

/// Returns `None` if the key has gone.
///
/// The expiries of a hash's fields take further commands, and a field that has gone by then may have expired or been deleted.
/// Leaving out a deleted one would mix two versions. So `copy_again` is asked to have the key read again. If it agrees, the
/// field stays, unless others expire: its own expiry is unknown, so this read then fails.
pub(super) async fn read(
    from: &Pipeline,
    key: &[u8],
    of_type: Type,
    copy_again: impl FnOnce() -> bool,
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
                if left.len() == elements.len() || !copy_again() {
                    elements = left;
                } else if !element_expiries.is_empty() {
                    return Err(Fault::Skipped(TOO_BUSY.to_owned()));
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
