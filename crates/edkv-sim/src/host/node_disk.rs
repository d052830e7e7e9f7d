//! A node's data directory and its witness, each on a [`MemDisk`].

use std::sync::Arc;

use ed_raft::NodeId;
use edkv_log::{Log, MemDisk, Options, Owner, Recovered, Witness};
use fastrand::Rng;

use super::Disk;
use crate::dice::Dice;

#[derive(Default)]
pub(crate) struct NodeDisk {
    data: MemDisk,
    tmpfs: MemDisk,
}

impl NodeDisk {
    /// Recovers the directory, perhaps after some attempts that crash halfway.
    pub(crate) fn open(&self, id: NodeId, options: Options, rng: &mut Rng) -> (Log, Recovered) {
        let owner = Owner { cluster: "simulated".into(), node: id.0 };
        let open =
            |entropy| edkv_log::open(Arc::new(self.data.clone()), Witness::on(&self.tmpfs), &owner, options, entropy);
        while rng.percent(20) {
            let entropy = rng.u64(..);
            self.crash_during(rng, || open(entropy).map(drop));
        }
        open(rng.u64(..)).expect("a data directory can always be opened")
    }

    /// Ends the process at some step of `work`, or after it.
    pub(crate) fn crash_during(&self, rng: &mut Rng, work: impl FnOnce() -> edkv_log::Result<()>) {
        let most = rng.pick(&[0, 2, 8, 32]);
        self.data.fail_after(rng.u64(..=most));
        // An error is the crash.
        let _ = work();
        self.data.crash();
        self.tmpfs.crash();
    }
}

impl Disk for NodeDisk {
    fn copy(&self) -> Self {
        Self { data: self.data.copy(), tmpfs: MemDisk::new() }
    }

    fn swap_for(&mut self, other: Self) {
        self.data = other.data;
    }

    fn damage(&mut self, must_show: bool, rng: &mut Rng) {
        // A flipped bit may fall in garbage, or in the last frame, where it looks like a torn write.
        for _ in 0..rng.u32(1..=4) {
            self.data.flip_bit(rng.u64(..));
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
