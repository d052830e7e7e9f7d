//! Sizes and speeds, for the seeds that simulate bandwidth.
//!
//! Real sizes would make those seeds slow to run. So most seeds divide every size and every bandwidth by one *scale*.
//! Values, windows, buffers, links and disks keep their proportions, so every transfer takes the same simulated time.

use std::time::Duration;

use fastrand::Rng;

use crate::rng::RngExt;

const NANOS_PER_SECOND: u64 = 1_000_000_000;

/// The hardware of a healthy machine.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Hardware {
    /// How many real bytes each simulated byte stands for.
    pub(crate) scale: u64,
    /// The size of the largest value that clients put.
    pub(crate) largest_value: u32,
    pub(crate) link: Bandwidth,
    pub(crate) disk: Rate,
}

/// The two limits of a link.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bandwidth {
    pub(crate) bytes: Rate,
    pub(crate) packets: Rate,
}

/// An amount per second.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rate(u64);

impl Hardware {
    /// Draws hardware whose links and disks carry the default window of 16 MiB a few times in each lease. One seed in
    /// 200 has real sizes.
    pub(crate) fn draw(rng: &mut Rng, lease: Duration) -> Self {
        let scale = if rng.u32(..200) == 0 { 1 } else { rng.pick(&[256, 512, 1024]) };
        let window = (16 << 20) / scale;
        Self {
            scale,
            largest_value: (window / rng.pick(&[8, 8, 16, 64])) as u32,
            link: Bandwidth {
                bytes: Rate::of(window, rng.scaled(lease / 4, 3)),
                packets: Rate::of(rng.pick(&[2_000, 20_000]), lease),
            },
            disk: Rate::of(window, rng.scaled(lease / 4, 3)),
        }
    }

    /// The simulated size of `real_bytes`.
    pub(crate) fn scaled(self, real_bytes: u64) -> u64 {
        real_bytes.div_ceil(self.scale)
    }

    /// Draws a value's size, roughly log-uniform between a few bytes and the largest value.
    pub(crate) fn draw_value_size(self, rng: &mut Rng) -> u32 {
        let most = self.largest_value >> rng.u32(..self.largest_value.ilog2());
        rng.u32(most / 2..=most)
    }
}

impl Rate {
    pub(crate) fn of(amount: u64, span: Duration) -> Self {
        Self((amount * NANOS_PER_SECOND / span.as_nanos() as u64).max(1))
    }

    pub(crate) fn time_for(self, amount: u64) -> Duration {
        Duration::from_nanos(amount * NANOS_PER_SECOND / self.0)
    }

    /// The amount in `span`, and at least 1.
    pub(crate) fn amount_in(self, span: Duration) -> u64 {
        (self.0 * span.as_nanos() as u64 / NANOS_PER_SECOND).max(1)
    }
}
