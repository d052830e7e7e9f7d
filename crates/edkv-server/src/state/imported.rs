//! This node's copy of the record that `edkv import` leaves when a migration is finished. Only the command reads its meaning.

use std::io;

use edkv_cluster::Placement;
use edkv_core::bootstrap::{load_hint_despite_bad_sector, save_hint};
use edkv_log::Disk;
use parking_lot::Mutex;
use tokio::sync::Notify;

const FILE: &str = "imported";

/// A serial number and a digest. The greater of two records holds.
type Record = [u64; 2];

#[derive(Default)]
pub(crate) struct Imported {
    latest: Mutex<Record>,
    saved: Mutex<Record>,
    /// Held during each write.
    saving: Mutex<()>,
    /// Notified when there is a record to save.
    pub(crate) offered: Notify,
}

impl Imported {
    pub(crate) fn load(&self, disk: &dyn Disk) -> io::Result<()> {
        *self.saved.lock() = load_hint_despite_bad_sector(disk, FILE)?.unwrap_or_default();
        Ok(())
    }

    /// Has `record` saved soon, if it is the greatest. Returns the record that is on the disk.
    pub(crate) fn offer(&self, record: Record) -> Record {
        let mut latest = self.latest.lock();
        if record > *latest {
            *latest = record;
            self.offered.notify_one();
        }
        *self.saved.lock()
    }

    /// This blocks on the disk, if there is news.
    pub(crate) fn save(&self, disk: &dyn Disk, placement: &Placement) -> io::Result<()> {
        let _saving = self.saving.lock();
        let latest = *self.latest.lock();
        if latest > *self.saved.lock() {
            save_hint(disk, FILE, placement, &latest)?;
            *self.saved.lock() = latest;
        }
        Ok(())
    }
}
