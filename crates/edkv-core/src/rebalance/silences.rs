//! How long each node has been silent, whichever replicas have led meanwhile, and across restarts of this node. A new leader
//! counts that time towards `write_off_after`.
//!
//! A silence lasts while the node's heartbeat counter stays the same. So a node that spoke while this one was down starts again.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_cluster::Placement;
use edkv_log::Disk;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::detector;
use crate::bootstrap::{load_hint_despite_bad_sector, save_hint};

const FILE: &str = "silences";

/// The silence of every node.
#[derive(Default)]
pub struct Silences {
    /// The silences at the last review, and its time.
    reviewed: Mutex<(BTreeMap<u32, Silence>, Time)>,
    saved: Mutex<BTreeMap<u32, Silence>>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Silence {
    counter: u64,
    /// At most `write_off_after`, so that the file comes to rest.
    length: Duration,
}

impl Silences {
    /// Reads what an earlier process has saved.
    pub fn load(&self, disk: &dyn Disk) -> io::Result<()> {
        let saved: BTreeMap<u32, Silence> = load_hint_despite_bad_sector(disk, FILE)?.unwrap_or_default();
        self.reviewed.lock().0.clone_from(&saved);
        *self.saved.lock() = saved;
        Ok(())
    }

    /// Saves the silences that are longer than a gap between heartbeats, if they have changed.
    pub fn save(&self, disk: &dyn Disk, placement: &Placement) -> io::Result<()> {
        let (mut saved, mut silences) = (self.saved.lock(), self.reviewed.lock().0.clone());
        silences.retain(|_, it| it.length >= detector::interval(&placement.settings) * 2);
        if *saved != silences {
            save_hint(disk, FILE, placement, &silences)?;
            *saved = silences;
        }
        Ok(())
    }

    /// Adds the time for which this node has `listened` since the last call. `counter_of` gives a node's counter, if one is known.
    pub(super) fn review(
        &self,
        placement: &Placement,
        now: Time,
        listened: Duration,
        counter_of: impl Fn(u32) -> Option<u64>,
    ) {
        let (silences, reviewed_at) = &mut *self.reviewed.lock();
        let longest = placement.settings.write_off_after.unwrap_or_default();
        let advanced = |node| {
            let Silence { counter, length } = silences.get(&node).copied().unwrap_or_default();
            match counter_of(node) {
                Some(latest) if latest != counter => Silence { counter: latest, length: Duration::ZERO },
                _ => Silence { counter, length: length.saturating_add(listened).min(longest) },
            }
        };
        (*silences, *reviewed_at) = (placement.nodes.iter().map(|it| (it.number, advanced(it.number))).collect(), now);
    }

    /// Since when `node` has been silent, if it was at the last review.
    pub(super) fn since(&self, node: NodeId) -> Option<Time> {
        let (silences, reviewed_at) = &*self.reviewed.lock();
        let length = silences.get(&node.0).map(|it| it.length).filter(|it| !it.is_zero())?;
        Some(Time::ZERO + (*reviewed_at - Time::ZERO).saturating_sub(length))
    }
}
