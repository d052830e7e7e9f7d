//! Where the wall clock stood against the boot clock. With this record, a restart neither hides a step forward nor
//! confirms one.

use std::io;

use edkv_core::bootstrap::{load_hint_despite_bad_sector, save_hint};
use edkv_core::replica::Now;
use edkv_log::Disk;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::LocalHost;
use crate::clock;

const FILE: &str = "clock";
/// Smaller changes are not saved, and are not taken for steps.
const NOTABLE_MS: u64 = 1000;

#[derive(Clone, Serialize, Deserialize)]
struct Record {
    boot: String,
    /// The wall clock less the boot clock.
    offset_ms: i64,
    unconfirmed_ms: u64,
}

impl Record {
    fn at(now: Now, boot: String, unconfirmed_ms: u64) -> Self {
        Self { boot, offset_ms: now.unix_ms.wrapping_sub(now.time.0 / 1_000_000) as i64, unconfirmed_ms }
    }

    /// What is unconfirmed at a `later` start. Across a reboot, a step looks like the time without power.
    fn unconfirmed_by(&self, later: &Self) -> u64 {
        let step = later.offset_ms.saturating_sub(self.offset_ms);
        let has_stepped = self.boot == later.boot && step.unsigned_abs() > NOTABLE_MS;
        self.unconfirmed_ms.saturating_add_signed(if has_stepped { step } else { 0 })
    }

    fn differs_from(&self, other: &Self) -> bool {
        let change = self.offset_ms.abs_diff(other.offset_ms).max(self.unconfirmed_ms.abs_diff(other.unconfirmed_ms));
        self.boot != other.boot || change > NOTABLE_MS
    }
}

#[derive(Default)]
pub(crate) struct ClockRecord {
    /// The id of this boot, and what the file holds. Held during each write.
    saved: Mutex<(String, Option<Record>)>,
}

impl ClockRecord {
    /// Call this before any replica starts.
    pub(crate) fn load(&self, host: LocalHost, disk: &dyn Disk) -> io::Result<()> {
        let (now, saved) = (clock::now(), load_hint_despite_bad_sector::<Record>(disk, FILE)?);
        let present = Record::at(now, edkv_log::boot_id()?, 0);
        host.replicas.leases.set_unconfirmed_step(now, saved.as_ref().map_or(0, |it| it.unconfirmed_by(&present)));
        *self.saved.lock() = (present.boot, saved);
        Ok(())
    }

    /// This blocks on the disk, if there is news.
    pub(crate) fn save(&self, host: LocalHost, disk: &dyn Disk) -> io::Result<()> {
        let (boot, saved) = &mut *self.saved.lock();
        let now = clock::now();
        let present = Record::at(now, boot.clone(), host.unconfirmed_step_ms(now));
        if saved.as_ref().is_none_or(|it| it.differs_from(&present)) {
            save_hint(disk, FILE, &host.cluster.placement(), &present)?;
            *saved = Some(present);
        }
        Ok(())
    }
}

impl LocalHost {
    /// How far the wall clock has stepped forward with no confirmation. Forgets a step that every replica has had confirmed.
    pub(crate) fn unconfirmed_step_ms(&self, now: Now) -> u64 {
        let (replicas, lease) = (self.replicas, self.cluster.placement().settings.timing.lease);
        let ms = replicas.leases.unconfirmed_step_ms(now, lease);
        if ms == 0 || replicas.is_loading() {
            return ms;
        }
        if replicas.each_group(|shard| shard.unconfirmed_step_ms(now)).max() != Some(0) {
            return ms;
        }
        replicas.leases.set_unconfirmed_step(now, 0);
        0
    }

    /// Takes an operator's word that the wall clock is right.
    pub(crate) fn confirm_clock(&self) {
        self.replicas.leases.set_unconfirmed_step(clock::now(), 0);
        self.replicas.each_group(|shard| shard.confirm_clock(clock::now())).for_each(drop);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reboot_keeps_a_doubt_and_adds_none() {
        let record = |boot: &str, offset_ms, unconfirmed_ms| Record { boot: boot.into(), offset_ms, unconfirmed_ms };
        let saved = record("first", 50_000, 20_000);
        assert_eq!(saved.unconfirmed_by(&record("first", 80_000, 0)), 50_000);
        assert_eq!(saved.unconfirmed_by(&record("first", 30_000, 0)), 0);
        assert_eq!(saved.unconfirmed_by(&record("second", 80_000, 0)), 20_000);
    }
}
