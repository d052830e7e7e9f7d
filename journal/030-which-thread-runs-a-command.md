# Which thread runs a command

2027-01-04

A connection carries commands for many shards. Either the thread that reads a command runs it, under the shard's lock,
or it passes the command to a thread that owns the shard. Owning keeps a shard's keys in one core's cache and needs no
lock. Passing costs up to two wake-ups.

Both were built. The owner threads are in `5ef6cec`, behind `EDKV_OWNER=1`, and were removed in `d4a0764`. They passed
commands without blocking, so that a batch of them shared a wake-up. They were kind to themselves in leaving out holding
and ordering after a refusal, and unkind in still taking the lock, which the lane needs.

Kestrel's load, three nodes of five client threads, an idle 32-core machine, one run of 5 s each:

| | Put p50, ms | Put p99 | Cores |
|---|---|---|---|
| The reader runs it; our client | 0.41 | 2.5 | 6.2 |
| The owner runs it; our client | 0.44 | 3.1 | 9.7 |
| The reader runs it; plain connections | 0.34 | (the load's own threads fell behind) | 9.2 |
| The owner runs it; plain connections | 0.44 | (the same) | 11.4 |

An earlier pair on a busy machine, at a fifth of the load, agreed: 1.9 cores against 2.8.

**The reader runs it.** A command is one or two microseconds of work, and a wake-up is several times that, so there is
nothing worth passing. The worry about locks was a hot shard, and it did not come true: 100,000 puts a second to one
shard or one key have a p99 of 0.35 to 0.45 ms. One thread can carry most of that, and
[threads are added only as needed](027-keeping-client-threads-awake.md), so the lock is seldom contended.
