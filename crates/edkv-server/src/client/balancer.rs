//! Decides which client thread moves connections to which. The active threads are kept equally loaded, because the
//! busiest thread sets the tail latency.

use ed_raft::Time;
use edkv_core::flow::Scaler;
use edkv_core::flow::tuning::TARGET_UTILIZATION;

/// A connection that has just ended a long rest will soon need more than it has shown.
const LEAST_SHARE: f32 = 0.001;

/// What one thread does with its connections until its next load report.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Plan {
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
    pub(super) fn new(scaler: &Scaler, me: usize, now: Time) -> Self {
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

    /// The thread to move a connection to, if any. The connection uses `share` of one thread.
    pub(super) fn place(&mut self, share: f32) -> Option<usize> {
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
    use std::time::Duration;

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
