//! Decides which client thread moves connections to which. The active threads are kept equally loaded, because the
//! busiest thread sets the tail latency. A connection that keeps to one [lane](crate::threads::Lanes) goes to that lane's
//! thread, and is the last to leave it.

use std::time::Duration;

use ed_raft::Time;
use edkv_core::flow::Scaler;
use edkv_core::flow::tuning::TARGET_UTILIZATION;

use super::affinity::Affinity;

/// A connection that has just ended a long rest will soon need more than it has shown.
const LEAST_SHARE: f32 = 0.001;

/// A thread sheds the connections of its own lane only once it has had this surplus for so long. Lanes are about even, so
/// anything less is a burst, or a core that was taken away for a moment.
const LASTING_SURPLUS: (f32, Duration) = (0.05, Duration::from_millis(200));

/// One thread's part in the balancing.
pub(super) struct Balancer {
    me: usize,
    plan: Plan,
    /// Lanes count only while each thread in use has one. A thread that has just joined needs its share at once.
    lanes: usize,
    /// When the thread last had less than a [`LASTING_SURPLUS`].
    even_at: Time,
}

impl Balancer {
    pub(super) fn new(me: usize) -> Self {
        Self { me, plan: Plan::Keep, lanes: 0, even_at: Time::ZERO }
    }

    /// Plans the next period, on a node that has so many `lanes`.
    pub(super) fn review(&mut self, scaler: &Scaler, lanes: usize, now: Time) {
        self.plan = Plan::new(scaler, self.me, now);
        self.lanes = if lanes == scaler.in_use() { lanes } else { 0 };
        if self.lanes == 0 || !matches!(self.plan, Plan::Shed { surplus, .. } if surplus >= LASTING_SURPLUS.0) {
            self.even_at = now;
        }
    }

    /// The thread to move a connection to, if any. The connection uses `share` of one thread.
    pub(super) fn place(&mut self, share: f32, affinity: &mut Affinity, now: Time) -> Option<usize> {
        match affinity.lane(now).filter(|&lane| lane < self.lanes) {
            None => self.plan.place(share),
            Some(lane) if lane != self.me => Some(lane),
            Some(_) if now - self.even_at < LASTING_SURPLUS.1 => None,
            Some(_) => self.plan.place(share).inspect(|_| affinity.exile(now)),
        }
    }
}

/// What one thread does with its connections until its next load report.
#[derive(Clone, Debug, PartialEq)]
enum Plan {
    Keep,
    /// Move connections worth about `surplus` (a fraction of one thread) to thread `to`.
    Shed {
        to: usize,
        surplus: f32,
    },
    /// This thread is no longer needed. Move all its connections to the others, which have these `loads`.
    Leave {
        loads: Vec<f32>,
    },
}

impl Plan {
    /// Thread `me`'s plan for the next period.
    fn new(scaler: &Scaler, me: usize, now: Time) -> Self {
        let (threads, loads) = (scaler.in_use(), scaler.utilizations(now).collect::<Vec<_>>());
        let idlest = idlest_of(&loads[..threads]);
        // A busier thread tolerates less imbalance, because utilization stops rising once a thread is saturated.
        let tolerated = (1.0 - loads[me]).min(1.0 - TARGET_UTILIZATION) / 2.0;
        if me >= threads {
            Self::Leave { loads: loads[..threads].to_vec() }
        } else if loads[me] - loads[idlest] > tolerated {
            let mean = loads[..threads].iter().sum::<f32>() / threads as f32;
            // Several threads may shed at once, so only the busiest goes below the mean. A heavy connection needs that.
            let is_busiest = loads[..threads].iter().all(|&load| load <= loads[me]);
            let goal = if is_busiest { mean.min(loads[me].midpoint(loads[idlest])) } else { mean };
            Self::Shed { to: idlest, surplus: loads[me] - goal }
        } else {
            Self::Keep
        }
    }

    /// Like [`Balancer::place`], by load alone.
    fn place(&mut self, share: f32) -> Option<usize> {
        match self {
            // Moving a heavier connection would only reverse the imbalance, and the connection would move back.
            Self::Shed { to, surplus } if share < *surplus * 1.5 => {
                *surplus -= share;
                Some(*to)
            }
            Self::Leave { loads } => {
                let to = idlest_of(loads);
                loads[to] += share.max(LEAST_SHARE);
                Some(to)
            }
            Self::Shed { .. } | Self::Keep => None,
        }
    }
}

fn idlest_of(loads: &[f32]) -> usize {
    (0..loads.len()).min_by(|&a, &b| loads[a].total_cmp(&loads[b])).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use edkv_core::flow::tuning::SCALE_DOWN_AFTER;

    use super::*;

    const PERIOD: Duration = Scaler::REPORT_EVERY;

    /// Eight threads, and connections that each use a known share of a thread.
    struct Model {
        scaler: Scaler,
        now: Time,
        threads: [Vec<f32>; 8],
        moves: usize,
    }

    impl Model {
        fn new(connections: &[f32]) -> Self {
            let (now, mut threads) = (Time::ZERO, <[Vec<f32>; 8]>::default());
            threads[0] = connections.to_vec();
            Self { scaler: Scaler::new(threads.len()), now, threads, moves: 0 }
        }

        /// Runs for `span` with each connection `times` as busy as usual. Returns the loads of the threads in use.
        fn run(&mut self, span: Duration, times: f32) -> Vec<f32> {
            let demand = |connections: &Vec<f32>| connections.iter().sum::<f32>() * times;
            for _ in 0..span.div_duration_f32(PERIOD) as u32 {
                self.now = self.now + PERIOD;
                for me in 0..self.threads.len() {
                    let asked = demand(&self.threads[me]);
                    self.scaler.report(me, asked.min(0.88), self.now);
                    let mut plan = Plan::new(&self.scaler, me, self.now);
                    for connection in std::mem::take(&mut self.threads[me]) {
                        let to = plan.place(connection * times * (0.88 / asked).min(1.0));
                        self.moves += usize::from(to.is_some());
                        self.threads[to.unwrap_or(me)].push(connection);
                    }
                }
            }
            self.threads.iter().map(demand).filter(|&load| load > 0.0).collect()
        }
    }

    /// Threads whose connections each keep to a lane. They all begin on the first thread.
    struct Laned {
        scaler: Scaler,
        balancers: [Balancer; 3],
        /// Each with its lane and its thread.
        connections: Vec<(usize, Affinity, usize)>,
        now: Time,
    }

    impl Laned {
        fn new(lanes: &[usize]) -> Self {
            let connections = lanes.iter().map(|&lane| (lane, Affinity::default(), 0)).collect();
            Self { scaler: Scaler::new(3), balancers: [0, 1, 2].map(Balancer::new), connections, now: Time::ZERO }
        }

        /// Runs for `span`, with these `shares` for a connection of each lane. Returns the number of moves.
        fn run(&mut self, span: Duration, shares: [f32; 2]) -> usize {
            let mut moves = 0;
            for _ in 0..span.div_duration_f32(PERIOD) as u32 {
                self.now = self.now + PERIOD;
                for (me, balancer) in self.balancers.iter_mut().enumerate() {
                    let load = self.connections.iter().filter(|it| it.2 == me).map(|it| shares[it.0]).sum::<f32>();
                    self.scaler.report(me, load.min(1.0), self.now);
                    balancer.review(&self.scaler, shares.len(), self.now);
                    for (lane, affinity, thread) in self.connections.iter_mut().filter(|it| it.2 == me) {
                        (0..30).for_each(|_| affinity.note(*lane));
                        *thread = balancer.place(shares[*lane], affinity, self.now).unwrap_or(me);
                        moves += usize::from(*thread != me);
                    }
                }
            }
            moves
        }

        fn count_away(&self) -> usize {
            self.connections.iter().filter(|(lane, _, thread)| lane != thread).count()
        }
    }

    #[test]
    fn connections_go_to_their_lanes_and_stay_there_through_a_burst() {
        let mut model = Laned::new(&[0, 0, 1, 1].repeat(5));
        model.run(SCALE_DOWN_AFTER, [0.06; 2]);
        assert_eq!(model.count_away(), 0);
        assert_eq!(model.run(10 * PERIOD, [0.08, 0.05]) + model.run(SCALE_DOWN_AFTER, [0.06; 2]), 0);
    }

    #[test]
    fn a_lane_that_stays_too_heavy_sheds_connections_which_try_ever_less_often_to_return() {
        let mut model = Laned::new(&[0, 1].repeat(10));
        model.run(60 * SCALE_DOWN_AFTER, [0.09, 0.03]);
        assert!((2..=4).contains(&model.count_away()), "{}", model.count_away());
        let moves = model.run(30 * SCALE_DOWN_AFTER, [0.09, 0.03]);
        assert!(moves <= 20, "{moves}");
    }

    #[test]
    fn a_thread_that_joins_gets_its_share_before_it_has_a_lane() {
        let mut model = Laned::new(&[0, 1].repeat(10));
        model.run(SCALE_DOWN_AFTER, [0.06; 2]);
        model.run(15 * PERIOD, [0.1; 2]);
        assert!(model.connections.iter().filter(|it| it.2 == 2).count() >= 4);
    }

    #[test]
    fn a_load_that_one_thread_can_carry_stays_on_it() {
        assert_eq!(Model::new(&[0.006; 100]).run(SCALE_DOWN_AFTER, 1.0).len(), 1);
    }

    #[test]
    fn a_heavy_load_is_soon_spread_evenly_and_then_left_alone() {
        let mut model = Model::new(&[0.006; 300]);
        let loads = model.run(30 * PERIOD, 1.0);
        assert!(loads.len() == 3 && loads.iter().all(|&load| load < 0.75), "{loads:?}");
        let moves = model.moves;
        model.run(SCALE_DOWN_AFTER * 2, 1.0);
        assert_eq!(model.moves, moves);
    }

    #[test]
    fn one_of_two_full_threads_gives_a_heavy_connection_to_a_third() {
        let (mut scaler, now) = (Scaler::new(3), Time::ZERO + SCALE_DOWN_AFTER);
        [0.96, 0.95, 0.52].into_iter().enumerate().for_each(|(thread, load)| scaler.report(thread, load, now));
        assert_eq!([0, 1, 2].map(|me| Plan::new(&scaler, me, now).place(0.24)), [Some(2), None, None]);
    }

    #[test]
    fn a_thread_that_goes_out_of_use_gives_heavy_connections_to_those_with_room() {
        let (mut scaler, now) = (Scaler::new(4), Time::ZERO + SCALE_DOWN_AFTER);
        [0.4, 0.7, 0.5, 0.4].into_iter().enumerate().for_each(|(thread, load)| scaler.report(thread, load, now));
        let mut plan = Plan::new(&scaler, 3, now);
        assert_eq!([0.2, 0.2].map(|share| plan.place(share)), [Some(0), Some(2)]);
    }

    #[test]
    fn light_connections_leave_a_heavy_one_and_it_stays_put() {
        let mut model = Model::new(&[0.85, 0.02, 0.02, 0.02]);
        model.run(SCALE_DOWN_AFTER, 1.0);
        assert_eq!((model.threads[0].as_slice(), model.moves), ([0.85].as_slice(), 3));
    }

    #[test]
    fn a_thread_that_goes_out_of_use_passes_on_all_its_connections() {
        let mut model = Model::new(&[0.005; 100]);
        assert_eq!(model.run(SCALE_DOWN_AFTER, 2.0).len(), 2);
        assert_eq!(model.run(SCALE_DOWN_AFTER * 2, 1.0).len(), 1);
    }
}
