# Replica addresses, the slow log, and tests under load

2027-01-10

## Tracking on a `replica` address

rueidis sends `CLIENT TRACKING ON OPTIN` to every listed address, and a `replica` address refused it, since a follower sends no invalidations. Now the address takes the command, and redirects each read that would be tracked. Other reads are served, so rueidis can still read replicas without its cache.
`BCAST` stays refused. Its client may read on another connection, and would wait for invalidations that never come. rueidis was not run; a test sends its requests.

## A replica in each zone

In `CLUSTER NODES` a line has one master, but one `replica` address serves the shards of many masters. Each master now also lists, for each zone, the address that holds most of its shards. That address sends other reads on within its zone, as before.

| Option | Why not, or why |
|---|---|
| Every holder of any of the master's shards | The reply would grow with the square of the nodes. |
| The same id on several lines | A library that keeps nodes by id would keep only one line. |
| **Another id for each further master** | Chosen. `CLUSTER SHARDS` needs no such ids, and gives the real one. |

Lettuce's source shows that it times only the id that a node calls `myself`. So `LOWEST_LATENCY` does not see the further ids, and that stays a known issue. Choosing by address does not need the times. Lettuce was not run.

## The slow log

A command's time ended when it had run, although its reply might wait behind a durable write. Now a withheld request is kept until its reply is free. Its arguments must be copied for that, before anyone knows that it is slow.
So only the waiting command and the next one are kept, and at most four on a connection. A stall is always seen, since the oldest requests are the ones that are kept. A connection without waits pays one branch for each request. The cost was not measured.

A sync's own wait is still left out: a healthy sync can take over the threshold of 10 ms, so syncs would push everything else out. Time in the socket is left out too, and an entry does not say how its time divides.

## Tests that had failed once under load

[2695](2695-a-second-reading-of-budgets-and-refusals.md) reports two failures of forwarding, and two tests of Pub/Sub had failed once too. No record names the four tests. So their groups ran on four cores of a machine whose load was 40 to 150.

| Load | Tests | Runs of each | Failures |
|---|---|---|---|
| Four copies side by side | 73 of forwarding, its transactions, and Pub/Sub | 8 | None |
| Eight copies and 24 busy loops | 15 that use redis-rs or node-redis | 24 | Three, below |
| Six copies and 24 busy loops | 17 of Pub/Sub | 6 | None |
| Four copies at niceness 9, and 12 busy loops | 47 of both groups, and the new ones | 4 | None |
| One process after another frozen for up to 150, 300 or 600 ms | The endless pipeline through five handovers | 20 | None |

The four failures did not recur, and stay unexplained.

`the_recipe_for_redis_rs_takes_nothing_that_it_cannot_copy` failed in 3 of 24 runs. It demanded that a pop of 5 MB be refused for its size. But scripts have 36 ms of processor time, and on a crowded core this one used that up first. No job was lost, and the reply is the documented one, so the test had asserted a speed.
It now repeats a pop that met the limit on time, until one meets the limit on size. It still demands that error, and that every job is there afterwards.
