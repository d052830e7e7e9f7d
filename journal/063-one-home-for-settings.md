# Settings, addresses and the lease have one home

2027-01-05

A cluster's settings lived in as many files as it had nodes. Four ordinary edits showed the cost, each on real nodes at `0699a59`:

| Edit | Result |
|---|---|
| `replicas` from 1 to 3, and a restart | 3 copies claimed, 1 kept, no warning |
| `leader_zones`, and one new disk | Two views of the homes, and 32 changes of leader in 4 s |
| A new address, by the runbook | Not healthy after 10 s: each peer's file overwrote the new address with the old |
| A shorter lease | Needed a stop of every node, and a special wait at the next start |

The settings are now one field of the placement, and the file's are read once, when the cluster is made. Nothing here was measured for
speed: a put reads no setting under a lock.

## Who chooses the lease

- **Each follower promises its own setting, and says so.** This is the least that is safe. But a new setting reaches the nodes at different
  times. A follower that has heard of a 50 ms lease, under a leader that still sends a heartbeat every 40 ms, would campaign at the first late packet. Not built.
- **The leader asks, and the follower says what it grants.** Chosen. The heartbeat and the lease then always come from one node's setting.
  It adds a duration to the stamp that followers already echo.

The longest lease promised is in Raft's hard state. We first meant to rely on the saved placement, which is written before it is acted on. That
covers a longer lease, but not a shorter one: the file would say 200 ms while a promise of 5 s was still running.

A disk that is old or empty may have forgotten its lease. That does no harm, since its vote counts only when every member agrees, the old leader too.

The simulator now changes leases in a fifth of its seeds, and we seeded three bugs. It caught a leader that relies on its own lease at seed 694, and a start
that waits only for the configured lease at seed 44,847. It missed a promise made before it is stored, in 100,000 seeds: that needs a slow flush, a crash and a
partition within one lease. Only the script `a_longer_lease_is_promised_only_once_it_is_stored` catches that one.

## A setting must not stop the group that could change it back

A lease of 10 ms on a network with 30 ms round trips stops every shard. If it stopped the registry as well, no command could undo it.
So the registry keeps the default window, and at least the default lease. A promise cannot be taken back either, so a lease is at most 60 s.

`timing.heartbeat` had to be at most a third of the lease, so one `edkv config set timing.lease 50ms` would have been refused. It is now an
upper bound, and heartbeats come at least five times in a lease.

## Who knows a node's address

- **The operator's order.** A running node goes on listening where it was, so the order sends clients to an address where nobody listens. And if every
  address changes at once, the registry has no majority to take an order.
- **The node itself.** Chosen. It announces the addresses that it was started with for as long as the placement has others. Peers dial the placement's
  address and the file's side by side; in turn, a stale address that drops packets would cost 2 s at every reconnection.

An announcement skips the check that no other node has the address. With the check, two nodes that had swapped addresses would each wait for the other.
A handshake names the node that it wants, so a stale duplicate costs a refused call.

What is left: two machines that run with one node's id take the address from each other twice a second, and both log it. And if every address changes while the
registry has also lost its majority, nothing can be announced until the registry has been recovered.
