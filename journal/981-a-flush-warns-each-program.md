# A flush warns each program

2027-01-08

Superseded by [1302](bugs/1302-a-second-process-flushed-an-old-list.md).

## The problem

[A former master refused each connection's first `FLUSHALL`](906-a-flush-warns-each-connection.md). Most programs that flush are test fixtures and scripts, which connect, flush once and exit.
After one partition of an `edkv dev` had healed, we ran such a program four times with each client. Each had a true list of masters.

| Client | A warning for each connection | A warning for each program |
|---|---|---|
| `redis-cli` on each master, ioredis, node-redis, valkey-glide, phpredis | Every run failed. | Only the first run failed. phpredis names no library, and had the warning of `redis-cli`. |

The tests had not shown that, because their helper had been changed to repeat a flush on its connection.

## The options

A true list `b0, a0` and an old list `b0` send `b0` the same bytes. If the program stops at its first error, no other node hears of it. So a node that never takes the old list never takes the true one.

| Option | A true list | An old list on a new connection |
|---|---|---|
| Warn each connection | Is refused for ever | Always gets an error |
| Warn only within a minute of the change, as for a lost `WATCH` | Is refused for a minute | Misses the shard after that minute |
| Warn only the node's first flusher | Is refused once | Misses the shard, unless it comes first |
| **Warn each host, user and library once** | Is refused once by each former master | Misses the shard only after a process like it has been warned |

Only the first and the last were built. The first is the commit "session: warn each connection that its flush may miss a shard".

A connection from before the program's warning is no retry, so it still gets its own. A connection that names no library, and has sent `CLUSTER NODES` since the change, gets none.
That is `redis-cli --cluster call`.

## What is left

The second process on a host is a known issue. A job that has a new address at each run, and never retries, is refused at each run, and must say `FLUSHALL LOCAL`.
