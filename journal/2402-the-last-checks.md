# The last checks of the round of fixes

2027-01-09

Every run is here, failed or not. All ran on one machine of 32 cores, and most shared it with builds and other tests.
After `dc27d5af`, the product changed twice: `84419167` undid a limit on a split's drain, and `9cbacb22` mended a stop. `81c822e9` has only the first.

| Check | Build | Result |
|---|---|---|
| The whole promise check, seed 400101 | `1465a900` | 93 of 95 scenarios kept. `mix-wide-5` and `split-fourfold-3` failed. |
| The same, seed 400102 | `dc27d5af` | 94 of 95. `split-fourfold-3` failed. |
| Those two scenarios again, seed 400102, on 16 idle cores | `189e5c0f` | Both kept |
| The short form of torture, with three and five replicas | `37e5de72`, and `81c822e9` | 66 of 66, both times |
| Torture at full load, on 16 cores each, stopped for lack of time | `189e5c0f` | The first 25 of 33 scenarios with three replicas, and the first 20 with five, all kept. The rest did not run. |
| An independent record, seed 400301, of 2.0 million requests | `81c822e9` | 14 of 16 scenarios kept |
| The 87 cases that independent testing had found in `8d601802` | `dc27d5af` | All right |
| Stored clusters of `8d601802`, `5e345bc4` and `89a44e3` | `dc27d5af`, and `189e5c0f` | All open whole |
| Upgrades from `8d601802` and rollbacks, under load | `81c822e9` | Nothing lost, in three runs |
| The README's steps, from a fresh clone | `81c822e9` | As written. Its test command ran in CI's steps. |
| CI's steps, on a crowded machine | `4299d67b` | Four tests failed. |
| CI's steps | `189e5c0f` | Passed |

## The failures

- **`mix-wide-5`:** stock ioredis shuffled a pipeline, because [a starting node named a dead leader](bugs/2352-a-starting-node-sent-ioredis-to-a-dead-leader.md). That is fixed.
- **`split-fourfold-3`, seed 400101:** D2 called a `LOST` needless. The receipt came from an earlier `LOST`, and continued a mark from before two failovers of the sibling shard. The judge dates such a receipt by that error, and so saw no fault.
  That those failovers were cuts is inferred. The judge is unchanged, so this alarm can recur.
- **`split-fourfold-3`, seed 400102:** `edkv split` had made about 130 of 192 splits when its 45 s ran out, and the Python feed reader gave no answer in time. The machine's load was over 100.
  The later pass on idle cores fits that cause, and does not prove it.
- **The record, a lifetime that was too long:** by 0.7 s, beside a clock that was 0.7 s ahead and a dead replica. [The manual](../docs/guide/commands.md#expiry-and-wall-clocks) states that limit, and the checker lacks it.
- **The record, a cluster that did not become healthy:** one node was past its share of `max_memory`, and waited for room for a snapshot. Every shard served. That fits [the known issues of full memory](../docs/known-issues.md#full-or-slow-disks-and-full-memory), and was not traced.
- The record also counted pipelined writes that overtook a refused one on connections without `ED.RESUME`, which its checker takes for a stated limit. We did not examine them.
- **CI:** [a limit on a split's drain](bugs/2370-a-limit-on-the-drain-stopped-splits.md), which was undone, and [a stop that left a term unreleased](bugs/2341-a-stop-left-an-unsettled-term-unreleased.md), which is fixed in part.
  Both forms of torture's `greedy` refused puts and lost nothing, while a stress test had the machine's load near 280.

## What the fixes cost

`8d601802` and `189e5c0f` took turns, three times each, with [the earlier commands and kind of machine](1260-what-the-first-fixes-cost.md). No run had a miss or a wrong answer.

| Client | Build | Put p99 (ms) | Sync p50 (ms) | Sync p99 (ms) | Cores |
|---|---|---|---|---|---|
| Ours | `8d601802` | 0.85, 0.75, 0.68 | 9.2, 9.0, 8.7 | 13.6, 13.4, 12.7 | 4.1, 4.2, 3.9 |
| Ours | `189e5c0f` | 0.79, 0.75, 0.68 | 9.3, 9.4, 9.4 | 13.6, 13.9, 14.1 | 4.5, 4.5, 4.3 |
| Plain | `8d601802` | 7.74, 6.78, 5.31 | 9.0, 9.0, 9.2 | 20.4, 18.6, 19.5 | 8.6, 8.7, 8.5 |
| Plain | `189e5c0f` | 10.82, 2.86, 3.46 | 14.3, 9.7, 10.2 | 29.7, 16.9, 20.0 | 9.7, 8.9, 9.2 |

With our client, a sync takes about half a millisecond longer, and the nodes use 8% more CPU. The host took three cores during the first plain run of `189e5c0f`.
