//! Pacing heavy writers while a follower gains by it.
//!
//! Writers that wait only for a quorum fill all that the quorum can take. A follower that is no faster then never catches
//! up, and one that is a little slower falls ever further behind. So while writers wait and a voter is behind, they get
//! half of the quorum's rate, provided that the voter takes more than that.
//!
//! Pacing therefore ends by itself: either the voter catches up, or it does not gain and is left behind.

use std::collections::BTreeMap;
use std::time::Duration;

use ed_raft::{NodeId, Time};

/// The pacing of one replication thread. If only some of its shards were paced, the others would take the room.
#[derive(Debug, Default)]
pub(crate) struct Pacing {
    /// For each peer, by how many bytes it has lately outrun paced writers, and when that was counted.
    pub(crate) gains: BTreeMap<NodeId, (f32, Time)>,
    until: Time,
}

impl Pacing {
    /// Takes in that a shard has `sent` so many bytes to `peer`, while so many were `written` to its log. The peer's
    /// answers clock what is sent. Gains are remembered for about a `lease`.
    pub(crate) fn count(&mut self, now: Time, peer: NodeId, sent: u64, written: u64, lease: Duration) {
        let paced = if self.is_on(now) { written } else { written / 2 };
        let (gain, at) = self.gains.entry(peer).or_default();
        *gain = *gain / (1.0 + (now - *at).div_duration_f32(lease)) + sent as f32 - paced as f32;
        *at = now.max(*at);
    }

    /// Paces writers `until` then, if `peer` would gain by that.
    pub(crate) fn request(&mut self, peer: NodeId, until: Time) {
        if self.gains.get(&peer).is_some_and(|&(gain, _)| gain > 0.0) {
            self.until = self.until.max(until);
        }
    }

    pub(crate) fn is_on(&self, now: Time) -> bool {
        now < self.until
    }
}
