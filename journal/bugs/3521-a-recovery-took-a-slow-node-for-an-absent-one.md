# A recovery took a slow node for an absent one

2027-01-10. Fixed.

**Found by** runs of the end-to-end tests on crowded cores, in which five recoveries were refused.

**How it showed.** `edkv recover --timeout=60s` said that it could not reach the cluster, or that too few of a shard's nodes were running. With enough other nodes, it could plan without the slow one.

**The cause.** Each question had at most 2 s, whatever `--timeout` said. The limit kept a frozen node from slowing every poll.

**The fix.** Each node gets the whole timeout, from the first connection on. Only a node that has let it pass gets the short limit, until it answers again (`edkv/src/recovery/patience.rs`).
The check for nodes of another cluster waits in the same way.

**The tests** are the two named `a_recovery_waits_for_a_slow_…`, which freeze the survivor and an empty node.

**The cost.** If any nodes are frozen or unreachable without a refusal, the command takes one `--timeout` longer.
