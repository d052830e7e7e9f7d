# A flush warns each connection

2027-01-08

[A warning for each program](981-a-flush-warns-each-program.md) replaced this design, [until it was taken out](bugs/1302-a-second-process-flushed-an-old-list.md).

## The problem

[A node refused `FLUSHALL` on a sign of an old list](bugs/830-a-flush-emptied-other-leaders-shards.md). A new connection shows no sign, so an old list left a shard's keys with no error.
The signs had a second hole. Their error was `CLUSTERDOWN`, and a library that repeats a refused command on the same connection got `OK` the second time, unseen by its program.

An operator, a new list and an old list send the same bytes, so one must lose. We rank the harms: deleting what was not asked, then a silent miss, then an error.

| Option | Verdict |
|---|---|
| Refuse for ever once a lead has been lost | No stock library could flush again. |
| Trust a connection that has read `CLUSTER SLOTS` | A program may send that without changing its library's list, and most libraries read the list from one node only. |
| Warn only the node's first flusher | A second program, with its own old list, would hear nothing. |
| Say `OK` once the former shards have been flushed too | After crashes each node waits for the others, and redis-py stops at the first error. |
| **Warn each connection once after each change, with `ERR`** | Chosen. No library retries that error, so the program sees it. |

Only the last was built. redis-py reads the list again after `CLUSTERDOWN`, so it gets that error, and mends the flush by itself.
`redis-cli` connects for each command, and would never get past the warning. So `FLUSHALL LOCAL` says that only the node's own shards are meant.

## What it costs

After a cluster's first failover, a program with a true list gets errors too, one from each master that has lost a lead or crashed. A program that flushes once at its start must retry, or say `LOCAL`.
redis-py spends one of its retries on each such master, so with many masters it raises the error. No put does more work.

A program that ignores the error, and flushes the same list again, still misses the shard.
