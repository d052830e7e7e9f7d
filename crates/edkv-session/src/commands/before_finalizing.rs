//! The marks, scans and feeds that pass only until the upgrade from 0.1.0 is finalized. The next release deletes this file.

use edkv_core::replica::Shard;
use edkv_wire::{ErrorReply, Version};

use super::splits;
use crate::{Call, Caller, Node};

/// Whether programs may still name no slots in a scan or a feed. A node of 0.1.0 would reject the slots.
pub(super) fn may_omit_slots<N: Node>(call: &Call<N>) -> bool {
    call.node.cluster_version() < Version::FOURTH
}

/// Call when `ED.FEED`, through a key of `slot`, gives the stream of `era`.
pub(super) fn note_feed<N: Node>(call: &Call<N>, shard: &mut Shard, slot: u16, era: u64) {
    if may_omit_slots(call) {
        shard.located_eras().insert(slot, era);
    }
}

/// Refuses the first step of `ED.SCAN key 0 FEED` with no slots, if the shard has been split since the last `ED.FEED` through
/// that `slot`. The consumer would copy one half, and then follow the changes of both.
pub(super) fn check_scan_for_feed<N: Node>(call: &Call<N>, shard: &mut Shard, slot: u16) -> Result<(), ErrorReply> {
    let located = shard.located_eras().get(&slot).copied();
    if !may_omit_slots(call) || shard.splits().is_empty() || located == splits::present_era(shard) {
        return Ok(());
    }
    Err(ErrorReply::Other(
        "SPLIT the shard was split; begin again with ED.FEED and this key, for each of its parts".into(),
    ))
}

/// Whether a node of 0.1.0 has forwarded the running mark or sync, which is in no transaction. That node names ioredis and
/// node-redis, but not redis-rs, whose recipe sends bare marks. A later node names every library whose marks it forwards.
pub(super) fn may_be_of_redis_rs<N: Node>(call: &Call<N>) -> bool {
    !call.routing.library.is_known() && call.caller.is_peer() && call.node.cluster_version() < Version::FOURTH
}
