# Slow disks ran up the terms of a split

2027-01-09

**Found by** independent testing of [splits beside slow disks](1901-a-split-allowed-every-disk-one-lease.md).

**How it showed.** With flushes of 200 ms on every disk, a split paused its shard for 3 to 4 s, and took four terms. With a lease of 2 s and one disk whose flushes took 1.4 s, the pause was 5.7 s, and puts got `CLUSTERDOWN`.

**The causes.**

- A candidate asks for no vote until it has flushed its own. The other replicas gave it at most 100 ms, and then began a later term, which needed every flush again. A clean stop of five slow replicas did the same.
- The drain could take six leases, but nodes hold a request for only 4 or 5 s, whatever the lease.

**The fixes.** A replica that sees a new term, or grants a vote, waits for two of its own flushes before it campaigns. Fast flushes count as nothing.
A drain goes beyond one lease only up to 4 s, and begins only if the slowest disk lags by under three quarters of its limit.

**The second fix [was undone](2370-a-limit-on-the-drain-stopped-splits.md),** with its cost, and its test is expected to fail again.

**The tests.** `a_split_takes_one_election_although_every_disk_is_slow` took eight terms without the fix. `a_split_beside_a_slow_disk_pauses_for_less_than_a_hold_with_a_long_lease` paused for 4.4 s.

The second test replaces one of the same name, which ran with the default lease. That one asked for a split within 2.5 leases beside a write of 2.8, which no drain can give. The new one uses a lease of 2 s, allows 4 s in place of 5, and lets the split wait for a faster disk.

**The cost.** With a long lease, `edkv split` gives up beside a disk that lags by 3 s. If a candidate fails, a rival with a slow disk begins two of its flushes later.

We stopped the leader of five real nodes whose flushes took 400 ms, three times for each build:

| Build | Terms | Pause | Runs with `CLUSTERDOWN` |
|---|---|---|---|
| `8d601802` | 5 to 8 | 4.1 to 5.8 s | 0 |
| `1465a900` | 3 to 7 | 5.2 to 6.7 s | 3 |
| With the fix | 1 | 4.3 to 4.9 s | 0 |

**What is left.** Failovers with flushes of 1 s still take 6 to 10 s, as before. With flushes of 200 ms on every disk of real nodes, the split took one term, and still paused its shard for 2.9 s. The drain, the split's entry, two votes and the settle entry wait for the disks in turn.
