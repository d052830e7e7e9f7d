//! When the leases of a node's leaders may end. From then on another node may take a write, which invalidates nothing here.
//!
//! A leader notices that at its next poll, but a session may run first, as after a pause. So a session whose client caches keys
//! has each leader that is [due](Leases::due) look at its lease, before it answers anything.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use parking_lot::Mutex;

/// For each shard that the node leads, a time on the node's clock until which its lease lasts at least.
#[derive(Default)]
pub struct Leases {
    ends: Mutex<BTreeSet<(Duration, u32)>>,
    /// In nanoseconds. No end is earlier.
    first: AtomicU64,
}

impl Leases {
    /// Replaces the end of the lease of `shard`. `None` stands for a replica that does not lead.
    pub fn replace(&self, shard: u32, old: Option<Duration>, new: Option<Duration>) {
        let mut ends = self.ends.lock();
        old.inspect(|&end| _ = ends.remove(&(end, shard)));
        ends.extend(new.map(|end| (end, shard)));
        self.first.store(ends.first().map_or(u64::MAX, |&(end, _)| nanos(end)), SeqCst);
    }

    /// The shards whose leases may have ended by `now`. Takes no lock if there are none.
    pub fn due(&self, now: Duration) -> Vec<u32> {
        if nanos(now) < self.first.load(SeqCst) {
            return Vec::new();
        }
        self.ends.lock().range(..=(now, u32::MAX)).map(|&(_, shard)| shard).collect()
    }
}

fn nanos(time: Duration) -> u64 {
    time.as_nanos().try_into().unwrap_or(u64::MAX)
}
