# A large write found no room for its copies

2027-01-09

CI found it: in `the_largest_values_and_a_slow_follower`, the leader held 262 MiB of its 256. [An earlier fix](880-large-writes-passed-max-memory.md) had left too little slack.

## The cause

Backtraces of the live blocks at each run's peak showed this, beside 144 MiB of keys, 35 of clients' requests and 23 of program:

- 16 to 32 MiB of entries that follow snapshots for the slow follower. They go only once the heap is 16 MiB over its limit, and then only at each shard's next turn.
- Up to 28 MiB for one write of 4 MiB: its entry, the old value, and the copies for the disk, the peers and a checkpoint.

A write was let in by the memory in use before it, so both counted on the same 24 MiB.

## The fix

The budget counts the next write as if it had already come, at four times the size of the largest recent one. And while the heap is overdrawn, large writes wait until the retained entries have gone.

| Change | Runs | The leader's peak, MiB |
|---|---|---|
| None | 40 | 238 to 252 |
| Count the windows' copies and the clients' overdraft. No gain over its own baseline, so not kept | 16 | 236 to 244 |
| The wait, and half the limit on overdrafts. Not kept | 40 | 237 to 250 |
| The wait, and the reserve | 40 | **227 to 243** |

The runs were ten or eight at once, on a busy machine. None passed 256 MiB, so CI's own failure was not repeated, and that test does not fail every time without the fix.
With eight stalls of 1.2 s in each run, the peaks fell from 242-252 to 228-241.

## The cost

For a few seconds after a value of megabytes, a nearly full node gives up backups and slow followers' snapshots up to 16 MiB sooner. Small values reserve next to nothing.

Tests: `the_largest_values_and_a_slow_follower`, `large_writes_wait_for_retained_entries_to_be_dropped_only_if_the_heap_is_overdrawn`, `the_reserve_follows_the_largest_recent_write`.
