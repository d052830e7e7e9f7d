//! How `max_memory` is divided, and what follows when a share is used up. This is only arithmetic.

use edkv_core::replica::{Budget, Usage};

const MIB: u64 = 1 << 20;

/// The parts of `max_memory`, in bytes. All but the keys and the slack have a floor, which the largest request needs on its way to
/// the disks. So below 192 MiB they add up to more than `max_memory`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Shares {
    pub(super) keys: u64,
    /// For requests, replies, and all else that connections hold.
    pub(super) clients: u64,
    /// For the windows of all shards together.
    pub(super) log: u64,
    /// For the program, its threads, the allocator's gaps, and the copies of entries that go to peers and the disk.
    pub(super) overhead: u64,
    /// For nobody. Every other share is enforced a little late, and freed memory stays resident for a moment.
    slack: u64,
    /// By how much the overhead has passed its share. It comes out of the keys' share.
    pub(super) fragmented: u64,
}

impl Shares {
    #[inline]
    pub(super) fn of(max_memory: u64, fragmented: u64) -> Self {
        let sixteenths = |count: u64, floor: u64| (max_memory / 16 * count).max(floor);
        Self {
            keys: sixteenths(9, 0),
            clients: sixteenths(2, 24 * MIB),
            log: sixteenths(1, 4 * MIB),
            overhead: sixteenths(3, 32 * MIB),
            slack: sixteenths(1, 0),
            fragmented,
        }
    }

    /// The bound on the whole process.
    pub(super) fn process(self) -> u64 {
        self.heap() + self.overhead + self.slack
    }

    /// The most that the allocator should have handed out.
    #[inline]
    pub(super) fn heap(self) -> u64 {
        self.keys + self.clients + self.log
    }

    /// What connections may hold in all. They borrow half of what the keys leave unused.
    pub(super) fn for_clients(self, key_bytes: u64) -> u64 {
        self.clients + self.free_for_keys(key_bytes) / 2
    }

    #[inline]
    fn free_for_keys(self, key_bytes: u64) -> u64 {
        self.keys.saturating_sub(key_bytes + self.fragmented)
    }

    /// The limits on each of `replicas`, which use `total` between them, in a process whose heap is `heap_bytes`.
    #[inline]
    pub(super) fn budget(self, total: Usage, replicas: u64, heap_bytes: u64) -> Budget {
        // Keys beyond their share, as after `max_memory` is lowered, do not go away if writes wait.
        let excess = heap_bytes.saturating_sub(self.heap() + total.keys.saturating_sub(self.keys));
        let log = if excess > 0 { self.log / 4 } else { self.log };
        // The equal parts make half of a share, so that the shards that keep to theirs leave turns for the others.
        let part = |used: u64, share: u64| (used >= share).then(|| share / 2 / replicas.max(1));
        Budget {
            free_for_keys: self.free_for_keys(total.keys),
            window: part(total.window, log),
            // Twice the windows, so that a follower whose disk keeps up with one leader's drops nothing.
            unflushed: part(total.unflushed, 2 * log),
            retained: part(total.retained, log),
            // Smaller windows keep a busy heap near its bound. Only if they fail is a snapshot to blame, and then not
            // that of a small shard, which can keep no more than its own size alive.
            snapshot: (excess > self.overhead / 3).then_some(self.log),
            may_receive_snapshot: excess == 0 || total.incoming == 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shares_add_up_to_the_figures_in_the_documents() {
        let bounds = [32, 64, 128, 192, 4096].map(|mib| Shares::of(mib * MIB, 0).process() / MIB);
        assert_eq!(bounds, [80, 100, 144, 192, 4096]);
    }

    #[test]
    fn only_a_share_that_is_used_up_limits_a_replica() {
        let shares = Shares::of(256 * MIB, 0);
        let calm = shares.budget(Usage { keys: 60 * MIB, ..Usage::default() }, 64, 100 * MIB);
        assert_eq!(calm, Budget { free_for_keys: 84 * MIB, ..Budget::default() });
        let busy = shares.budget(Usage { window: 16 * MIB, ..Usage::default() }, 64, 100 * MIB);
        assert_eq!((busy.window, busy.retained), (Some(128 << 10), None));
    }

    #[test]
    fn memory_that_no_owner_counts_exceeds_the_budget_but_keys_alone_do_not() {
        let shares = Shares::of(256 * MIB, 0);
        assert!(shares.budget(Usage::default(), 1, 214 * MIB).snapshot.is_some());
        let busy = shares.budget(Usage { window: 4 * MIB, ..Usage::default() }, 1, 194 * MIB);
        assert!(busy.window.is_some() && busy.snapshot.is_none());
        let overfull = shares.budget(Usage { keys: 500 * MIB, ..Usage::default() }, 1, 510 * MIB);
        assert_eq!(overfull, Budget { free_for_keys: 0, ..Budget::default() });
    }
}
