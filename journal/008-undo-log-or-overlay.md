# An undo log or an overlay

2027-01-04

A leader answers from state that is not committed yet. It must be able to drop that state, and to leave it out of a
snapshot. There are two ways:

- **Undo log.** Write into the one table at once, and keep what each write displaced until it commits.
- **Overlay.** Keep the table committed, put speculative writes in a small second table, and move them over on commit.

The undo log was built in full. The overlay (fd941d9, since removed) was built over the same table, but only for
puts and gets of strings, which flatters it. Both ran on one thread, below the command layer: 1.5 million puts and as
many checked gets, uneven keys, new values of 50 to 300 bytes, commits lagging, and a snapshot always outstanding.

These are the ranges of three alternating runs at a6618db. The machine was a busy, shared virtual one, on which a random
read of memory took 315 ns. *Lag* is the number of uncommitted puts over all shards.

| Shards, keys, lag | Design | Put, ns | Put + commit + get, ns | Snapshot | Step-down |
|---|---|---|---|---|---|
| 64, 400,000, 1,500 | undo log | 1016-1080 | 1814-1966 | 4-5 µs | 14-26 µs |
| | overlay | 425-480 | 1771-2055 | 1 µs | 1-2 µs |
| 64, 4,000,000, 15,000 | undo log | 1919-1941 | 3654-3690 | 14-16 µs | 0.3-0.4 ms |
| | overlay | 736-815 | 3415-4030 | 1 µs | 7-18 µs |
| 1, 6,250, 1,000 | undo log | 233-352 | 368-533 | 3-5 µs | 0.2-0.4 ms |
| | overlay | 118-241 | 294-611 | 1 µs | 5-12 µs |
| 1, 400,000, 50,000 (a full window) | undo log | 1060-1165 | 1859-2018 | 10-13 µs | 33-52 ms |
| | overlay | 513-591 | 2138-2458 | 1 µs | 0.7-1.5 ms |

We expected the undo log to win on CPU, since it hashes and searches once for a put and the overlay twice. It is a tie.
Both take the same cache misses in the big table, and those are nearly the whole cost. The overlay only moves them from
before the reply to after it, and one microsecond is nothing in a budget of a thousand.

**We kept the undo log, for simplicity.** With it, `SCAN`, `DBSIZE`, active expiry, the memory limit and hashes all read
one table and know nothing of speculation. With an overlay, each must merge two tables and their tombstones. A `MULTI`
that meets a limit half way must also be taken back, so the overlay would need a small undo log anyway. The overlay
was removed in 2da9391.

## What failed

The first undo log was one `VecDeque`, which a snapshot copied under the shard's lock: 3.1 to 3.8 ms with a full
window. It is now in runs of 128 that snapshots share (9312c03). At first even the newest run was shared, and in the
first setting above that lost to the overlay by 6 to 16% in one series of runs and not at all in another. The newest
run is now plain, so a short log needs no atomics.

## The price

Stepping down takes about a microsecond for each speculative write: up to 52 ms here with 50,000 of them. That shard
has stopped serving by then, but anything else on its thread waits. At Kestrel's load a window of 250 ms holds about 600
writes, so it takes a very hot shard to see this. If it matters, the undo log can be played back away from the lock,
as a snapshot's already is.
