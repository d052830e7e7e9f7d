//! The censuses that a node's sessions wait for.
//!
//! A family has one census under way at a time. Every sync that arrives meanwhile joins the next, so the members' work
//! does not grow with the number of syncs.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::task::Waker;
use std::time::Duration;

use ed_raft::Time;
use parking_lot::Mutex;

use super::Family;
use crate::rebalance::Host;

/// How long marks wait for a census, which is as long as one may take. Some member is down then, so marks make do with older
/// counts until a census has ended.
const MARKS_WAIT: Duration = crate::errand::TIMEOUT;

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
    /// Whether some member could not count its cuts, and so stands here with none.
    pub(super) is_partial: bool,
}

/// What a node's sessions share with its [taker](super::CensusTaker). No method takes a shard's lock.
#[derive(Default)]
pub struct Censuses(Mutex<State>);

#[derive(Default)]
struct State {
    /// Who waits for each family's next census. The taker takes each entry within [a timeout](crate::errand::TIMEOUT).
    next: BTreeMap<Family, Audience>,
    /// At most one entry for each of the cluster's first shards, and one for the cluster.
    for_marks: BTreeMap<Family, Recent>,
}

/// The queries that share one census. Dropping it wakes them.
#[derive(Default)]
pub(super) struct Audience {
    result: Arc<OnceLock<Census>>,
    /// By deadline.
    wakers: BTreeMap<Time, Vec<Waker>>,
}

/// The latest counts of a family that marks cover.
#[derive(Default)]
struct Recent {
    counts: Counts,
    /// The version of the table of leaders that has been looked at. Only a new leader brings a new cut.
    leaders_seen: u64,
    /// Whether a census has begun since the last news of a member's leader, and whether one has also ended.
    has_begun: bool,
    is_current: bool,
    /// When the latest census began, and when the one began that gave `counts`.
    begun_at: Time,
    counted_at: Time,
    /// When a mark first found the counts out of date.
    wanted_since: Option<Time>,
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

    /// Counts for a mark, from a census that began no earlier than `since`. They may be too low, but rarely are. After `None`,
    /// poll the taker, and ask again soon.
    pub fn recent(&self, host: &impl Host, family: Family, since: Time, now: Time) -> Option<Counts> {
        let mut state = self.0.lock();
        let recent = state.for_marks.entry(family).or_default();
        let news = host.leaders().since(&mut recent.leaders_seen);
        if !news.is_empty() {
            let members = family.first_members(&host.placement());
            if news.iter().any(|news| members.binary_search_by_key(&news.shard, |it| it.shard).is_ok()) {
                (recent.has_begun, recent.is_current) = (false, false);
            }
        }
        ((recent.is_current && recent.counted_at >= since)
            || now >= *recent.wanted_since.get_or_insert(now) + MARKS_WAIT)
            .then(|| recent.counts.clone())
    }

    /// Hands over the censuses that are wanted, but for the families that `is_busy`.
    pub(super) fn begin(&self, now: Time, is_busy: impl Fn(Family) -> bool) -> Vec<(Family, Audience)> {
        let State { next, for_marks } = &mut *self.0.lock();
        for (&family, _) in for_marks.iter().filter(|&(&family, it)| it.wanted_since.is_some() && !is_busy(family)) {
            next.entry(family).or_default();
        }
        let begun = Vec::from_iter(next.extract_if(.., |&family, _| !is_busy(family)));
        for (family, _) in &begun {
            for_marks.entry(*family).and_modify(|recent| (recent.has_begun, recent.begun_at) = (true, now));
        }
        begun
    }

    /// Lets marks use one member's count, although the census may never end.
    pub(super) fn note(&self, family: Family, shard: u32, cuts: u64) {
        self.0.lock().for_marks.entry(family).and_modify(|recent| recent.counts.set(shard, cuts));
    }

    pub(super) fn end(&self, family: Family, audience: Audience, census: Census) {
        if let (Some(recent), Census::Counted(counts)) = (self.0.lock().for_marks.get_mut(&family), &census) {
            (recent.counts, recent.is_current, recent.counted_at) = (counts.clone(), recent.has_begun, recent.begun_at);
            recent.wanted_since.take_if(|_| recent.is_current);
        }
        _ = audience.result.set(census);
    }

    /// Like [`Audience::wake_late`], for the censuses that have not begun.
    pub(super) fn wake_late(&self, now: Time) -> Time {
        self.0.lock().next.values_mut().map(|audience| audience.wake_late(now)).fold(Time::NEVER, Time::min)
    }
}

impl Audience {
    /// Wakes the queries whose deadline has come, and returns the next deadline.
    pub(super) fn wake_late(&mut self, now: Time) -> Time {
        self.wakers.extract_if(..=now, |_, _| true).for_each(drop);
        self.wakers.keys().next().copied().unwrap_or(Time::NEVER)
    }
}
