//! What the target holds, for a [guard](super::cutover) that neither an expiry nor an election may trip.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::ops::ControlFlow;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use siphasher::sip::SipHasher;
use tokio::sync::Semaphore;

use super::target::{Target, looks_temporary};
use super::value::{Contents, Type, Value};
use super::{Fault, MAX_PASSES};

/// How many keys are read at a time, and (below) how many of those may be collections, whose size has no limit.
const KEYS_IN_FLIGHT: usize = 64;
const COLLECTIONS_IN_FLIGHT: usize = 16;

/// No CRC would do. CRCs are linear, so two changes of one kind, such as a swap of values, can cancel each other.
pub(super) fn hash_of(value: impl Hash) -> u64 {
    let mut hasher = SipHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// Temporary keys do not count, since every import may delete those.
pub(super) async fn has_keys(target: &Target) -> Result<bool> {
    let stop_at_a_key = async |keys: Vec<Vec<u8>>| {
        Ok(if keys.iter().all(|key| looks_temporary(key)) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    };
    Ok(scan(target, stop_at_a_key).await?.is_break())
}

pub(super) struct Fingerprint {
    /// A checksum of the keys, fields and members that have no expiry.
    pub(super) sum: u32,
    /// Whether there are others, which the checksum leaves out.
    pub(super) has_expiries: bool,
}

pub(super) async fn of(target: &Target) -> Result<Fingerprint> {
    let has_expiries = Cell::new(false);
    // A scan repeats keys after a change of leader.
    let mut checksums = BTreeSet::new();
    let collections = Semaphore::new(COLLECTIONS_IN_FLIGHT);
    let add = async |keys: Vec<Vec<u8>>| {
        let reading = stream::iter(&keys)
            .map(|key| checksum(target, key, &collections, &has_expiries))
            .buffer_unordered(KEYS_IN_FLIGHT);
        checksums.extend(reading.try_collect::<Vec<_>>().await?.into_iter().flatten());
        Ok(ControlFlow::Continue(()))
    };
    _ = scan(target, add).await?;
    Ok(Fingerprint { sum: hash_of(checksums) as u32, has_expiries: has_expiries.get() })
}

async fn checksum(
    target: &Target,
    key: &[u8],
    collections: &Semaphore,
    has_expiries: &Cell<bool>,
) -> Result<Option<u64>, Fault> {
    let Some(of_type) = Type::of(target, key).await? else { return Ok(None) };
    let _turn = collections.acquire_many(u32::from(of_type != Type::String)).await;
    let value = Value::read(target, key, of_type).await?;
    if value.as_ref().is_some_and(|value| value.ends_at().is_some() || !value.element_expiries.is_empty()) {
        has_expiries.set(true);
    }
    let value = value.filter(|value| value.ends_at().is_none());
    let Some(Value { mut contents, element_expiries, .. }) = value else { return Ok(None) };
    if let Contents::Collection(_, elements) = &mut contents {
        elements.retain(|name, _| !element_expiries.contains_key(name));
    }
    Ok(Some(hash_of((key, contents))))
}

/// Gives `visit` every key, some at a time. A step that a failover interrupts is taken again.
async fn scan(
    target: &Target,
    mut visit: impl AsyncFnMut(Vec<Vec<u8>>) -> Result<ControlFlow<()>, Fault>,
) -> Result<ControlFlow<()>> {
    let mut interruptions = 0;
    for shard in 0..target.client.shard_count() {
        let mut cursor = Some(b"0".to_vec());
        while let Some(at) = &cursor {
            let step = async {
                let (next, keys) = target.scan(shard, at, b"*").await?;
                Ok::<_, Fault>((next, visit(keys).await?))
            };
            match step.await {
                Ok((_, ControlFlow::Break(()))) => return Ok(ControlFlow::Break(())),
                Err(Fault::Interrupted(_)) if interruptions < MAX_PASSES => interruptions += 1,
                step => cursor = step.map_err(Fault::into_error)?.0,
            }
        }
    }
    Ok(ControlFlow::Continue(()))
}
