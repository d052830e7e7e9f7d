//! Over how many lanes a node spreads the shards that it leads.
//!
//! Every lane in use sends its own packets and is woken for its own answers, and each waking may take a core from a put.
//! So the node uses as few as will do, and the others sleep.

use std::time::Duration;

use ed_raft::Time;

/// The lanes' work is added up over this long. A lane that a rush has filled has help well within a window's age.
const PERIOD: Duration = Duration::from_millis(50);
/// How much of a core each lane in use may take, on average.
const COMFORTABLE: f64 = 0.7;
/// One lane goes out of use after so long without being needed. A shard that changes lanes may lose a round trip.
const CALM: Duration = Duration::from_secs(2);

pub(super) struct Spread {
    lanes: usize,
    most: usize,
    needed_at: Time,
    since: Time,
    worked: Duration,
}

impl Spread {
    /// How often a lane that has work should [report](Self::report) it.
    pub(super) const REPORT_EVERY: Duration = Duration::from_millis(5);

    pub(super) fn new(most: usize, now: Time) -> Self {
        Self { lanes: 1, most, needed_at: now, since: now, worked: Duration::ZERO }
    }

    /// Takes in the processor time that a lane has used since its last report.
    pub(super) fn report(&mut self, worked: Duration, now: Time) {
        self.worked += worked;
        if now - self.since >= PERIOD {
            let cores = self.worked.div_duration_f64(now - self.since);
            let needed = self.most.min(1 + (cores / COMFORTABLE) as usize);
            if needed >= self.lanes || now - self.needed_at >= CALM {
                (self.lanes, self.needed_at) = (needed.max(self.lanes - 1), now);
            }
            (self.since, self.worked) = (now, Duration::ZERO);
        }
    }

    pub(super) fn lanes(&self) -> usize {
        self.lanes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lanes in use after `span`, if the work would take so many `cores` and no lane can have more than one.
    fn after(spread: &mut Spread, span: Duration, cores: f64) -> usize {
        let (mut now, end) = (spread.since, spread.since + span);
        while now < end {
            now = now + Spread::REPORT_EVERY;
            spread.report(Spread::REPORT_EVERY.mul_f64(cores.min(spread.lanes as f64)), now);
        }
        spread.lanes
    }

    #[test]
    fn it_widens_at_once_as_far_as_it_may_and_narrows_slowly() {
        let mut spread = Spread::new(6, Time::ZERO);
        let steps = [(CALM, 0.5), (PERIOD * 2, 2.0), (PERIOD * 2, 9.0), (CALM / 2, 0.0), (CALM, 0.0), (CALM * 4, 0.0)];
        assert_eq!(steps.map(|(span, cores)| after(&mut spread, span, cores)), [1, 3, 6, 6, 5, 1]);
    }
}
