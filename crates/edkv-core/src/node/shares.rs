//! The arithmetic that divides `max_memory` into shares, and turns their use into limits on each replica.

use crate::replica::{Budget, Usage};

const MIB: u64 = 1 << 20;
const MIN_CLIENTS: u64 = 24 * MIB;
const MIN_LOG: u64 = 4 * MIB;
const MIN_OVERHEAD: u64 = 32 * MIB;
/// A smaller process is mostly the program itself, and is within its bound whatever `max_memory` is.
const MIN_SHORT_RESIDENT: u64 = 52 * MIB;

/// The parts of `max_memory`, in bytes. Every share but `keys` has a minimum that fits the largest request, so below
/// 192 MiB the shares add up to more than `max_memory`.
#[derive(Clone, Copy, Debug)]
pub struct Shares {
    keys: u64,
    /// What durable keys may take beyond `keys`. The connections' share shrinks by as much of it as is in use.
    reserve: u64,
    /// The feeds count as keys, and leave at least half of that share to the keys themselves.
    feeds: u64,
    /// For a second copy of one replica's keys: a snapshot that arrives, or old versions that a checkpoint keeps alive.
    copy: u64,
    /// For requests, replies, and everything else that connections hold.
    pub clients: u64,
    /// For the windows of all shards together.
    log: u64,
    /// Half is for the program and fragmentation, and half for the copies of entries that go to peers and the disk.
    overhead: u64,
    /// What the last three shares have lent to a snapshot that does not fit in `copy`.
    lent: u64,
    /// Whether some replica is larger than `copy`.
    may_lend: bool,
    /// The largest replica's size in excess of `copy` and of what can be lent. It is taken from the keys' share.
    oversize: u64,
    /// The program and fragmentation in excess of their half of `overhead`. It is taken from the keys' share too.
    pub fragmented: u64,
}

/// What a node holds, apart from its connections.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    /// The sum over all replicas.
    pub usage: Usage,
    /// How many replicas there are.
    pub replicas: u64,
    /// The heap by the allocator's count, which includes memory that nothing was charged for, plus what the next write may take.
    pub heap: u64,
    /// Whether the heap holds garbage, which no replica counts any longer.
    pub is_freeing: bool,
}

impl Shares {
    /// The shares of `max_memory`.
    #[inline]
    pub fn of(max_memory: u64) -> Self {
        let sixteenths = |count: u64, floor: u64| (max_memory / 16 * count).max(floor);
        Self {
            keys: sixteenths(9, 0),
            reserve: 0,
            feeds: sixteenths(9, 0) / 2,
            copy: sixteenths(1, 8 * MIB),
            clients: sixteenths(2, MIN_CLIENTS),
            log: sixteenths(1, MIN_LOG),
            overhead: sixteenths(3, MIN_OVERHEAD),
            lent: 0,
            may_lend: false,
            oversize: 0,
            fragmented: 0,
        }
    }

    /// The same proportions, for a simulation whose sizes are all this many times smaller.
    pub fn scaled_down(self, by: u64) -> Self {
        let [keys, feeds, copy, clients, log, overhead] =
            [self.keys, self.feeds, self.copy, self.clients, self.log, self.overhead].map(|bytes| bytes / by);
        Self { keys, feeds, copy, clients, log, overhead, ..self }
    }

    /// Gives durable keys a reserve: a quarter of the connections' share, if that keeps its minimum.
    #[inline]
    pub fn with_reserve(self) -> Self {
        Self { reserve: (self.clients / 4).min(self.clients.saturating_sub(MIN_CLIENTS)), ..self }
    }

    /// Leaves room for a second copy of a replica of this size. The reserve may take only what that copy would leave.
    #[inline]
    pub fn with_largest_replica(self, bytes: u64) -> Self {
        let lending = self.lending();
        let room_for_copy = self.copy + lending.lent;
        let reserve = self.reserve.min(room_for_copy.saturating_sub(bytes) + lending.clients - MIN_CLIENTS);
        Self { oversize: bytes.saturating_sub(room_for_copy), may_lend: bytes > self.copy, reserve, ..self }
    }

    /// Limits the feeds to what the disk has room for.
    #[inline]
    pub fn with_disk_for_feeds(self, bytes: u64) -> Self {
        Self { feeds: self.feeds.min(bytes), ..self }
    }

    /// Snapshots are rare, so the room for a large one is borrowed while it arrives, and not kept free.
    #[inline]
    pub fn with_snapshots(self, Usage { keys, incoming, .. }: Usage) -> Self {
        if self.may_lend && incoming > 0 && keys + incoming > self.keys_and_copy() { self.lending() } else { self }
    }

    /// Reduces the shares that hold no keys to a third, or to their minimums.
    #[inline]
    fn lending(self) -> Self {
        let (clients, log) = ((self.clients / 3).max(MIN_CLIENTS), (self.log / 3).max(MIN_LOG));
        let overhead = (self.overhead / 3).max(MIN_OVERHEAD);
        let lent = self.clients + self.log + self.overhead - (clients + log + overhead);
        Self { clients, log, overhead, lent, ..self }
    }

    /// New keys can reuse fragmented memory, so fragmentation counts only if memory is still short after a release.
    #[inline]
    pub fn with_stranded(self, bytes: u64, resident: u64) -> Self {
        let is_short = resident > self.heap().max(MIN_SHORT_RESIDENT);
        let fragmented = if is_short { bytes.saturating_sub(self.overhead / 2) } else { 0 };
        Self { fragmented, ..self }
    }

    /// The bound on the whole process.
    pub fn process(self) -> u64 {
        self.heap() + self.overhead
    }

    /// The resident memory at which free memory is released. Above it is room for blocks that are allocated, and not yet touched.
    pub fn ceiling(self) -> u64 {
        self.heap() + self.overhead / 3
    }

    /// The most that the allocator should have handed out.
    #[inline]
    pub fn heap(self) -> u64 {
        self.keys_and_copy() + self.lent + self.clients + self.log
    }

    /// The limit on keys that the node cannot refuse, such as those of a snapshot or a restore.
    #[inline]
    pub fn keys_and_copy(self) -> u64 {
        self.keys + self.copy
    }

    /// The limit on keys for clients' writes.
    #[inline]
    pub fn for_keys(self) -> u64 {
        self.keys.saturating_sub(self.oversize + self.fragmented)
    }

    /// What durable keys may take beyond [`Self::for_keys`].
    pub fn reserve(self) -> u64 {
        self.reserve
    }

    #[inline]
    fn used_reserve(self, key_bytes: u64) -> u64 {
        key_bytes.saturating_sub(self.for_keys()).min(self.reserve)
    }

    /// The share of all connections together. They may borrow half of the keys' unused share.
    #[inline]
    fn for_clients(self, key_bytes: u64) -> u64 {
        let given_up = self.used_reserve(key_bytes).min(self.clients.saturating_sub(MIN_CLIENTS));
        self.clients - given_up + self.for_keys().saturating_sub(key_bytes) / 2
    }

    /// What connections may hold at the moment. Keys that are stored already cannot make way for fragmentation, so the
    /// connections give up to a quarter of their share for it. No replica's budget gains by that.
    #[inline]
    pub fn left_for_clients(self, key_bytes: u64) -> u64 {
        let unpaid = key_bytes.saturating_sub(self.for_keys()).min(self.fragmented).min(self.clients / 4);
        let limit = self.for_clients(key_bytes);
        limit - unpaid.min(limit.saturating_sub(MIN_CLIENTS))
    }

    /// The limits on each replica.
    #[inline(always)]
    pub fn budget(self, Totals { usage, replicas, heap, is_freeing }: Totals) -> Budget {
        // Ignore keys beyond their share, as after `max_memory` is lowered: blocking writes would not free them.
        let allowed =
            (self.heap() - self.for_clients(usage.keys)).saturating_sub(self.fragmented).max(usage.keys + self.log);
        let excess = heap.saturating_sub(allowed);
        let log = if excess > 0 { self.log / 4 } else { self.log };
        // The equal parts add up to half of the share, so that shards within their part leave room for the others.
        let part = |used: u64, share: u64| (used >= share).then(|| share / 2 / replicas.max(1));
        let garbage = if is_freeing { heap.saturating_sub(usage.keys) } else { 0 };
        // New keys would take the room of deleted ones that are still there, so even small writes must wait in the end.
        let awaits_freeing = is_freeing && heap > allowed.max(self.heap() - self.clients) + self.overhead / 3;
        let is_overdrawn = excess > self.overhead / 3;
        // Each replica drops its retained entries only at its own next turn. Other shards' large writes wait for that.
        let undropped = if is_overdrawn { usage.retained } else { 0 };
        Budget {
            free_for_keys: self.for_keys().saturating_sub(usage.keys),
            free_in_reserve: self.reserve - self.used_reserve(usage.keys),
            feed: self.feeds / replicas.max(1),
            crowded_feed: (usage.feed > self.feeds).then(|| self.feeds / replicas.max(1)),
            window: if awaits_freeing { Some(0) } else { part(usage.window + garbage.min(excess) + undropped, log) },
            // Twice the windows' share, so that a follower whose disk keeps up with one leader's never drops entries.
            unflushed: part(usage.unflushed, 2 * log),
            retained: part(usage.retained, log),
            // Smaller windows usually keep the heap near its limit. Snapshots are dropped only if that fails, and never
            // a small shard's, which can keep no more than the shard's size alive.
            snapshot: is_overdrawn.then_some(self.log),
            free_for_snapshots: (self.keys_and_copy() + self.used_reserve(usage.keys)).saturating_sub(usage.keys),
            incoming: usage.incoming + garbage,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[inline(always)]
    fn budget(shares: Shares, usage: Usage, heap_mib: u64) -> Budget {
        shares.budget(Totals { usage, replicas: 64, heap: heap_mib * MIB, is_freeing: false })
    }

    fn keys(mib: u64) -> Usage {
        Usage { keys: mib * MIB, ..Usage::default() }
    }

    #[test]
    fn the_shares_add_up_to_the_figures_in_the_documents() {
        let bounds = [32, 64, 128, 192, 4096].map(|mib| Shares::of(mib * MIB).process() / MIB);
        assert_eq!(bounds, [86, 104, 144, 192, 4096]);
    }

    #[test]
    fn only_a_share_that_is_used_up_limits_a_replica() {
        let shares = Shares::of(256 * MIB);
        let calm = budget(shares, keys(60), 100);
        let feed = 72 * MIB / 64;
        assert_eq!(calm, Budget { free_for_keys: 84 * MIB, free_for_snapshots: 100 * MIB, feed, ..Budget::default() });
        let busy = budget(shares, Usage { window: 16 * MIB, ..Usage::default() }, 100);
        assert_eq!((busy.window, busy.retained), (Some(128 << 10), None));
    }

    #[test]
    fn memory_that_no_owner_counts_exceeds_the_budget_but_keys_alone_do_not() {
        let shares = Shares::of(256 * MIB);
        assert!(budget(shares, keys(144), 194).snapshot.is_some());
        let busy = budget(shares, Usage { window: 4 * MIB, ..keys(144) }, 178);
        assert!(busy.window.is_some() && busy.snapshot.is_none());
        assert_eq!(
            budget(shares, keys(500), 510),
            Budget { free_for_keys: 0, free_for_snapshots: 0, feed: 72 * MIB / 64, ..Budget::default() }
        );
    }

    #[test]
    fn large_writes_wait_for_retained_entries_to_be_dropped_only_if_the_heap_is_overdrawn() {
        let window = |heap| budget(Shares::of(256 * MIB), Usage { retained: 20 * MIB, ..keys(144) }, heap).window;
        assert_eq!([190, 194].map(window), [None, Some(32 << 10)]);
    }

    #[test]
    fn keys_leave_room_for_a_second_copy_of_the_largest_replica() {
        let free =
            |mib| budget(Shares::of(256 * MIB).with_largest_replica(mib * MIB), keys(80), 90).free_for_keys / MIB;
        assert_eq!([50, 75, 115].map(free), [64, 39, 0]);
    }

    #[test]
    fn a_single_shard_can_fill_two_fifths_and_its_snapshot_borrows_from_the_other_shares() {
        let shares = Shares::of(512 * MIB).with_largest_replica(205 * MIB);
        assert!(budget(shares, keys(205), 210).free_for_keys > 0);
        let usage = Usage { incoming: 205 * MIB, ..keys(205) };
        let lending = shares.with_snapshots(usage);
        let others = lending.for_clients(usage.keys) + lending.log + lending.overhead;
        assert!(usage.keys + usage.incoming + others <= 512 * MIB && lending.process() == 512 * MIB);
        assert_eq!(budget(lending, usage, 420).snapshot, None);
    }

    #[test]
    fn the_reserve_comes_on_top_of_the_keys_share_and_leaves_snapshots_their_room() {
        let shares = Shares::of(256 * MIB).with_reserve();
        let free = |mib| {
            let Budget { free_for_keys, free_in_reserve, free_for_snapshots, .. } = budget(shares, keys(mib), mib + 10);
            [free_for_keys, free_in_reserve, free_for_snapshots].map(|bytes| bytes / MIB)
        };
        assert_eq!([140, 144, 149, 152, 155].map(free), [[4, 8, 20], [0, 8, 16], [0, 3, 16], [0, 0, 16], [0, 0, 13]]);
        assert_eq!(
            [128, 192, 224, 4096].map(|mib| Shares::of(mib * MIB).with_reserve().reserve() / MIB),
            [0, 0, 4, 128]
        );
    }

    #[test]
    fn a_full_reserve_and_a_snapshot_of_any_replica_fit_the_process_and_cost_other_keys_nothing() {
        for (limit, percent) in
            [200, 256, 512, 1024, 6144].into_iter().flat_map(|mib| (1..44).map(move |it| (mib * MIB, it)))
        {
            let largest = limit / 100 * percent;
            let shares = Shares::of(limit).with_reserve().with_largest_replica(largest);
            assert_eq!(shares.for_keys(), Shares::of(limit).with_largest_replica(largest).for_keys());
            let usage = Usage { keys: shares.for_keys() + shares.reserve(), incoming: largest, ..Usage::default() };
            let during = shares.with_snapshots(usage);
            let others = during.for_clients(usage.keys) + during.log + during.overhead;
            assert!(usage.keys + usage.incoming + others <= limit, "{limit} {percent}");
            assert!(during.for_clients(usage.keys) >= MIN_CLIENTS);
        }
    }

    #[test]
    fn connections_make_way_for_fragmentation_only_if_the_keys_cannot() {
        let left = |limit: u64, stranded: u64, keys: u64| {
            Shares::of(limit * MIB).with_stranded(stranded * MIB, limit * MIB).left_for_clients(keys * MIB) / MIB
        };
        assert_eq!([24, 28, 38].map(|stranded| left(256, stranded, 144)), [32, 28, 24]);
        assert_eq!([left(256, 38, 130), left(192, 38, 108), left(4096, 1000, 2304)], [32, 24, 384]);
    }

    #[test]
    fn large_writes_and_snapshots_wait_for_deleted_keys_to_be_freed() {
        let totals = Totals { usage: keys(60), replicas: 1, heap: 200 * MIB, is_freeing: true };
        let budget = Shares::of(256 * MIB).budget(totals);
        assert!(budget.window.is_some() && budget.incoming > budget.free_for_snapshots);
    }

    #[test]
    fn small_writes_wait_for_deleted_keys_only_once_new_keys_have_filled_the_heap() {
        let window = |new: u64| {
            let totals = Totals { usage: keys(new), replicas: 1, heap: (144 + new) * MIB, is_freeing: true };
            Shares::of(256 * MIB).budget(totals).window
        };
        assert_eq!([0, 40, 60].map(window), [Some(2 * MIB), Some(2 * MIB), Some(0)]);
    }

    #[test]
    fn the_program_itself_takes_nothing_from_the_keys_of_a_tiny_node() {
        let shares = Shares::of(8 * MIB);
        assert_eq!(shares.with_stranded(36 * MIB, 42 * MIB).for_keys(), shares.for_keys());
        assert_eq!(shares.with_stranded(47 * MIB, 53 * MIB).for_keys(), 0);
        assert!(MIN_SHORT_RESIDENT < Shares::of(0).process());
    }
}
