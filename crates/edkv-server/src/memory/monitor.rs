//! The thread that compares the budget with what the kernel says that the process holds.

use std::fs;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use super::Memory;

/// While memory is plentiful it is given back seldom, because what is needed again costs a fault for every page.
const RELEASE_EVERY: Duration = Duration::from_secs(10);
/// When it is not, this often, or as soon as the process has grown by a sixteenth of its overhead.
const RELEASE_WHEN_SHORT_EVERY: Duration = Duration::from_millis(100);
/// The thread looks again before the process, growing by so many bytes a second, could reach its bound.
const FASTEST_GROWTH: f64 = 4e9;
const SHORTEST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// Gives free memory back to the system, measures what cannot be given back, and drops the connections that no longer
/// fit because the keys have grown or `max_memory` has been lowered.
pub(crate) fn monitor_for_ever(memory: &Memory) {
    let (mut released_at, mut left, mut last_excess) = (Instant::now(), 0, 0);
    loop {
        memory.review_accounts();
        let (shares, began, resident) = (memory.shares(), Instant::now(), resident_bytes());
        let (is_short, waited) = (resident > shares.heap(), began - released_at);
        let is_wanted = waited >= RELEASE_WHEN_SHORT_EVERY || resident > left + shares.overhead / 16;
        if (is_short && is_wanted) || waited >= RELEASE_EVERY {
            (memory.allocator.release)();
            (released_at, left) = (began, resident_bytes());
            let unused = if left > shares.heap() { left.saturating_sub(memory.heap_bytes()) } else { 0 };
            // Of two readings the lower counts, since memory may have been freed just after the release.
            let excess = unused.saturating_sub(shares.overhead);
            memory.fragmented.store(excess.min(std::mem::replace(&mut last_excess, excess)), Relaxed);
        } else if !is_short {
            memory.fragmented.store(0, Relaxed);
        }

        let to_the_bound = Duration::from_secs_f64(shares.heap().saturating_sub(resident) as f64 / FASTEST_GROWTH);
        std::thread::sleep(to_the_bound.max(began.elapsed()).clamp(SHORTEST_PAUSE, LONGEST_PAUSE));
    }
}

/// The process's resident memory, or 0 without `/proc`.
pub(super) fn resident_bytes() -> u64 {
    kibibytes("/proc/self/status", "VmRSS:").unwrap_or(0)
}

/// Three quarters of the machine's memory, or of the tightest limit of a control group that holds this process.
pub(super) fn default_limit() -> u64 {
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = limit_files(&groups).filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok());
    limits.chain(kibibytes("/proc/meminfo", "MemTotal:")).min().unwrap_or(1 << 60) / 4 * 3
}

/// The files that may limit the memory of a process whose `/proc/self/cgroup` is `groups`, in either version.
fn limit_files(groups: &str) -> impl Iterator<Item = String> {
    let hierarchies = groups.lines().filter_map(|line| match line.split_once(':')?.1.split_once(':')? {
        ("", path) => Some(("", path, "memory.max")),
        ("memory", path) => Some(("/memory", path, "memory.limit_in_bytes")),
        _ => None,
    });
    hierarchies.flat_map(|(mount, path, file)| {
        Path::new(path).ancestors().map(move |group| format!("/sys/fs/cgroup{mount}{}", group.join(file).display()))
    })
}

/// The bytes in a line such as `VmRSS:  1024 kB`.
fn kibibytes(file: &str, label: &str) -> Option<u64> {
    let text = fs::read_to_string(file).ok()?;
    let figure = text.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?;
    Some(figure.parse::<u64>().ok()? << 10)
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_control_group_above_the_process_may_limit_it() {
        let files: Vec<_> = super::limit_files("4:cpu:/a\n3:memory:/\n0::/system.slice/edkv.service\n").collect();
        let expected = [
            "/sys/fs/cgroup/memory/memory.limit_in_bytes",
            "/sys/fs/cgroup/system.slice/edkv.service/memory.max",
            "/sys/fs/cgroup/system.slice/memory.max",
            "/sys/fs/cgroup/memory.max",
        ];
        assert_eq!(files, expected);
    }
}
