//! This node's copy of the record that `edkv import` leaves. The node adds one fact: that another client has written since.
//!
//! A shard's lead can move while an import runs. So the node [exchanges](crate::peer) its copy with the others before it takes
//! that other client's write, and before it takes an import's write with a new lead.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ed_raft::Time;
use edkv_cluster::Placement;
use edkv_core::bootstrap::{load_hint_despite_bad_sector, save_hint};
use edkv_log::Disk;
use edkv_wire::import::{FRESH_START, RESTARTED, USED};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::clock;

const FILE: &str = "imported";
/// How long writes wait for the record of their use to be exchanged and saved. A node that takes longer has lost its shards,
/// and must still redirect its clients. If it then crashes, it shows [`RESTARTED`].
const SAVED_WITHIN: Duration = Duration::from_secs(2);

/// A serial number and a stage. The greater of two records holds.
type Record = [u64; 2];
/// What a node with an [unrecorded write](State::has_unrecorded_write) answers to another node without a record.
const UNRECORDED_WRITE: Record = [0, USED];

#[derive(Default)]
pub(crate) struct Imported {
    state: Mutex<State>,
    /// Whether the next write of a client that is no import is news. Changed only under the lock of `state`.
    watches_writes: AtomicBool,
    /// Held during each write.
    saving: Mutex<()>,
    /// Notified when there is a record to save.
    pub(crate) offered: Notify,
    /// Notified when a write waits for an [`Exchange`].
    pub(crate) exchange_wanted: Notify,
}

#[derive(Clone, Copy, Default)]
struct State {
    latest: Record,
    saved: Record,
    /// The serial number that was on the disk at the start.
    loaded: Option<u64>,
    /// How many nodes the cluster had ever had when the latest serial number came.
    nodes_ever: usize,
    /// Whether another client has written while the node had no record, here or on another node without one.
    has_early_write: bool,
    /// When a write last made the record [`USED`].
    used_at: Option<Time>,
    /// Whether the other nodes have yet to hear of that write. The record is not saved until then, so a restart cannot skip that.
    is_untold: bool,
    /// How many leads this node has gained, and (below) how many it had gained when the other nodes were last asked.
    leads: u64,
    checked_leads: u64,
}

/// One round in which this node shows its record to every other, and reads theirs.
pub(crate) struct Exchange {
    pub(crate) record: Record,
    leads: u64,
}

impl State {
    /// Whether this node knows of a write that no record shows. It may have missed the beginning of a running import.
    fn has_unrecorded_write(&self) -> bool {
        self.has_early_write && self.latest[0] == 0
    }

    /// Returns whether `record` is the greatest so far.
    fn take(&mut self, record: Record) -> bool {
        let is_later = record > self.latest;
        if is_later {
            let is_fresh = record[0] - self.latest[0] >= FRESH_START;
            self.latest = [record[0], if is_fresh { record[1] } else { record[1] | (self.latest[1] & USED) }];
        }
        is_later
    }
}

impl Imported {
    pub(crate) fn load(&self, disk: &dyn Disk) -> io::Result<()> {
        let record: Option<Record> = load_hint_despite_bad_sector(disk, FILE)?;
        self.state.lock().loaded = record.map(|[serial, _]| serial);
        self.note_saved(record.unwrap_or_default());
        Ok(())
    }

    /// Has `record` saved soon, if it is the greatest. Returns the record that is on the disk, with any use since.
    pub(crate) fn offer(&self, record: Record, placement: &Placement) -> Record {
        let (mut state, nodes_ever) = (self.state.lock(), placement.nodes.len() + placement.removed.len());
        if record[0] > state.latest[0] {
            state.nodes_ever = nodes_ever;
        }
        if state.take(record) {
            self.offered.notify_one();
        }
        // The import is asking the other nodes itself.
        state.checked_leads = state.leads;
        let State { latest, saved: [serial, stage], loaded, .. } = *state;
        // A node that was added has no record, and so notes no write. It may have been removed since.
        let has_grown = serial > 0 && state.nodes_ever != nodes_ever;
        let stage = if loaded == Some(serial) || has_grown { stage | RESTARTED } else { stage };
        [serial, if latest[0] == serial { stage | (latest[1] & USED) } else { stage }]
    }

    /// Whether a write must [be noted](Self::note_use).
    #[inline]
    pub(crate) fn watches_writes(&self) -> bool {
        self.watches_writes.load(Relaxed)
    }

    pub(crate) fn is_used(&self) -> bool {
        let state = self.state.lock();
        state.latest[1] & USED != 0 || state.has_unrecorded_write()
    }

    /// A client that is no import wants to write. Returns whether it may yet, since no crash may erase the note and keep
    /// the write.
    #[cold]
    pub(crate) fn note_use(&self) -> bool {
        let (mut state, now) = (self.state.lock(), clock::boot_time());
        // Most clusters never import, so this write must wait for nothing.
        if state.latest[0] == 0 {
            state.has_early_write = true;
            self.watches_writes.store(false, Relaxed);
            return true;
        }
        if state.latest[1] & USED == 0 {
            state.latest[1] |= USED;
            (state.used_at, state.is_untold) = (Some(now), true);
            self.exchange_wanted.notify_one();
        }
        now >= *state.used_at.get_or_insert(now) + SAVED_WITHIN
    }

    /// Call this before the node serves a shard as its new leader.
    pub(crate) fn note_lead(&self) {
        self.state.lock().leads += 1;
    }

    /// An import wants to write. Returns whether this node has heard of any write that an earlier leader took.
    pub(crate) fn has_checked_leads(&self) -> bool {
        let State { leads, checked_leads, .. } = *self.state.lock();
        if checked_leads < leads {
            self.exchange_wanted.notify_one();
        }
        checked_leads == leads
    }

    /// `None` if no write needs one.
    pub(crate) fn begin_exchange(&self) -> Option<Exchange> {
        let State { latest, is_untold, leads, checked_leads, .. } = *self.state.lock();
        (is_untold || checked_leads < leads).then_some(Exchange { record: latest, leads })
    }

    /// Takes up any use that another node's `record` shows, unless that was before a fresh start. Returns this node's record.
    pub(crate) fn hear(&self, record: Record) -> Record {
        let mut state = self.state.lock();
        if record[0] == 0 {
            state.has_early_write |= record == UNRECORDED_WRITE;
            return if state.has_unrecorded_write() { UNRECORDED_WRITE } else { state.latest };
        }
        let is_used = record[1] & USED != 0 || state.has_unrecorded_write();
        if is_used && state.latest[0].saturating_sub(record[0]) < FRESH_START {
            state.take(record);
            state.latest[1] |= USED;
            self.offered.notify_one();
        }
        state.latest
    }

    /// Most nodes have answered.
    pub(crate) fn end_exchange(&self, exchange: Exchange) {
        let mut state = self.state.lock();
        state.checked_leads = state.checked_leads.max(exchange.leads);
        state.is_untold &= state.latest != exchange.record;
        self.offered.notify_one();
    }

    /// This blocks on the disk, if there is news.
    pub(crate) fn save(&self, disk: &dyn Disk, placement: &Placement) -> io::Result<()> {
        let _saving = self.saving.lock();
        let State { latest, saved, is_untold, .. } = *self.state.lock();
        if latest > saved && !is_untold {
            save_hint(disk, FILE, placement, &latest)?;
            self.note_saved(latest);
        }
        Ok(())
    }

    fn note_saved(&self, record: Record) {
        let mut state = self.state.lock();
        (state.saved, state.latest) = (record, state.latest.max(record));
        self.watches_writes.store((record[0] > 0 || !state.has_early_write) && record[1] & USED == 0, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_leader_without_a_record_hears_of_the_write_of_another_node_without_one() {
        let [writer, idle, leader] = [(); 3].map(|()| Imported::default());
        assert!(writer.note_use());
        leader.note_lead();
        let asked = leader.begin_exchange().unwrap().record;
        leader.hear(idle.hear(asked));
        assert!(!leader.is_used());
        leader.hear(writer.hear(asked));
        assert!(leader.is_used());

        // An import that begins later has seen that write itself.
        leader.state.lock().take([1, 0]);
        assert!(!leader.is_used());
    }
}
