//! Keeping the generators and the servers off each other's cores.
//!
//! Linux may wake a thread on the core of the one that wrote to it. A generator is seldom idle, so a server woken
//! there waits out the generator's time slice, or makes the generator wait. Both would be measured as latency.

use anyhow::ensure;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// While this lives, the thread that made it keeps off some cores, and so does every thread or process that it starts.
pub(crate) struct Reservation {
    pub(crate) cores: Vec<usize>,
    allowed_before: CpuSet,
}

impl Reservation {
    /// Reserves the last `count` of the cores that this thread may use.
    pub(crate) fn new(count: u16) -> anyhow::Result<Self> {
        let count = usize::from(count);
        let allowed_before = sched_getaffinity(None)?;
        let mut others: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed_before.is_set(core)).collect();
        ensure!(
            count < others.len(),
            "cannot pin {count} generators and leave a core over: there are {}",
            others.len()
        );
        let cores = others.split_off(others.len() - count);
        confine_to(&others)?;
        Ok(Self { cores, allowed_before })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        // It fails only if all those cores have gone offline, and then there is nothing to go back to.
        let _ = sched_setaffinity(None, &self.allowed_before);
    }
}

/// Makes this thread run only on `cores`.
pub(crate) fn confine_to(cores: &[usize]) -> anyhow::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}
