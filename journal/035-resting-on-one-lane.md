# Resting on one lane

2027-01-04

> **Superseded** by [Lanes that size themselves](046-lanes-that-size-themselves.md).

An idle node should take under 2% of a core. The benchmark said 2.1, but it gives a node two lanes. With the four that a
large machine gets by default, it was nearly 4.

The scheduler's accounts showed why. Each heartbeat wakes each lane five times: to send, for each peer's heartbeat, and
for each peer's answer. That is 127 times a second, at about 80 microseconds, because every cache has gone cold. The
profile was flat, with no one thing to mend.

## Options

- **Fewer heartbeats.** The cost falls in proportion, but so does the stall that an idle leader can ride out. Not built.
- **One heartbeat for the whole node**, with idle shards silent. It would cost almost nothing, but a lease would then
  rest on more than its own shard's messages, which is a new protocol. Not built.
- **Idle shards all move to the first lane**, and each goes back with its first write. Nothing changes but which
  connection a heartbeat takes. Built in `a63a671`.

`edkv bench --start --puts 0 --threads N`, two runs of 10 s each, side by side on a busy machine:

| Share of a core | Two lanes (`--threads 5`) | Four (`--threads 24`) |
|---|---|---|
| Before | 2.3 and 2.5% | 3.7 and 3.9% |
| Resting | 1.8 and 1.8% | 1.7 and 1.8% |

What is left is one lane's wakings and its 65 groups, 1.5%, and the first thread, which also answers the benchmark's
scrapes. The second runs had a planner that sleeps when it has nothing to do, and that made no difference that we could see.

The first write after a rest leaves by the first lane, and the next by the shard's own, so the second could overtake the
first. The follower would then ask for both again, which costs a round trip.

Resting has since gone: [lanes that size themselves](046-lanes-that-size-themselves.md) bring an idle node down to one anyway.
