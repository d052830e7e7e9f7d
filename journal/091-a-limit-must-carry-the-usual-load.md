# A limit must carry the usual load

2027-01-05

It amends [One flow control](078-one-flow-control.md). **Superseded** by [Priorities on a busy thread](109-priorities-on-a-busy-thread.md).

## The problem

We timed the new flow control against `0699a59` on a 32-core virtual machine whose host was busy: up to a quarter of the processor time was stolen. The new code was far worse, and at ordinary loads.

| Three runs each | `0699a59` | `e0e0e40` |
|---|---|---|
| Kestrel's load on 768 plain connections, put p50 in ms | 807, 0.15, 0.12 | a miss, 0.28, 619 |
| 1,000,000 puts a second on 2,000,000 keys, put p50 | 1,884, 0.15, 0.15 | a miss, a miss, 179 |
| A flood on nodes of one core, puts a second carried | | 66,000, 75,000, 64,000 |
| A flood on nodes of four cores | | 126,000, 450,000, 449,000, on only 6 to 7 of the 12 cores |

The new code's runs met more theft than the old's, but the idle cores show the fault. There were two causes.

1. A node counted as busy once its *process* used 75% of one core, and its replication thread had had no rest of 0.25 ms. On a large node both are always true. So jitter and slow flushes counted as a queue.
2. A limit that cannot reach its target falls to its least. It then carries less than the usual load, so the clients' backlog never drains, and the limit is never lifted.

## The options

The first cause has one cure: a thread is busy only if that thread, or all the node's cores, are 75% used. For the second we built three. These are single runs on three one-core nodes of a shared machine.

    edkv bench --start --node-cores 1 --rtt 0ms --gets 0 --duration 5s --puts 1000 --syncs 3000 --flood 1500000

| The target queue is longer than 4 ms | Carried, puts/s | Sync p99, ms |
|---|---|---|
| Never | 433,000 | 19.8 |
| While the rate is under 75% of the best seen | 664,000 | 41 |
| The same, with 63% and with 50% | 656,000 and 583,000 | 33 and 33 |
| **While the rate is under four thirds of the rate before the limit was set** | 394,000, 438,000 | 62, 26 |
| That, and whenever no quiet connection is writing or syncing | 436,000, 492,000 | 21.5, 13.8 |

The last two rows behave alike in this test, so their spread is the machine's. The losers are the commits before and after the one that was kept.

**A queue of 4 ms carries only about 60% of the best rate, and carrying 90% costs a sync p99 of 40 ms.** We could not have both, and chose the syncs. A flood meets the short queue, because the rate before
it was low. A slow spell at the usual load lengthens the queue, up to 50 ms, until the backlog has drained.

The last design gained nothing at 600,000 puts a second, where billing has a connection of its own, and it failed two tests.

## What remains

A load that begins abruptly above that 60%, and below the best rate, is taken for a flood and stays throttled: 600,000 puts a second from a cold start on one-core nodes was not carried. No rule that we found tells
such a load from a flood without trying a long queue. A limit on the rate, in place of one on the bytes in flight, might close the gap between 60% and 90%. It is not built.

## Wrong guesses

- We had tuned on one fast machine, and took its 70 to 80% of the best rate for a property of the design.
- We thought that a short queue could only cost a little throughput. It can hold a cluster below its ordinary load.
