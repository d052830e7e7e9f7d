# Totals after a failover

2027-01-09

With [fixed shares](1300-a-fixed-share-for-each-node.md), one restart made `KEYS` and `DBSIZE` fail for good, even in `edkv dev`.

## The proof

A rolling restart of `a`, `b` and `c` gives the true lists `b c`, `a c`, `a b` and `a b c`. Much later, a process with any one of them opens new connections, and sends `DBSIZE`. Each node gets the same bytes whichever list it is, and must answer before the next is asked.
No three numbers make all four sums right. So some node refuses the present list for good, which stops ordinary use, or some old list gets a wrong total.

The same holds for a list from before a restore, and for a library that asks only some masters. It is also why `SCAN` repeats keys.

**A second reader:** the proof stands for old lists over new connections. To ask who has read the list since does not help, because a second process on the same host may have.
It does not hold for a library that gives its name and drops a dead master. The other nodes know of that failover, and [now refuse](bugs/1772-ioredis-added-up-the-surviving-masters.md).

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Shares move to the nodes that were in every list | Lasts until each node has been down once. |
| Ask every node whether it has given a partial list | Any library reads its list in a failover, and a node that has crashed cannot say. |
| Warn each connection once | A retry gets the wrong total. |
| **Count the shards that the node leads. Refuse for a minute after a change, and refuse older connections for good** | Chosen. |

A library corrects its list at its first `MOVED`. So the wrong total needs a library that has been idle for over a minute, and has no connection from that time.

`FLUSHALL` gets no such minute. A flush that leaves keys is worse than a short list, and a former master already refused each connection's first one.
