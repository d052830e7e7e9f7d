# A second reading of forwarding

2027-01-10

A second reader read [the new forwarding](2520-a-forwarded-command-runs-once.md), and paired it with splits, scripts, large writes and stock libraries.

## A sync could miss a forwarded put to the other half

Forwarding kept order for each shard. But after a split, a receipt covers its shard's whole family, so one key can stand for both halves in `MARK, SET, SYNC`.
On one node that pipeline runs in order. With forwarding, the put could leave its place in four ways, and each reply was still a success.

| The put to the other half | Cause | Now |
|---|---|---|
| Came after the sync | The sync ran on the client's node, while the put was being forwarded. | A sync waits for its family's forwarded requests. |
| The same | The two went to different leaders. | A sync leaves only when no other leader has a request of its family. |
| The same | Both went to one leader. A stall of 400 ms made the put miss its deadline, so it was sent again, behind the sync. | A refusal on a line stands for every shard. |
| Came before the mark | The mark was on a slow line. A loss of the put before the mark would not have been reported. | Any command waits for its family's forwarded requests that give a receipt. |

The tests are in `forwarded_syncs.rs`, and all four failed before the fix. In the first three, the sync succeeded while the followers' disks were hung. The fourth shows only the overtaking, and stages no loss.

Three other fixes were weighed, and not measured:

- **One lane for a whole family** has no special case. But a cluster that began as one shard would then stall for a round trip behind each forwarded command.
- **A sync that waits for an empty queue** would cost a busy connection a round trip for each sync, with or without splits.
- **A leader that refuses only syncs behind a refusal** was built first, and passed the first three tests. It would let a put overtake a refused mark. The wider rule is shorter, and holds also if the forwarding node has not heard of the split.
  It costs little, since a line already took no request between a refusal and its last reply.

## Smaller finds

- The format of a leader's answer had no property test and no fuzz target. It is now in `reading.rs`, with both. The target compiles, and has not been run.
- The changelog had no step for a program that sends a pop behind a write in one pipeline, which can now fail in a handover.
- A value that needs over 200 ms to cross the link misses every deadline. 3 MiB at 5 MB a second was redirected after 5.4 s, and was not applied. The guide now says so.

## The rewritten tests

| Test | Verdict |
|---|---|
| The two of `CLIENT KILL` | The least wait went from 1 s of 2.1 s to 200 ms of 300 ms, with the deadline. As strict. |
| The pipeline to a far leader | It is now redirected. The test checks all 200 replies, and that nothing was applied. |
| The three that were expected to fail | The same steps, and they must now pass. Two take over a minute each, since every round waits out a hold. |
| The forwarded pop of a client that has left | Deleted with its code. Its successor checks that no pop waits at the leader. |
| redis-rs without its recipe | It still requires one increment, and now also that the job stays. It no longer requires success, hence the step in the changelog. |

## The recorded load

[The checker](2521-recorded-load-with-libraries.md) newly accepts `ERR CLUSTERDOWN`, fred's `TRYAGAIN`, and a scan's demand for `SLOTS`. Each is documented, and the checker still requires that such a write took no effect.
But it did not count `ERR CLUSTERDOWN` as a refusal that no later write may overtake, or that no watched `EXEC` may get. It now does.
With that and the fix above, four runs of 20 s on seed 7501 kept every promise: handovers, splits with handovers, handovers with resets, and network faults.

## Tried in vain

- Scripts that pop and then fail, that are heavy before or after their pop, or that pop in the middle or at the end of a transaction. Each was undone whole, and redirected.
- Keys and channels that a forwarded script's user may not use, and a right that is revoked while a line is open.
- Pipelines of values of 1 and 4 MiB, and syncs with the least and the greatest `TIMEOUT`.
- BullMQ on stock ioredis, through 18 handovers. Each of 5,614 jobs ran once, with no error. A first run had stopped counting while 257 jobs were still queued.
- Pushes and pops of ioredis 6 and node-redis through 9 handovers, plainly, in pipelines and in transactions. None was lost, repeated or failed.
