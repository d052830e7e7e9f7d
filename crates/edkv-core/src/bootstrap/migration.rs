//! Data directories in the layout before [`Version::LAYOUT`](edkv_wire::Version::LAYOUT).

use std::sync::Arc;

use ed_raft::{Boot, Time};
use edkv_cluster::{OldPlacement, Placement};
use edkv_log::{Log, Recovered};
use edkv_wire::META_GROUP;
use serde::Deserialize;

use super::Stage;
use super::files::Identity;
use crate::rebalance::could_be_meta_group;
use crate::replica::{Now, RecoveryError, Shard, Start};

#[derive(Deserialize)]
pub(super) struct OldIdentity {
    node: String,
    stage: Stage,
    placement: OldPlacement,
}

impl From<OldIdentity> for Identity {
    fn from(OldIdentity { node, stage, placement }: OldIdentity) -> Self {
        Self { node, stage, placement: Arc::new(placement.into()) }
    }
}

/// The group of the `stored` replica, in a directory that has this `placement`.
///
/// The old layout numbered the meta group after the last shard. The child of a split has that number too, until the node
/// has saved a placement with the child. So only the contents tell them apart.
pub fn stored_group(stored: &Shard, placement: &Placement) -> u32 {
    let may_be_old = stored.number() == placement.slots.shard_count();
    if may_be_old && could_be_meta_group(stored.store()) { META_GROUP } else { stored.number() }
}

/// Opens a log with `open`, and first converts a log of the old layout. `open` must save the placement, which makes
/// earlier builds refuse the directory: they would take a converted log for one without the meta group.
pub fn open_migrated(
    placement: &Placement,
    mut open: impl FnMut() -> edkv_log::Result<(Log, Recovered)>,
) -> Result<(Log, Recovered), RecoveryError> {
    let (log, recovered) = open()?;
    let old_number = placement.slots.shard_count();
    // Damage can leave a child with no contents to tell it by. It must not take the place of the real meta group.
    let has = |number| recovered.groups().any(|group| group == number);
    if !has(old_number) || has(META_GROUP) {
        return Ok((log, recovered));
    }
    let (node, boot) = (Default::default(), Boot { disk_incarnation: 0, loss: None, seed: 0 });
    let start = Start { shard: old_number, node, config: Default::default(), boot, hash_seed: None };
    let stored = Shard::recover(start, Some(&recovered), || Now { time: Time::ZERO, unix_ms: 0 })?;
    if stored_group(&stored, placement) != META_GROUP {
        return Ok((log, recovered));
    }
    log.renumber(recovered, old_number, META_GROUP)?;
    Ok(open()?)
}
