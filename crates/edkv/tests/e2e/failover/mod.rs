//! Leaders and followers that stop, stall or are cut off, and what that may cost.

mod catch_up;
mod corrupt_links;
mod dead_links;
mod handovers;
mod idle_shards;
mod lossy_links;
mod reboots;
mod restarts;
mod sick_leaders;
mod speculative_tails;
mod stalls;
mod stepping_aside;
mod watchdog;
mod window;
