//! The simulator's random distributions. All use integers only, so a seed gives the same run on every machine.

use std::time::Duration;

use fastrand::Rng;

pub(crate) trait RngExt {
    /// True with a probability of `chance` percent.
    fn percent(&mut self, chance: u32) -> bool;
    /// One of `options`.
    fn pick<T: Copy>(&mut self, options: &[T]) -> T;
    /// One of `options`, with a probability proportional to its weight. `None` if every weight is zero.
    fn weighted<T: Copy>(&mut self, options: &[(T, u32)]) -> Option<T>;
    /// A uniformly random duration up to `most`.
    fn up_to(&mut self, most: Duration) -> Duration;
    /// A roughly log-uniform duration: equally likely to be about `most`, a half of that, a quarter, and so on for
    /// `halvings` halvings.
    fn scaled(&mut self, most: Duration, halvings: u32) -> Duration;
}

impl RngExt for Rng {
    fn percent(&mut self, chance: u32) -> bool {
        chance > 0 && self.u32(..100) < chance
    }

    fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.u32(..options.len() as u32) as usize]
    }

    fn weighted<T: Copy>(&mut self, options: &[(T, u32)]) -> Option<T> {
        let total: u32 = options.iter().map(|&(_, weight)| weight).sum();
        let mut left = self.u32(..total.max(1));
        for &(option, weight) in options {
            if left < weight {
                return Some(option);
            }
            left -= weight;
        }
        None
    }

    fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_nanos(self.u64(..=most.as_nanos() as u64))
    }

    fn scaled(&mut self, most: Duration, halvings: u32) -> Duration {
        let most = most.as_nanos() as u64 >> self.u32(..=halvings);
        Duration::from_nanos(self.u64(most / 2..=most))
    }
}
