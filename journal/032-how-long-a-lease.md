# How long a lease

2027-01-04

When a leader dies, its shards wait out the lease and then hold an election. A shorter lease shortens that wait. It also
turns shorter stalls into elections, and an election that was not needed still cuts an epoch and can lose puts.

Kestrel's load on an idle 32-core machine, three runs each, at `afff949` (the last column at `b753fbd`):

    edkv bench --start --duration 5s --warm-up 2s --event kill [--lease 48ms]

| Lease, heartbeat | Longest gap after kill -9 | Cores, no failure | Needless elections |
|---|---|---|---|
| 200 ms, 40 ms | 277-281 ms | 7.4-9.2 | none in any run on that machine |
| 48 ms, 6 ms | 90-98 ms | about 8 | none in three runs of 20 s |

So a failover under 100 ms is one line in the cluster file, on machines that never stall for 35 ms. We do not have such
machines in general: on a virtual machine with a busy host we saw the benchmark's own threads up to 280 ms late, and on a
saturated one even 200 ms leases churned, until heartbeats got connections of their own. A minute without an election is
also far too little evidence. **The default stays at 200 ms**, which meets the target of 400 with room to spare.

The heartbeat went from 25 ms to 40 to let an idle node sleep more. Failover did not change measurably.

## A proof of death

A lease need not be waited out if its holder is known to be dead. We looked for a safe proof, and built none:

- *A refused or reset connection* is not one. A proxy or a firewall can send either while the leader goes on serving.
- *The restarted process* could vouch for its predecessor, since it holds the directory's lock. But with 4,000,000 keys
  it takes over a second to start, and often nothing restarts it.
- *A second process that waits for the first to exit*, and then tells the peers, would be one. It needs its own
  connections and certificates, and a way to tie a term to a process. It helps only when a process dies and its machine
  does not. By our estimate it would reach 80 to 100 ms, which the short lease reaches already. It is the thing to try if
  someone needs that figure together with the long lease's patience.

That process was [built later](034-a-will-and-its-executor.md).
