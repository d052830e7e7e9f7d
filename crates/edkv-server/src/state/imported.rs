//! This node's copy of the record that `edkv import` leaves. The node adds one fact: that another client has written since.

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
/// How long writes wait for the record of their use to be saved. A node whose disk is that slow has lost its shards, and
/// must still redirect its clients. If it then crashes, it shows [`RESTARTED`].
const SAVED_WITHIN: Duration = Duration::from_secs(2);

/// A serial number and a stage. The greater of two records holds.
type Record = [u64; 2];

#[derive(Default)]
pub(crate) struct Imported {
    state: Mutex<State>,
    /// Whether the disk has a record that is not [`USED`]. Changed only under the lock of `state`.
    watches_writes: AtomicBool,
    /// Held during each write.
    saving: Mutex<()>,
    /// Notified when there is a record to save.
    pub(crate) offered: Notify,
}

#[derive(Clone, Copy, Default)]
struct State {
    latest: Record,
    saved: Record,
    /// The serial number that was on the disk at the start.
    loaded: Option<u64>,
    /// When a write last made the record [`USED`].
    used_at: Option<Time>,
}

impl Imported {
    pub(crate) fn load(&self, disk: &dyn Disk) -> io::Result<()> {
        let record: Option<Record> = load_hint_despite_bad_sector(disk, FILE)?;
        self.state.lock().loaded = record.map(|[serial, _]| serial);
        self.note_saved(record.unwrap_or_default());
        Ok(())
    }

    /// Has `record` saved soon, if it is the greatest. Returns the record that is on the disk, with any use since.
    pub(crate) fn offer(&self, record: Record) -> Record {
        let mut state = self.state.lock();
        if record > state.latest {
            let is_fresh = record[0] - state.latest[0] >= FRESH_START;
            state.latest = [record[0], if is_fresh { record[1] } else { record[1] | (state.latest[1] & USED) }];
            self.offered.notify_one();
        }
        let State { latest, saved: [serial, stage], loaded, .. } = *state;
        let stage = if loaded == Some(serial) { stage | RESTARTED } else { stage };
        [serial, if latest[0] == serial { stage | (latest[1] & USED) } else { stage }]
    }

    /// Whether a write must [be noted](Self::note_use).
    #[inline]
    pub(crate) fn watches_writes(&self) -> bool {
        self.watches_writes.load(Relaxed)
    }

    pub(crate) fn is_used(&self) -> bool {
        self.state.lock().latest[1] & USED != 0
    }

    /// A client that is no import wants to write. Returns whether it may yet, since no crash may erase the note and keep
    /// the write.
    #[cold]
    pub(crate) fn note_use(&self) -> bool {
        let (mut state, now) = (self.state.lock(), clock::boot_time());
        if state.latest[1] & USED == 0 {
            state.latest[1] |= USED;
            state.used_at = Some(now);
            self.offered.notify_one();
        }
        now >= *state.used_at.get_or_insert(now) + SAVED_WITHIN
    }

    /// This blocks on the disk, if there is news.
    pub(crate) fn save(&self, disk: &dyn Disk, placement: &Placement) -> io::Result<()> {
        let _saving = self.saving.lock();
        let State { latest, saved, .. } = *self.state.lock();
        if latest > saved {
            save_hint(disk, FILE, placement, &latest)?;
            self.note_saved(latest);
        }
        Ok(())
    }

    fn note_saved(&self, record: Record) {
        let mut state = self.state.lock();
        (state.saved, state.latest) = (record, state.latest.max(record));
        self.watches_writes.store(record[0] > 0 && record[1] & USED == 0, Relaxed);
    }
}
