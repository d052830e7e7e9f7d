//! CPU pinning: keeping generators and servers on separate cores, and generators off the core that handles disk
//! interrupts.
//!
//! Linux may wake a thread on the core of the thread that wrote to its socket. A generator is seldom idle, so a server
//! woken on a generator's core waits out the generator's time slice, or delays the generator. Either would be measured
//! as latency.
//!
//! A disk with a single queue, as virtual machines often have, sends all its interrupts to one core. Under edkv's
//! flushes, that takes a fifth of the core. The scheduler does not account for that time, so a generator left on that
//! core falls behind.

use std::fs;

use anyhow::ensure;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// With fewer cores than this, giving one up would slow the generators more than the disk's interrupts do.
const PLENTY_OF_CORES: u32 = 8;

/// Reserved cores. Until this value is dropped, the creating thread, and every thread or process that it starts, avoids
/// those cores.
pub(crate) struct Reservation {
    pub(crate) cores: Vec<usize>,
    allowed_before: CpuSet,
}

impl Reservation {
    /// Reserves the last `count` of the cores that this thread may use, skipping the disk's core.
    pub(crate) fn new(count: u16) -> anyhow::Result<Self> {
        let count = usize::from(count);
        let allowed_before = sched_getaffinity(None)?;
        let mut others: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed_before.is_set(core)).collect();
        let disk_core = disk_core();
        others.sort_by_key(|&core| Some(core) != disk_core);
        ensure!(count < others.len(), "cannot reserve {count} cores and leave one over: there are {}", others.len());
        let cores = others.split_off(others.len() - count);
        confine_to(&others)?;
        Ok(Self { cores, allowed_before })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        // This fails only if all those cores have gone offline, in which case there is nothing to restore.
        let _ = sched_setaffinity(None, &self.allowed_before);
    }
}

/// Keeps this thread off the disk's core, if there is such a core and the machine has enough others.
pub(crate) fn avoid_the_disk() -> anyhow::Result<()> {
    let mut allowed = sched_getaffinity(None)?;
    if let Some(core) = disk_core().filter(|_| allowed.count() >= PLENTY_OF_CORES) {
        allowed.unset(core);
    }
    Ok(sched_setaffinity(None, &allowed)?)
}

fn disk_core() -> Option<usize> {
    core_with_most_disk_work(&fs::read_to_string("/proc/softirqs").ok()?)
}

/// The core that has completed more disk requests than all other cores together, according to `/proc/softirqs`.
fn core_with_most_disk_work(softirqs: &str) -> Option<usize> {
    let row = softirqs.lines().find_map(|line| line.trim_start().strip_prefix("BLOCK:"))?;
    let counts: Vec<u64> = row.split_whitespace().map_while(|count| count.parse().ok()).collect();
    let total: u64 = counts.iter().sum();
    counts.iter().position(|&count| count > total / 2)
}

/// Makes this thread run only on `cores`.
pub(crate) fn confine_to(cores: &[usize]) -> anyhow::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_core_that_does_most_of_the_disk_work_is_the_disks() {
        let with = |row| core_with_most_disk_work(&format!("  CPU0 CPU1 CPU2\n NET_RX: 9 0 0\n  BLOCK: {row}\n"));
        assert_eq!([with("0 3 900"), with("300 310 290"), with("0 0 0")], [Some(2), None, None]);
    }
}
