//! The loss of a zone beside a survivor that lags. From then on, every commit needs that survivor.

use std::time::Duration;

use fastrand::Rng;

use super::scenarios::{Change, Plan};
use super::{Outcome, run_plan};

/// When the first zone is lost, and (below) when the run ends, in milliseconds.
const LOST_AT: u64 = 4000;
const END: u64 = LOST_AT + 5000;

/// Two of three nodes lead the shards, under 90,000 puts a second. The first is lost. The third leads nothing, like a node that
/// has stepped aside, and has the faults that these fields give, in milliseconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Takeover {
    /// It is cut off for this long, until just before the loss.
    pub away: u64,
    /// Half of the time it is stalled, for up to this long at once.
    pub stalls: u64,
    /// It stalls once for this long, just before the elections.
    pub late: u64,
    /// What it sends takes this much longer to arrive.
    pub detour: u64,
    /// How many shards there are. The fewer, the sooner the log of one is too short for a follower that was away.
    pub shards: u32,
}

impl Takeover {
    /// Measures from the loss on. The lost node was the home of every second shard, and the second node of the others.
    pub fn run(self, seed: u64) -> Outcome {
        let (mut rng, mut changes) = (Rng::with_seed(seed), vec![(LOST_AT, 0, Change::Lose)]);
        let stall = |at, length| (at, 2, Change::Hiccup(Duration::from_millis(length)));
        if self.away > 0 {
            changes.extend([(LOST_AT - 60 - self.away, 2, Change::Isolate), (LOST_AT - 60, 2, Change::Return)]);
        }
        changes.push((1000, 2, Change::Detour(Duration::from_millis(self.detour))));
        changes.extend((self.late > 0).then(|| stall(LOST_AT + 130, self.late)));
        let mut at = 1000;
        while self.stalls > 0 && at < END {
            let length = rng.u64(1..=self.stalls);
            changes.push(stall(at, length));
            at += length + rng.u64(1..=self.stalls);
        }
        let plan = Plan::one_leader(90_000, (LOST_AT, END), changes);
        let (shards, keys) = (self.shards, 400_000 / self.shards);
        run_plan(Plan { home_zones: 2, shards, keys, value_bytes: 230, window_bytes: 1 << 20, ..plan }, seed)
    }
}
