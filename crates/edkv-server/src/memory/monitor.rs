//! The memory thread. It releases free memory before the process reaches its ceiling, where a put would have to do
//! that.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use edkv_core::replica::Relocated;
use edkv_store::Relocation;

use super::Memory;
use super::defrag::Defrag;

/// How often free memory is trimmed while memory is plentiful. Reusing released memory costs a fault for each page.
const TRIM_EVERY: Duration = Duration::from_secs(5);
/// How often the thread checks whether memory is short.
const REVIEW_EVERY: Duration = Duration::from_millis(100);

/// Releases free memory, and evicts the connections that no longer fit because the keys have grown or `max_memory` was
/// lowered. Defragments the keys of each shard with `relocate`, while fragmentation takes from their share.
pub(crate) fn monitor_for_ever(
    memory: &Memory,
    shard_count: impl Fn() -> u32,
    relocate: impl Fn(u32, Relocation) -> Relocated,
) {
    let (mut released_at, mut defrag) = (Instant::now(), Defrag::new(relocate));
    (memory.allocator.bypass_cache)();
    loop {
        memory.next_write.decay();
        memory.review_accounts();
        memory.update_ceiling();
        let shares = memory.shares();
        let is_short = (memory.allocator.resident_bytes)() > shares.heap() || shares.fragmented > 0;
        if is_short || released_at.elapsed() >= TRIM_EVERY {
            (if is_short { memory.allocator.release } else { memory.allocator.trim })();
            released_at = Instant::now();
        }
        if !defrag.step(memory.fragmented_bytes(), shard_count()) {
            std::thread::sleep(REVIEW_EVERY);
        }
    }
}

/// The default of `max_memory`, where the process can get `available` bytes.
pub(super) fn default_limit(available: u64) -> u64 {
    available / 4 * 3
}

/// The machine's memory, or this process's tightest cgroup limit if that is lower.
pub(super) fn available_bytes() -> u64 {
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = limit_files(&groups).filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok());
    limits.chain(kibibytes("/proc/meminfo", "MemTotal:")).min().unwrap_or(1 << 60)
}

/// The cgroup v1 and v2 files that may limit a process whose `/proc/self/cgroup` is `groups`. Above `memory.high`
/// Linux throttles the process, which costs a node its leases.
fn limit_files(groups: &str) -> impl Iterator<Item = String> {
    let hierarchies = groups.lines().filter_map(|line| match line.split_once(':')?.1.split_once(':')? {
        ("", path) => Some(("", path, &["memory.max", "memory.high"][..])),
        ("memory", path) => Some(("/memory", path, &["memory.limit_in_bytes"][..])),
        _ => None,
    });
    hierarchies.flat_map(|(mount, path, files)| {
        let files = Path::new(path).ancestors().flat_map(move |group| files.iter().map(|file| group.join(file)));
        files.map(move |file| format!("/sys/fs/cgroup{mount}{}", file.display()))
    })
}

/// Reads a line such as `VmRSS: 1024 kB` from `file`, and returns the figure in bytes.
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
            "/sys/fs/cgroup/system.slice/edkv.service/memory.high",
            "/sys/fs/cgroup/system.slice/memory.max",
            "/sys/fs/cgroup/system.slice/memory.high",
            "/sys/fs/cgroup/memory.max",
            "/sys/fs/cgroup/memory.high",
        ];
        assert_eq!(files, expected);
    }
}
