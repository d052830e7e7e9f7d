//! The censuses that a node's sessions wait for, and the counts that they put into new receipts.
//!
//! A family has one census under way at a time. Every sync that arrives meanwhile joins the next, so the members' work
//! does not grow with the number of syncs.
//!
//! The counts outlast a restart, so that the first receipts after it need no answer from a relative. An old count is merely too
//! low. But the count of a shard that a refounding has forgotten would make a sum too high, so counts hold in one cluster only.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock};
use std::task::Waker;

use ed_raft::Time;
use edkv_cluster::{ClusterId, Placement};
use edkv_log::Disk;
use edkv_wire::Version;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Family;
use crate::bootstrap::{load_hint_despite_bad_sector, save_hint};

const FILE: &str = "cuts";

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
    /// The cluster in which they were counted.
    cluster: Option<ClusterId>,
    is_unsaved: bool,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    cluster: ClusterId,
    /// The founder of some kin, a member, and that member's number of cuts.
    cuts: Vec<(u32, u32, u64)>,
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
    pub fn recent(&self, cluster: ClusterId, family: Family) -> Counts {
        let state = self.0.lock();
        state.recent.get(&family).filter(|_| state.cluster == Some(cluster)).cloned().unwrap_or_default()
    }

    /// Takes the counts that the node has saved in the cluster of `placement`. Call this before any replica starts.
    pub fn load(&self, disk: &dyn Disk, placement: &Placement) -> io::Result<()> {
        let saved = load_hint_despite_bad_sector::<Saved>(disk, FILE)?.filter(|it| it.cluster == placement.cluster_id);
        self.enter(placement.cluster_id);
        for (founder, shard, cuts) in saved.into_iter().flat_map(|it| it.cuts) {
            self.note(Family::Kin(founder), shard, cuts);
        }
        Ok(())
    }

    /// Saves the counts, if they have changed. This blocks on the disk.
    pub fn save(&self, disk: &dyn Disk, placement: &Placement) -> io::Result<()> {
        let mut state = self.0.lock();
        let is_due = state.is_unsaved && placement.cluster_version >= Version::FOURTH;
        let Some(cluster) = state.cluster.filter(|_| is_due) else { return Ok(()) };
        let (recent, mut cuts) = (state.recent.clone(), Vec::new());
        state.is_unsaved = false;
        drop(state);
        for (family, counts) in recent {
            let Family::Kin(founder) = family else { continue };
            cuts.extend(counts.by_shard.iter().map(|(&shard, &cuts)| (founder, shard, cuts)));
        }
        save_hint(disk, FILE, placement, &Saved { cluster, cuts }).inspect_err(|_| self.0.lock().is_unsaved = true)
    }

    /// Drops the counts of any other cluster. Returns whether the node has left one.
    pub(super) fn enter(&self, cluster: ClusterId) -> bool {
        let mut state = self.0.lock();
        let has_left = state.cluster.replace(cluster).is_some_and(|former| former != cluster);
        if has_left {
            state.recent.clear();
        }
        has_left
    }

    /// Hands over the censuses that are wanted, but for the families that `is_busy`.
    pub(super) fn begin(&self, is_busy: impl Fn(Family) -> bool) -> Vec<(Family, Audience)> {
        self.0.lock().next.extract_if(.., |&family, _| !is_busy(family)).collect()
    }

    /// Lets new receipts use one member's count.
    pub(super) fn note(&self, family: Family, shard: u32, cuts: u64) {
        if matches!(family, Family::Kin(_)) {
            let State { recent, is_unsaved, .. } = &mut *self.0.lock();
            let counts = recent.entry(family).or_default();
            *is_unsaved |= counts.total_with(shard, cuts) != counts.total;
            counts.set(shard, cuts);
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

#[cfg(test)]
mod tests {
    use edkv_log::MemDisk;

    use super::*;

    #[test]
    fn counts_outlast_a_restart_and_not_a_refounding() -> io::Result<()> {
        let node = "[[node]]\nid = 'a0'\nzone = 'a'\nclient = 'a0:1'\npeer = 'a0:2'";
        let first = Placement::initial(&format!("name = 't'\nshards = 1\nreplicas = 1\n{node}").parse().unwrap());
        let first = Placement { cluster_version: Version::FOURTH, ..first };
        let (refounded, disk) = (first.refounded(ClusterId(70), 0), MemDisk::new());
        let total = |censuses: &Censuses, it: &Placement| censuses.recent(it.cluster_id, Family::Kin(0)).total;
        let start = |placement| {
            let censuses = Censuses::default();
            censuses.load(&disk, placement).map(|()| censuses)
        };
        let running = start(&first)?;
        running.note(Family::Kin(0), 2, u64::MAX - 3);
        running.save(&disk, &first)?;
        assert_eq!([total(&start(&first)?, &first), total(&start(&refounded)?, &refounded)], [u64::MAX - 3, 0]);

        assert_eq!(total(&running, &refounded), 0);
        assert!(running.enter(refounded.cluster_id));
        assert_eq!(total(&running, &refounded), 0);
        Ok(())
    }
}
