//! Gives each busy shard a *lane*: the one loop that should run its commands.
//!
//! A shard that several loops use moves between their caches, and they wait for its lock. That is a fifth of a pipelined
//! request's time. So a node whose loops are busy with pipelines divides its shards evenly among them, and shows the lanes in
//! `ED.SHARDS`. Our Rust client then opens a connection for each lane, and a connection that keeps to one lane moves to
//! its loop. Any loop can still run any command, so a wrong lane costs only time. See journal/3880-lanes.md.

use std::collections::BTreeMap;
use std::ops::Range;
#[cfg(feature = "test-hooks")]
use std::sync::atomic::AtomicBool;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use ed_raft::Time;
use edkv_core::GroupTable;
use parking_lot::Mutex;

/// How often lanes are reviewed. Clients ask about as often.
const PERIOD: Duration = Duration::from_millis(500);
/// Lanes begin once each loop runs the end of this range of commands a second, and last down to its start. A loop that
/// runs fewer spends its time on packets, which lanes would not make fewer.
const COMMANDS_OF_A_LOOP: Range<f32> = 80_000.0..120_000.0;
/// What is left of a shard's load after a period. One period has too few samples to compare two lanes by.
const KEPT: f32 = 0.85;
/// A shard changes lanes only while the busiest lane has so many times the mean load.
const UNEVEN: f32 = 1.05;
/// Beyond this, one shard is too hot for any lane, and connections are better spread by their own loads.
const TOO_UNEVEN: f32 = 1.2;
/// A shard with under this share of the load has no lane.
const LEAST_SHARE: f32 = 0.0005;

#[cfg(feature = "test-hooks")]
static ARE_FORCED: AtomicBool = AtomicBool::new(false);

/// Makes this process's node keep two loops for clients, and give them lanes however few commands they run.
#[cfg(feature = "test-hooks")]
pub fn force_lanes() {
    ARE_FORCED.store(true, Relaxed);
}

#[derive(Default)]
pub(crate) struct Lanes {
    /// One more than each shard's lane, or zero.
    shown: GroupTable<AtomicUsize>,
    /// Zero while there are no lanes.
    count: AtomicUsize,
    division: Mutex<Division>,
}

#[derive(Default)]
struct Division {
    shards: BTreeMap<u32, Share>,
    reviewed_at: Time,
    /// The commands since then.
    commands: f32,
    /// The loops that served clients then.
    loops: usize,
    /// How many lanes `shards` are divided into, whether or not those are shown.
    lanes: usize,
}

#[derive(Default)]
struct Share {
    load: f32,
    lane: Option<usize>,
}

impl Lanes {
    #[cfg(feature = "test-hooks")]
    pub(crate) fn are_forced() -> bool {
        ARE_FORCED.load(Relaxed)
    }

    pub(crate) fn of(&self, shard: u32) -> Option<usize> {
        self.shown.get(shard)?.load(Relaxed).checked_sub(1)
    }

    pub(crate) fn count(&self) -> usize {
        self.count.load(Relaxed)
    }

    /// Records that this node has served about so many more `commands` on `shard`.
    pub(crate) fn note_traffic(&self, shard: u32, commands: u32) {
        let mut division = self.division.lock();
        division.commands += commands as f32;
        division.shards.entry(shard).or_default().load += commands as f32;
    }

    /// Call this often, with the number of `loops` that serve clients.
    pub(crate) fn review(&self, loops: usize, now: Time) {
        let division = &mut *self.division.lock();
        if now - division.reviewed_at < PERIOD {
            return;
        }
        division.choose_count(loops, now);
        let is_even = division.lanes > 0 && division.even_out() <= TOO_UNEVEN;
        self.count.store(if is_even { division.lanes } else { 0 }, Relaxed);
        let (least, has_lanes) = (LEAST_SHARE * division.load(), division.lanes > 0);
        division.shards.retain(|&shard, share| {
            let is_kept = has_lanes && share.load > least;
            self.shown[shard].store(share.lane.filter(|_| is_even && is_kept).map_or(0, |lane| lane + 1), Relaxed);
            share.load *= KEPT;
            is_kept
        });
    }
}

impl Division {
    fn load(&self) -> f32 {
        self.shards.values().map(|share| share.load).sum()
    }

    /// A loop that is in use for only a moment changes nothing, since clients take longer than that to follow.
    fn choose_count(&mut self, loops: usize, now: Time) {
        let span = now - std::mem::replace(&mut self.reviewed_at, now);
        let rate = std::mem::take(&mut self.commands) / span.as_secs_f32();
        let lanes = if std::mem::replace(&mut self.loops, loops) == loops { loops } else { self.lanes };
        let least = if self.lanes > 0 { COMMANDS_OF_A_LOOP.start } else { COMMANDS_OF_A_LOOP.end };
        #[cfg(feature = "test-hooks")]
        let least = if Lanes::are_forced() { 0.0 } else { least };
        let lanes = if lanes > 1 && rate >= least * lanes as f32 { lanes } else { 0 };
        if std::mem::replace(&mut self.lanes, lanes) != lanes {
            self.shards.values_mut().for_each(|share| share.lane = None);
        }
    }

    /// Gives every shard a lane, and moves as few as it can. Returns the busiest lane's load, as a multiple of the mean.
    fn even_out(&mut self) -> f32 {
        let (mean, mut loads) = (self.load() / self.lanes as f32, vec![0.0; self.lanes]);
        let mut shares = Vec::from_iter(self.shards.values_mut());
        shares.sort_by(|a, b| b.lane.is_some().cmp(&a.lane.is_some()).then(b.load.total_cmp(&a.load)));
        for share in &mut shares {
            let lane = *share.lane.get_or_insert_with(|| extremes(&loads).0);
            loads[lane] += share.load;
        }
        for _ in 0..shares.len() {
            let (idlest, busiest) = extremes(&loads);
            let gap = loads[busiest] - loads[idlest];
            let left = |share: &Share| (gap - 2.0 * share.load).abs();
            let helpful = shares.iter_mut().filter(|share| share.lane == Some(busiest) && share.load < gap);
            let Some(share) = helpful.min_by(|a, b| left(a).total_cmp(&left(b))) else { break };
            if loads[busiest] <= UNEVEN * mean {
                break;
            }
            (share.lane, loads[busiest], loads[idlest]) =
                (Some(idlest), loads[busiest] - share.load, loads[idlest] + share.load);
        }
        loads[extremes(&loads).1] / mean
    }
}

/// The places of the least and the greatest of some `loads`.
fn extremes(loads: &[f32]) -> (usize, usize) {
    let (places, by_load) = (0..loads.len(), |&a: &usize, &b: &usize| loads[a].total_cmp(&loads[b]));
    (places.clone().min_by(by_load).unwrap_or(0), places.max_by(by_load).unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Node {
        lanes: Lanes,
        now: Time,
    }

    impl Node {
        /// Serves each shard's `rates`, in thousands a second, for some `periods`. Returns each lane's rate afterwards.
        fn run(&mut self, periods: usize, loops: usize, rates: &[u32]) -> Vec<u32> {
            for _ in 0..periods {
                (0..).zip(rates).filter(|it| *it.1 > 0).for_each(|(it, rate)| self.lanes.note_traffic(it, 500 * rate));
                self.now = self.now + PERIOD;
                self.lanes.review(loops, self.now);
            }
            let rate_of = |lane| (0..).zip(rates).filter(|it| self.lanes.of(it.0) == Some(lane)).map(|it| it.1).sum();
            (0..self.lanes.count()).map(rate_of).collect()
        }

        fn shown(&self) -> Vec<Option<usize>> {
            (0..40).map(|shard| self.lanes.of(shard)).collect()
        }
    }

    #[test]
    fn only_several_loops_that_are_busy_with_pipelines_have_lanes() {
        for (loops, rate, expected) in [(1, 30, vec![]), (2, 5, vec![]), (2, 30, vec![360; 2]), (3, 30, vec![240; 3])] {
            let mut node = Node::default();
            assert_eq!(node.run(2, loops, &[rate; 24]), expected);
            assert!(node.run(1, loops, &[]).is_empty() && node.shown() == [None; 40]);
        }
    }

    #[test]
    fn lanes_are_even_by_load_unless_one_shard_is_too_hot() {
        let mut rates = [20; 21];
        for (hot, expected) in [(240, vec![320; 2]), (1000, vec![])] {
            rates[7] = hot;
            let mut node = Node::default();
            assert_eq!(node.run(2, 2, &rates), expected);
            assert_eq!(node.shown().iter().flatten().count(), if expected.is_empty() { 0 } else { rates.len() });
        }
    }

    #[test]
    fn shards_keep_their_lanes_while_others_come_and_go_and_a_loop_is_added_for_a_moment() {
        let mut node = Node::default();
        node.run(2, 2, &[30; 20]);
        let before = node.shown();
        assert_eq!(node.run(1, 3, &[30; 20]), [300; 2]);
        assert_eq!(node.run(20, 2, &[30; 30]), [450; 2]);
        assert_eq!(node.run(60, 2, &[30; 20]), [300; 2]);
        assert_eq!(node.shown(), before);
    }

    #[test]
    fn lanes_follow_a_lasting_change_of_the_load_or_the_loops() {
        let (mut node, mut rates) = (Node::default(), [30; 24]);
        node.run(2, 2, &rates);
        (0..).zip(&mut rates).filter(|it| node.lanes.of(it.0) == Some(0)).for_each(|(_, rate)| *rate = 10);
        let lanes = node.run(30, 2, &rates);
        assert!(lanes.len() == 2 && lanes.iter().all(|rate| rate.abs_diff(240) <= 12), "{lanes:?}");
        assert_eq!(node.run(2, 4, &rates), [120; 4]);
        assert!(node.run(2, 1, &rates).is_empty());
    }
}
