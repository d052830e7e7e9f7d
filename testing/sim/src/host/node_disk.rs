//! A node's data directory and its freshness marker, each on a [`MemDisk`].

use std::collections::BTreeSet;
use std::sync::Arc;

use ed_raft::{Config, NodeId};
use edkv_core::replica::{FirstReplica, create_replicas, preload};
use edkv_log::{Chunks, FreshnessMarker, Group, Log, MemDisk, Options, Owner, Preload, Preloaded, Recovered};
use fastrand::Rng;

use super::Disk;
use crate::rng::RngExt;

/// A file beside the freshness marker, with the marker's contents after the last flush of data. A disk that lacks only
/// later flushes has lost no more than a reboot may.
const DATA_MARKER: &str = "marker after data";

/// Small, so that most frames take several sectors.
const SECTOR_BYTES: u16 = 32;

#[derive(Default)]
pub(crate) struct NodeDisk {
    data: MemDisk,
    truth: Truth,
    tmpfs: MemDisk,
    /// The freshness markers that the disk has left on other hosts.
    elsewhere: Vec<MemDisk>,
    /// Whether a running process has the disk open.
    is_open: bool,
}

/// The simulator's ground truth about a data directory, against which each start's verdict is checked. Copied with the
/// directory.
#[derive(Clone, Default)]
struct Truth {
    /// The marker's contents each time that a process died or a copy was taken. The directory holds every flush that
    /// these record.
    reached: BTreeSet<Vec<u8>>,
    /// The value of `reached` when the directory was last damaged. A replaced machine may bring one of these markers
    /// back.
    doubtful: BTreeSet<Vec<u8>>,
    loss: Option<u64>,
    is_damaged: bool,
}

impl Truth {
    fn reach(&mut self, tmpfs: &MemDisk) {
        self.reached.extend(tmpfs.files().into_values());
    }

    fn lacks_what_was_seen_by(&self, tmpfs: &MemDisk) -> bool {
        tmpfs.files().values().any(|marker| !self.reached.contains(marker))
    }
}

/// Loads most checkpoints while they are verified, mostly with the last start's seed, and keeps some of the log.
struct Preloader<'a> {
    id: NodeId,
    config: &'a Config,
    entropy: u64,
}

impl Preload for Preloader<'_> {
    fn threads(&self) -> usize {
        1
    }

    fn may_keep(&self, bytes: u64) -> bool {
        (self.entropy >> 8 ^ bytes).is_multiple_of(3)
    }

    fn wants(&self, group: Group) -> bool {
        !(self.entropy ^ u64::from(group)).is_multiple_of(4)
    }

    fn load(&self, _: Group, chunks: &mut Chunks) -> Option<Preloaded> {
        let seed = if self.entropy.is_multiple_of(5) { self.entropy } else { self.id.0.into() };
        preload(seed, self.config, chunks, &|| true)
    }
}

impl NodeDisk {
    /// Recovers the directory, perhaps after some attempts that crash halfway.
    pub(crate) fn open(&mut self, id: NodeId, options: Options, config: &Config, rng: &mut Rng) -> (Log, Recovered) {
        let owner = Owner { cluster: "simulated".into(), node: id.0 };
        // The other disks tear a write at any byte.
        self.data.set_sector_bytes((id.0 % 2 == 1).then_some(SECTOR_BYTES));
        let (data, tmpfs) = (self.data.clone(), self.tmpfs.clone());
        let is_behind = !self.truth.reached.is_empty() && self.truth.lacks_what_was_seen_by(&tmpfs);
        let lacks_data = tmpfs.files().get(DATA_MARKER).is_some_and(|marker| !self.truth.reached.contains(marker));
        let is_doubtful = tmpfs.files().values().any(|marker| self.truth.doubtful.contains(marker));
        let open = |entropy: u64| {
            let (marker, preloader) = (FreshnessMarker::on(&tmpfs), Preloader { id, config, entropy });
            edkv_log::open_with(Arc::new(data.clone()), marker, &owner, options, entropy, Some(&preloader))
        };
        while rng.percent(20) {
            let entropy = rng.u64(..);
            self.crash_during(rng, || open(entropy).map(drop));
        }
        let mut opened = open(rng.u64(..));
        // A repair needs more space than the reserve holds, and at these small sizes any start may. An operator then
        // frees space.
        if opened.as_ref().is_err_and(edkv_log::Error::is_disk_full) {
            self.set_free_space(None);
            opened = open(rng.u64(..));
        }
        let (log, recovered) = opened.expect("a data directory can always be opened");
        let is_loss = recovered.loss != self.truth.loss;
        let is_excused = self.truth.is_damaged || if is_loss { is_doubtful } else { !lacks_data };
        assert!(is_excused || is_loss == is_behind, "n{id} misjudges its freshness marker: {}", recovered.finding);
        (self.truth.loss, self.truth.is_damaged, self.is_open) = (recovered.loss, false, true);
        (log, recovered)
    }

    /// The freshness marker's contents.
    pub(crate) fn marker(&self) -> Vec<Vec<u8>> {
        self.tmpfs.files().into_values().collect()
    }

    pub(crate) fn note_flush_of_data(&self) {
        self.tmpfs.put_file(DATA_MARKER, self.tmpfs.files().remove("marker").expect("a flush writes the marker"));
    }

    /// Writes the initial, empty replica of each group, given the group's voters.
    pub(crate) fn create(&mut self, id: NodeId, groups: impl Iterator<Item = (u32, Vec<NodeId>)>, rng: &mut Rng) {
        let (mut log, _) = self.open(id, Options::default(), &Config::default(), rng);
        let replicas =
            groups.map(|(shard, voters)| FirstReplica { shard, voters, chunks: Vec::new(), is_restored: false });
        create_replicas(&mut log, super::HISTORY, replicas).expect("no fault has been planned yet");
    }

    /// Crashes the process at a random step of `work`, or after `work`.
    pub(crate) fn crash_during(&mut self, rng: &mut Rng, work: impl FnOnce() -> edkv_log::Result<()>) {
        let most = rng.pick(&[0, 2, 8, 32]);
        self.data.fail_after(rng.u64(..=most));
        // An error here is the simulated crash.
        let _ = work();
        self.data.crash();
        self.tmpfs.crash();
        if std::mem::take(&mut self.is_open) {
            self.truth.reach(&self.tmpfs);
        }
    }
}

impl Disk for NodeDisk {
    fn copy(&self) -> Self {
        let mut truth = self.truth.clone();
        if self.is_open {
            truth.reach(&self.tmpfs);
        }
        Self { data: self.data.copy(), truth, ..Self::default() }
    }

    fn swap_for(&mut self, other: Self) {
        (self.data, self.truth) = (other.data, other.truth);
        // An old copy together with its own old marker would be a replaced machine returning, which is a separate
        // fault.
        self.elsewhere.retain(|tmpfs| self.truth.lacks_what_was_seen_by(tmpfs));
    }

    fn set_free_space(&mut self, bytes: Option<u64>) {
        self.data.set_capacity(bytes.map(|free| self.data.used() + free));
    }

    fn take_reserve(&mut self) {
        // The reserve may not exist yet.
        let _ = edkv_log::Disk::edit(&self.data, "reserve").and_then(|file| file.truncate(0));
    }

    fn relocate(&mut self, may_show_loss: bool, rng: &mut Rng) -> bool {
        let is_allowed = |tmpfs: &MemDisk| may_show_loss || !self.truth.lacks_what_was_seen_by(tmpfs);
        let visited = rng.u32(..=self.elsewhere.len() as u32) as usize;
        let host = match self.elsewhere.get(visited) {
            Some(tmpfs) if is_allowed(tmpfs) => self.elsewhere.remove(visited),
            _ => MemDisk::new(),
        };
        self.elsewhere.push(std::mem::replace(&mut self.tmpfs, host));
        self.truth.lacks_what_was_seen_by(&self.tmpfs)
    }

    fn damage(&mut self, must_show: bool, rng: &mut Rng) {
        // It is impossible to tell which earlier markers a damaged directory will still satisfy.
        self.elsewhere.clear();
        (self.truth.is_damaged, self.truth.doubtful) = (true, self.truth.reached.clone());
        let frames_if_intact = || {
            let report = edkv_log::inspect(&self.data).ok().filter(|report| report.damage.is_empty())?;
            report.segments.into_iter().rfind(|it| it.frames > 0).map(|it| (it.name, it.frames))
        };
        // A flipped bit may land in unused bytes. Only sectors tell one in the last frame from a torn write.
        let before = edkv_log::Disk::sector_bytes(&self.data).and_then(|_| frames_if_intact());
        for _ in 0..rng.u32(1..=4) {
            self.data.flip_bit(rng.u64(..));
        }
        if let Some(before) = before {
            assert!(frames_if_intact().is_none_or(|after| after >= before), "damage passes for a torn write");
        }
        if must_show {
            self.data.put_file("owner", b"noise".to_vec());
        }
    }

    fn lose_power(&mut self, rng: &mut Rng) {
        self.data.power_loss(rng.u64(..));
        self.tmpfs = MemDisk::new();
    }
}
