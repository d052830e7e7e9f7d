# When to send and flush

2027-01-04

At [the baseline](028-the-baseline.md) a lane ran whenever anything had happened. Each answer from a follower let it send
the two or three puts that had come since, and each of those appends brought another answer. Three nodes sent 110,000
packets a second to carry 150,000 puts, and every put that found its lane asleep paid for waking it.

Nobody waits for a put to be replicated, so it need not be prompt. Somebody does wait for a sync.

## Options

All at Kestrel's load through our client, on an idle 32-core machine. The first row is the baseline's range. The others
are single runs of 5 s at `5ef6cec`, where the beats could be set from the environment, with one lane and the load's
threads pinned. Cores are those of all three nodes; the floor took 3.1.

| Writes wait for | Syncs wait for | Packets/s | Flushes/s | Cores | Sync p50, ms | Sync p99 |
|---|---|---|---|---|---|---|
| nothing (two lanes) | nothing | 106,000-120,000 | 6,900-7,500 | 9.7-10.0 | 6.0-6.4 | 9.9-10.8 |
| a 1 ms beat | the same | 11,100 | 6,400 | 6.5 | 7.4 | 11.6 |
| a 5 ms beat | a 0.25 ms beat | 9,700 | 5,000 | 6.1 | 7.2 | 12.1 |
| a 5 ms beat | a 1 ms beat | 7,700 | 4,500 | 5.6 | 7.6 | 12.1 |
| a 5 ms beat | a 2.5 ms beat | 4,600 | 2,800 | 5.7 | 8.8 | 14.1 |

We chose **5 ms for writes and 0.5 ms when a sync waits**: between the two rows that cost least CPU without adding more
than a millisecond and a half to a sync. Sending at once was replaced in `18b6477`. The beats are multiples of the
clock, so all of a lane's shards share a packet without knowing of each other, and a put wakes nobody: at most it brings
the lane's timer forward. A burst of 5,000 syncs now adds no packets or flushes that we can measure.

The price is that a put stays speculative for up to 5 ms longer, of a window of 250.

## Wrong guesses

- We expected this to fix put p99. It saved four cores, and p99 stayed at 1.9 to 2.5 ms. The tail had
  [another cause](027-keeping-client-threads-awake.md).
- Slowing the puts' path to the lane is not enough by itself. Answers and the leader's own flushes have to wait for the
  beat as well, or they keep the exchange going. Followers still flush and answer at once: their leaders pace them.

## Later: 10 ms

With two lanes a node, single runs at Kestrel's load gave lanes 1.9 cores at 5 ms, and 1.5 at both 10 and 20 ms, with no
difference in put or sync latency that one run could show. `74347ba` took 10 ms. A crash now erases 2.5 ms more of puts, on
average, from a shard that nobody is syncing.
