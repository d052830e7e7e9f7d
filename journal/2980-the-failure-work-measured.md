# The work on failures and speed, measured together

2027-01-10

## The method

`24a31d73` and `9bc8bc66` took turns, three times each, on an otherwise idle AMD EPYC of 32 cores. Each used its own `edkv bench --start --warm-up 2s`. The runs lasted 4 to 10 s, and not the 60 s that the targets ask for.
No answer was wrong. The host took under 0.06 cores, except in the two runs that are marked. Times are in ms.

| Load | Figure | 0.1.0 | Now |
|---|---|---|---|
| Kestrel's | Put p99 | 0.63, 0.65, 0.66 | 0.68, 0.64, 0.71 |
| | Sync p99 | 12.8, 13.1, 13.6 | 12.9, 12.8, 13.0 |
| | Cores | 3.7, 3.8, 4.0 | **4.1, 4.0, 4.3** |
| The same on plain connections | Put p99 | 0.46, 0.70, 0.81 | 0.53, 0.48, 0.53 |
| | Sync p99 | 13.4, 15.1, 14.7 | 15.4, 14.8, 14.8 |
| | Cores | 8.0, 8.1, 8.0 | 8.1, 7.6, 8.5 |
| 550,000 puts, three cores a node | Put p99 | 8.8, 9.2, 9.0 | 4.6, 10.5, 5.1 |
| | Sync p99 | 27, 30, 30 | 22, 25, 20 |
| A million puts, six cores a node, files in memory | Missed requests | 1,103; 0; 20,534 (0.54 stolen) | **222,851** (0.13 stolen); **36,382; 535,478** |
| | Put p99 | 1,081; 586; 1,376 | **Timeouts; 1,311; timeouts** |
| A flood, one core a node | Thousands of puts a second | 756, 874, 726 | 674, 835, 830 |
| 30,000 durable puts | Cores | 7.0, 6.9, 8.3 | 2.6, 2.6, 2.8 |
| | Their p99 | 9.7, 10.0, 10.3 | 12.0, 12.0, 12.3 |
| A crash | Longest gap | 61, 47, 53 | **73, 75, 76** |
| A zone is down, under BBR, at 250,000 puts for 26 s | The worst zone's sync p99 | 182, 131, 181 | 37, 50, 37 |

The two large loads had `--keys 4000000 --syncs 10000 --generators 10`, and as many gets as puts. The last row ran over real packets, with two cores a node.

## What it shows

- **The million is worse than before.** Neither build carries it on six of these cores, although both leave five of the eighteen idle. The new build misses far more requests. That was not traced. The suspects are the loops' roles and the new checkpoints, and it comes before any other speed work.
- **A crash takes about 20 ms longer.** [The check before every new leader](2761-a-check-before-every-new-leader.md) adds a round trip of 4 to 8 ms. The rest was not traced, and may be deferred applying.
- Kestrel's load takes about 7% more CPU, which was not traced either.
- Durable puts take a third of the CPU, and 2 ms longer.
- Without a zone, syncs are four times as quick, and still miss their 20 ms. The bundles' first policy had 20, 22 and 60 in [its own runs](2780-a-link-is-a-bundle-of-connections.md).

## A second reading of the last fixes

A second reader read the last four fixes, and ran nothing. It found no wrong answer in them, and two needless errors in [the receipts of repeats](bugs/2971-a-repeat-gave-a-later-receipt.md). Neither is mended yet:

- After a recovery or a promotion, a repeat shows a receipt of the old history. Our clients reject that, so a write that survived ends as `Unknown`, as it did in 0.1.0. The session should show the first receipt only if its history is the present one.
- The Python client takes a question's receipt for the shard's latest. A later write that never arrived can then get `Lost` in place of `Unavailable`. The Rust client ignores such receipts.

The reader agreed that [the test of stranded memory](bugs/2972-a-test-counted-the-programs-code.md) was wrong. It found the new bound as strict, provided that the first row there is the kernel's `RssFile`, which it is.

## A new count was demanded of every target

The simulator's test of fixed seeds requires each target to reach each event, unless it is listed as another target's. The new count of repeated writes was not listed, so `raft`, which has no ids, had to reach it. It is now required only of `repeats`. Every older count is required as before.
