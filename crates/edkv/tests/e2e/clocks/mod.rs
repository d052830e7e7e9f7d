//! Clocks that are wrong, stop or go back.

pub(crate) mod lost_time;
mod vmclock;
mod wall_clocks;
