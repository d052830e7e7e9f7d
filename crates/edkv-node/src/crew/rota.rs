//! Which client threads are on duty, and who should pass work to whom.
//!
//! Those on duty are always the first few. Their number follows the total load, and among them the load is kept level:
//! the tail of the latency is that of the busiest.

use std::time::{Duration, Instant};

use super::load::Load;

/// When the threads on duty have just been this busy, on average, one more joins them for a `TRIAL`.
const FULL: f32 = 0.85;
const TRIAL: Duration = Duration::from_millis(250);
/// It stays for as long as those before it would be busier than this without it, and then for a `LULL`. No longer,
/// because a thread that polls takes a whole core from whatever shares the machine.
const COMFORTABLE: f32 = 0.75;
const LULL: Duration = Duration::from_secs(1);
/// The third thread stays until the load of all is under this. A load that just fits on two would have it come and go,
/// and a surge that finds it gone builds a backlog before it is back. The later ones each matter less.
const ROOM_ON_TWO: f32 = 1.3;
/// A rush that has come twice tends to come again. If it is needed within this long of leaving, it stays as long.
const LONG_LULL: Duration = Duration::from_secs(10);
/// Two threads' loads may differ by this much, or by the room that the busier has left: a full one hides its backlog.
const UNEVEN: f32 = 0.2;

pub(super) struct Rota {
    loads: Vec<Load>,
    shifts: Vec<Shift>,
}

/// For how long one thread, and so every thread before it, is on duty.
#[derive(Clone, Copy, Default)]
struct Shift {
    on_trial_until: Option<Instant>,
    last_needed: Option<Instant>,
    is_recalled: bool,
}

impl Shift {
    fn is_on(&self, now: Instant) -> bool {
        let lull = if self.is_recalled { LONG_LULL } else { LULL };
        self.on_trial_until > Some(now) || self.last_needed.is_some_and(|needed| now < needed + lull)
    }

    fn need(&mut self, now: Instant) {
        match self.last_needed.replace(now).map(|needed| now - needed) {
            Some(unneeded) if unneeded < LULL => {}
            unneeded => self.is_recalled = unneeded.is_some_and(|unneeded| unneeded < LONG_LULL),
        }
    }
}

/// What one thread does with its connections, for one period.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Plan {
    Keep,
    /// Pass on connections that make up about `surplus` of its load.
    Shed {
        to: usize,
        surplus: f32,
    },
    /// Deal them all out to the first `threads`.
    Leave {
        threads: usize,
        dealt: usize,
    },
}

impl Rota {
    pub(super) fn new(threads: usize, now: Instant) -> Self {
        Self { loads: vec![Load::none(now); threads], shifts: vec![Shift::default(); threads] }
    }

    /// Takes in that thread `me`'s connections needed `share` of its last period. Returns its plan for the next.
    pub(super) fn report(&mut self, me: usize, share: f32, now: Instant) -> Plan {
        self.loads[me] = self.loads[me].followed_by(share, now);
        let loads: Vec<_> = self.loads.iter().map(|load| load.as_of(now)).collect();
        let (latest, usual) = loads.iter().fold((0.0, 0.0), |sum, load| (sum.0 + load.latest, sum.1 + load.usual));

        let last = self.shifts.len() - 1;
        let kept = if usual > ROOM_ON_TWO { self.last_on_duty(now).min(2) } else { 0 };
        self.shifts[last.min((usual / COMFORTABLE) as usize).max(kept)].need(now);
        self.shifts[last.min((latest / FULL) as usize)].on_trial_until = Some(now + TRIAL);
        let threads = 1 + self.last_on_duty(now);

        let idlest = (0..threads).min_by(|&a, &b| loads[a].latest.total_cmp(&loads[b].latest)).unwrap_or(0);
        if me >= threads {
            Plan::Leave { threads, dealt: 0 }
        } else if loads[me].latest - loads[idlest].latest > (FULL - loads[me].latest).clamp(0.0, UNEVEN) {
            Plan::Shed { to: idlest, surplus: loads[me].latest - latest / threads as f32 }
        } else {
            Plan::Keep
        }
    }

    fn last_on_duty(&self, now: Instant) -> usize {
        self.shifts.iter().rposition(|shift| shift.is_on(now)).unwrap_or(0)
    }
}

impl Plan {
    /// Where a connection should go, if anywhere, given the `share` of a thread that it takes.
    pub(super) fn place(&mut self, share: f32) -> Option<usize> {
        match self {
            // A heavier one would leave the two threads about as uneven as they are, and come straight back.
            Self::Shed { to, surplus } if share < *surplus * 1.5 => {
                *surplus -= share;
                Some(*to)
            }
            Self::Leave { threads, dealt } => {
                *dealt += 1;
                Some(*dealt % *threads)
            }
            Self::Shed { .. } | Self::Keep => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::load::PERIOD;
    use super::*;

    /// Eight threads, and connections that each take a known share of whichever thread they are on.
    struct Model {
        rota: Rota,
        now: Instant,
        threads: [Vec<f32>; 8],
        moves: usize,
    }

    impl Model {
        fn new(connections: &[f32]) -> Self {
            let (now, mut threads) = (Instant::now(), <[Vec<f32>; 8]>::default());
            threads[0] = connections.to_vec();
            Self { rota: Rota::new(threads.len(), now), now, threads, moves: 0 }
        }

        /// Runs for `span` with each connection `times` as busy as usual. Returns the loads of the threads in use.
        fn run(&mut self, span: Duration, times: f32) -> Vec<f32> {
            let demand = |connections: &Vec<f32>| connections.iter().sum::<f32>() * times;
            for _ in 0..span.div_duration_f32(PERIOD) as u32 {
                self.now += PERIOD;
                for me in 0..self.threads.len() {
                    let asked = demand(&self.threads[me]);
                    let mut plan = self.rota.report(me, asked.min(0.88), self.now);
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
        assert_eq!(Model::new(&[0.006; 100]).run(LULL, 1.0).len(), 1);
    }

    #[test]
    fn a_heavy_load_is_soon_spread_evenly_and_then_left_alone() {
        let mut model = Model::new(&[0.006; 300]);
        let loads = model.run(30 * PERIOD, 1.0);
        assert!(loads.len() == 3 && loads.iter().all(|&load| load < 0.75), "{loads:?}");
        let moves = model.moves;
        model.run(LULL * 2, 1.0);
        assert_eq!(model.moves, moves);
    }

    #[test]
    fn a_third_thread_stays_until_two_would_have_room_to_spare() {
        let mut model = Model::new(&[0.005; 320]);
        assert_eq!(model.run(LULL, 1.0).len(), 3);
        assert_eq!(model.run(LULL * 3, 0.9).len(), 3);
        assert_eq!(model.run(LULL * 3, 0.75).len(), 2);
    }

    #[test]
    fn light_connections_leave_a_heavy_one_and_it_stays_put() {
        let mut model = Model::new(&[0.85, 0.02, 0.02, 0.02]);
        model.run(LULL, 1.0);
        assert_eq!((model.threads[0].as_slice(), model.moves), ([0.85].as_slice(), 3));
    }

    #[test]
    fn a_thread_leaves_soon_after_one_rush_and_long_after_a_second() {
        let mut model = Model::new(&[0.005; 100]);
        assert_eq!(model.run(LULL, 2.0).len(), 2);
        assert_eq!(model.run(LULL * 2, 1.0).len(), 1);
        assert_eq!(model.run(LULL, 2.0).len(), 2);
        assert_eq!(model.run(LONG_LULL / 2, 1.0).len(), 2);
        assert_eq!(model.run(LONG_LULL, 1.0).len(), 1);
    }
}
