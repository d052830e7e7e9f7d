# A returning zone's catching up filled a link

2027-01-08

`a_zone_returns_with_no_needless_election_and_no_long_queue` passed at `0c2da498`, throttled 506 writes at `4607a120`, and passed again at `2ab73ff8`, where seed 6 still throttled 9,296.
So the test passed by the luck of its seed, as [155](155-overloads-that-passed-by-their-seed.md#what-is-left) had warned.

## The cause

A follower could always have one and a half tails in flight, whatever the limit for catching up said. A tail grows with the link's queue, so that share is a rate: one and a half times the shard's writes.
A zone that leads 35 of the 63 shards has no room for that rate in all of them. Its queue then grew past 100 ms, where live entries get a limit and writers wait.

## The fix

- **A returning follower yields.** For 50 leases it has only the limit for catching up, which keeps the queue near 30 ms. The old share comes back sooner if writers wait anyway,
  or if the backlog reaches seven eighths of the entries kept in memory.
- **Homes catch up first.** The limit for a shard's home grows by 4 KiB in a round trip, in place of 256 bytes. Each shard that goes home takes both its streams off the full link.

155 guessed that a fix would have to spread the lead after a failover. That would cost elections, and was not needed here.

## Options

`lopsided-return`, seed 0, where one zone leads 42 shards. The bounds are no throttled write, a queue under 100 ms, and 15 s to catch up. The options were switches in one build, and were not committed.

| Option | Throttled | Longest queue | Caught up | Snapshots |
|---|---|---|---|---|
| Before | 28,726 | 173 ms | 14.9 s | 0 |
| All but homes yield | 0 | 90 ms | 14.0 s | 8 |
| All yield, and a home's step is 2 KiB | 0 | 64 ms | 13.1 s | 5 |
| The same, until three quarters of the kept entries | 0 | 64 ms | Not in 15 s | 0 |
| 4 KiB, three quarters | 0 | 52 ms | 12.6 s, but seed 10 not in 15 s | 2 |
| **4 KiB, seven eighths** | 0 | 52 ms | 12.6 s | 2 |
| 8 KiB, three quarters | 0 | 60 ms | 12.4 s | 2 |

A larger step gains little, and lengthens the queue. With the chosen option no write is throttled in these runs:

| Scenario | Seeds | Longest queue | Caught up |
|---|---|---|---|
| `zone-return` | 0 to 12 | 40 to 47 ms | 10.0 to 12.2 s |
| `lopsided-return` | 0 to 15 | 49 to 61 ms | 11.1 to 13.4 s |

## What it costs

- Up to five of the 63 followers fall out of the kept entries while they yield, and get a snapshot. The two seeds of `zone-return` that we ran before the change needed none.
- Nothing was measured on real processes.
- In `zone-loss` the queue is one of packets, which fewer bytes do not shorten. Its bounds hold and more puts are carried, but syncs are slower, and some shards stay away from home.

| `zone-loss`, seeds 0 to 15: mean (worst) | Before | After |
|---|---|---|
| Puts carried | 92% (83%) | 95% (91%) |
| Throttled | 8,518 (11,071) | 1,697 (4,527) |
| Median sync | 31 ms (32) | 85 ms (109) |
| Shards served at home, 15 s after the return | 63 (63) | 47 (30) |

After 30 s, four of those seeds had 51 to 55 shards at home, and had seen no further handover. We did not trace why. Letting homes keep the old share cured only one seed of two. This is a new known issue. [1001](../1001-long-round-trips-kept-shards-away.md) traced and fixed it.

## What is left

A thread's shards share one limit for each peer. So with one node in each zone, a home's larger step helps all shards alike, and none goes first. `lopsided-node-return` throttles 3,000 to 4,000 writes, against 3,900 to 4,500 before.
We tried giving the other shards a quarter of the limit while a home catches up. One seed of two still throttled 1,335 writes. With a sixteenth, an ordinary split throttled too. That case stays a known issue.
