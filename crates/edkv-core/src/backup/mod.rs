//! What makes a backup one moment of the whole cluster: if write A was confirmed durable before write B was sent, a
//! backup that has B has A, whichever shards they are on.
//!
//! ```text
//!  shard 0   snapshot ════▶ later writes ──────────────────▶│ point
//!  shard 1          snapshot ════▶ later writes ─────────────▶│ point
//!  shard 2                  snapshot ════▶ later writes ───▶│ point
//!                                                          hold   release
//! ```
//!
//! Each shard is copied from a snapshot, at any time and from any replica, and a [`Trail`] supplies the writes that commit
//! afterwards. Then one node [takes a point](take_points) in every shard's log. The backup of a shard is its snapshot and
//! its trail up to the point. No clock orders the shards.

pub mod key_file;
mod points;
mod trail;

use std::collections::BTreeMap;

use edkv_cluster::{ClusterId, Placement};
use edkv_store::DecodeError;
use edkv_wire::{Receipt, SlotMap};
use serde::{Deserialize, Serialize};

pub use self::points::{Answering, Ask, Leaders, PointsPlan, take_points};
pub(crate) use self::trail::Trails;
pub use self::trail::{Changes, Trail, TrailEnd, Write};
use crate::replica::Shard;

/// The header of a backup: which cluster, shard and moment it is from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// The cluster's name.
    pub cluster: String,
    /// The cluster's id.
    pub cluster_id: ClusterId,
    /// The cluster's number of shards. After a split, that does not say which slots this shard has.
    pub shards: u32,
    /// The shard, and the last log entry that the keys reflect.
    pub as_of: Receipt,
    /// When writing began.
    pub unix_ms: u64,
}

/// The keys in a backup's `chunk`, as a chunk for each shard that has any of them by `slots`. Every key that is restored
/// comes this way, into a new cluster or into a recovered shard.
pub fn divide(chunk: &[u8], slots: &SlotMap) -> Result<BTreeMap<u32, Vec<u8>>, DecodeError> {
    let mut by_shard = BTreeMap::<_, Vec<_>>::new();
    for (key, record) in edkv_store::split_chunk(chunk)? {
        by_shard.entry(slots.shard_of_key(key)).or_default().extend_from_slice(record);
    }
    Ok(by_shard)
}

/// Whether `replica` has made exactly the children that `placement` gives it in its present history. Ask before an
/// export, under the same hold of the lock.
pub fn has_placed_slots(replica: &mut Shard, placement: &Placement) -> bool {
    // An export applies every committed entry, and one of those may be a split.
    replica.apply_committed();
    let number = replica.number();
    let Some(placed) = placement.has_group(number).then(|| placement.group(number)) else { return false };
    let listed = placement.children_of(number).next().filter(|origin| Some(origin.history) == placed.history.id);
    let made = replica.splits().last().filter(|split| split.parent == number).map(|split| split.child);
    made >= listed.map(|origin| origin.split.child) && made.is_none_or(|child| placement.has_group(child))
}
