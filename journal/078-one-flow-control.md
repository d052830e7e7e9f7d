# One flow control

2027-01-05

> **Superseded in part** by [A limit must carry the usual load](091-a-limit-must-carry-the-usual-load.md): how far a limit may fall.

The rules are in [docs/flow-control.md](../docs/internals/flow-control.md).

## The problem

Past full load, every client waited. With three nodes of one core each, a flood on half of the keys gave a second, quiet client a
put p99 of 508 to 733 ms and a sync p99 of 573 to 799 ms. The only bound on a queue was the window, which exists to bound loss
and is 250 ms long. So in an overload every queue was 250 ms long, and then a hold of 200 ms was added to it.

Six mechanisms softened other effects of those full queues, and each knew of one symptom: slow beats, hearings, stragglers, narrow
windows, turns and the congestion gate. Three of them had state in `ed-raft`. None had a metric.

## The options

All figures are from this command, at a flood of 1,500,000 puts a second. Rows marked *quiet* are three runs on a machine that ran only one other such cluster.
Rows marked *busy* are single runs on twelve cores of a machine with a load average of 50 to 80, and vary by a fifth.

    edkv bench --start --node-cores 1 --rtt 0ms --puts 1000 --gets 0 --syncs 3000 --flood 1500000

| Design | Machine | Carried, puts/s | Quiet put p99, ms | Sync p99, ms |
|---|---|---|---|---|
| The old mechanisms | quiet | 284,000-507,000 | 508-733 | 573-799 |
| A. A limit for each shard and follower | busy | 183,000-352,000 | | 21-32 |
| **B. A limit for each thread and peer, 4 ms of queue** | quiet | 303,000-371,000 | 4.1-5.1 | 15.1-21.9 |
| B with 6 ms of queue, and syncs up to 3 ms apart | quiet | 367,000-385,000 | | 23-32 |
| B with 8 ms | quiet | 329,000-385,000 | | 25-37 |

**A** is the nearest to CockroachDB's streams: each leader adjusts a limit for each of its followers. It is the commit before B. Its limits wandered between
4 KiB and 700 KiB at the same moment. The shards of a node share one bottleneck, so each saw the sum of all the others' decisions
and almost nothing of its own. The shards with large limits made the queue, and the shards with small ones carried little.

**B** has one controller for each bottleneck that it can see, and gives every shard the same limit. It gets 64 times the samples,
and shares are equal by construction. We chose it.

A longer queue carries little more, and costs syncs their budget. So the target is 4 ms.

## Decisions within B

- **Delay alone is not a queue.** CoDel and Vegas take any delay above the least for a queue. Between zones, and on virtual machines,
  the round trip jitters by more than the whole target, and a slow flush is as slow for one put as for a thousand. Holding writers
  would then refuse puts and shorten nothing. So each node reports for how long its replication thread has had no rest, and
  delay counts as far as that accounts for it. What no node accounts for, such as a full link, counts only beyond 100 ms. The price is that
  syncs over a full *link* take over 100 ms, where over a full *core* they take 20.
- **Fairness needs no queue for each connection.** A shard remembers one number, the rate of the connection behind its typical byte.
  A connection under half of that is exempt. Exempt connections cannot fill the queue, since they would then be typical. The limit of
  the idea is a flood over thousands of connections that are each as light as the quiet one. All then wait alike.
- **A throttled write waits even after `ED.HOLD 0`.** To refuse a put costs about as much as to serve one, so a client that retries at
  once would keep the core full with refusals.

## Wrong guesses

- We expected that spacing out a follower's rounds, as a leader's are, would save its processor. It gained nothing, and was dropped.
- So did moving the limit all the way to Little's estimate in one step.
- We expected short queues to cost no throughput. They do on one core: rounds are smaller, and each has a fixed cost in wakings,
  packets and flushes.
- We took "the replication thread has had no rest" to mean "this node's own work fills its core". On a machine with a load average of
  108, the thread had no rest because other programs had the processor. The limits fell to their least, and torture's `greedy` profile
  failed six runs of six, with up to 19,000 ordinary calls refused. The old mechanisms failed two of six there. A node that uses
  under 75% of a core now reports that time as latency and not as a queue. `greedy` then passed both runs at a load average of 125.
