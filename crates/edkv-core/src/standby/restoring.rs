//! A standby of an archive. `edkv follow --until` reads a moment, and hands each shard's leader the keys as a staged snapshot.
//!
//! The shards take the moment one by one. So the placement names it, and only a shard that has that very moment is whole.

use edkv_cluster::Placement;
use edkv_store::relayed::{Header, Progress};
use edkv_wire::standby::Role;
use edkv_wire::status::ReplicaStatus;
use serde::{Deserialize, Serialize};

use super::{Answer, ShardState, intake};
use crate::rebalance::Host;

/// A replica's reply to [`load`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loading {
    /// This node does not serve the shard, or knows of no archive that it follows.
    Elsewhere,
    /// The leader has no room just now, and has taken nothing.
    Later,
    /// The entry is none that a replica could apply.
    Unreadable,
    /// The leader has taken the entry, if that came next.
    At {
        /// Where the shard will be once all that it has taken has committed.
        progress: Progress,
        /// Whether the position in `progress` has committed.
        is_committed: bool,
    },
}

/// Hands a relayed `entry` to this node's replica of `shard`. Without an entry, only asks how far the shard is.
pub fn load(host: &impl Host, shard: u32, entry: Option<&[u8]>) -> Loading {
    if Role::under(host.placement().settings.role) != Role::RESTORING {
        return Loading::Elsewhere;
    }
    let answer = Answer::Entries { entries: Vec::from_iter(entry.map(|it| it.to_vec().into())), is_current: false };
    let Some(answer) = intake::check(answer) else { return Loading::Unreadable };
    let now = host.now();
    let loading = host.with_shard(shard, |replica| {
        let Some(ask) = replica.ask_source(now) else {
            return if replica.is_serving(now) { Loading::Later } else { Loading::Elsewhere };
        };
        replica.take_from_source(now, &ask, now.time, Some(answer));
        let progress = entry.and_then(Header::of).and_then(|it| ask.progress.after(&it)).unwrap_or(ask.progress);
        let committed = replica.store().progress().and_then(Progress::position);
        Loading::At { progress, is_committed: committed == progress.position() }
    });
    loading.unwrap_or(Loading::Elsewhere)
}

/// Like [`ShardState::of`], for a command that takes the cluster of `placement` towards `goal`.
pub fn state_towards(goal: Role, placement: &Placement, status: &ReplicaStatus) -> Option<ShardState> {
    let state = ShardState::of(status)?;
    let Some((restore, copy)) = placement.settings.regions.restore.as_ref().zip(status.copy.as_ref()) else {
        return Some(state);
    };
    let due = restore.moment.as_ref().map(|moment| moment.position(status.shard));
    // The archive can supply the keys again.
    let may_have_keys = state.may_have_keys && goal != Role::RESTORING;
    Some(ShardState { is_whole_copy: Some(due.is_some() && copy.position == due), may_have_keys, ..state })
}
