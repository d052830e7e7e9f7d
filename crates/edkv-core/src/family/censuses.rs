//! The censuses that a node's sessions wait for, and the counts that they put into new receipts.
//!
//! A family has one census under way at a time. Every sync that arrives meanwhile joins the next, so the members' work
//! does not grow with the number of syncs.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::task::Waker;

use ed_raft::Time;
use parking_lot::Mutex;

use super::Family;

/// The result of a census.
#[derive(Clone, Debug)]
pub enum Census {
    /// Every member has passed a barrier since the census began.
    Counted(Counts),
    /// Some member does not have the place from which it should count.
    Disowned,
}

/// Each member's number of cuts.
#[derive(Clone, Debug, Default)]
pub struct Counts {
    by_shard: Arc<BTreeMap<u32, u64>>,
    total: u64,
}

/// What a node's sessions share with its [taker](super::CensusTaker). No method takes a shard's lock.
#[derive(Default)]
pub struct Censuses(Mutex<State>);

#[derive(Default)]
struct State {
    /// Who waits for each family's next census. The taker takes each entry within [a timeout](crate::errand::TIMEOUT).
    next: BTreeMap<Family, Audience>,
    /// The counts for new receipts. At most one entry for each of the cluster's first shards.
    recent: BTreeMap<Family, Counts>,
}

/// The queries that share one census. Dropping it wakes them.
#[derive(Default)]
pub(super) struct Audience {
    result: Arc<OnceLock<Census>>,
    /// By deadline.
    wakers: BTreeMap<Time, Vec<Waker>>,
}

impl Counts {
    pub(super) fn set(&mut self, shard: u32, cuts: u64) {
        self.total = self.total_with(shard, cuts);
        Arc::make_mut(&mut self.by_shard).insert(shard, cuts);
    }

    /// The family's cuts, if `shard` has had so many.
    pub(super) fn total_with(&self, shard: u32, cuts: u64) -> u64 {
        self.total.wrapping_sub(self.by_shard.get(&shard).copied().unwrap_or(0)).wrapping_add(cuts)
    }
}

impl Censuses {
    /// Waits for a census that begins after this call. Drops `waker` once the result is set, at `deadline`, or if the
    /// census is given up. Poll the taker afterwards.
    pub fn join(&self, family: Family, deadline: Time, waker: Waker) -> Arc<OnceLock<Census>> {
        let mut state = self.0.lock();
        let audience = state.next.entry(family).or_default();
        audience.wakers.entry(deadline).or_default().push(waker);
        audience.result.clone()
    }

    /// The latest counts of some [kin](Family::Kin) of which the node has a replica. They are too low from a member's cut
    /// until that member's new leader has answered this node.
    pub fn recent(&self, family: Family) -> Counts {
        self.0.lock().recent.get(&family).cloned().unwrap_or_default()
    }

    /// Hands over the censuses that are wanted, but for the families that `is_busy`.
    pub(super) fn begin(&self, is_busy: impl Fn(Family) -> bool) -> Vec<(Family, Audience)> {
        self.0.lock().next.extract_if(.., |&family, _| !is_busy(family)).collect()
    }

    /// Lets new receipts use one member's count.
    pub(super) fn note(&self, family: Family, shard: u32, cuts: u64) {
        if matches!(family, Family::Kin(_)) {
            self.0.lock().recent.entry(family).or_default().set(shard, cuts);
        }
    }

    /// Like [`Audience::wake_late`], for the censuses that have not begun.
    pub(super) fn wake_late(&self, now: Time) -> Time {
        self.0.lock().next.values_mut().map(|audience| audience.wake_late(now)).fold(Time::NEVER, Time::min)
    }
}

impl Audience {
    /// Gives the queries their result, and wakes them.
    pub(super) fn end(self, census: Census) {
        _ = self.result.set(census);
    }

    /// Wakes the queries whose deadline has come, and returns the next deadline.
    pub(super) fn wake_late(&mut self, now: Time) -> Time {
        self.wakers.extract_if(..=now, |_, _| true).for_each(drop);
        self.wakers.keys().next().copied().unwrap_or(Time::NEVER)
    }
}
