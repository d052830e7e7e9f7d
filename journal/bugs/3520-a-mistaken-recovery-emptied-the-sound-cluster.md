# A mistaken recovery emptied the sound cluster

2027-01-10. Fixed, but for one case.

**Found by** independent testing of recoveries, on real nodes of 0.1.0.

**How it showed.** `b0` and `c0` synced puts while `a0` was down, and then went out of reach. The operator recovered from `a0` and two new machines.
When `b0` and `c0` came back, they joined that cluster and emptied their replicas. The manual says that they stop, and its way back found no copy of the shard.

**The cause.** A node followed any working refounding that held its version of the placement. Puts change no placement, so a sound majority was spared only if some admin operation had happened meanwhile.
Every test of the way back made one.

**The fix.** Unless its cluster file names the new id, a node joins only if nothing is left that could go on (`recovery/following.rs`):

- No history that the recovery has ended may have a majority among the nodes that have not answered from the new cluster. An answer counts only from the address that the node knows for that member.
  The rule covers every group, so that a node with no such replica stays with the sound cluster too.
- No other disk may have run in the node's place. Otherwise sound nodes that take back their addresses one at a time would each seem to be the last. Witnesses already remember disks, and now list them in their answers.

`edkv recover` likewise asks for `--cluster-id` before it moves such a majority.

| Tried first | Why it failed |
|---|---|
| Only the placement's address counts | A node whose cluster file had been corrected to the new addresses never joined. |
| Any witness whose last sighting is of another disk proves a stand-in | A witness that had been away knew only the node's *earlier* disk, and kept the node out. |

**The tests** are in `e2e/recovery/mistakes.rs`, and three in `recovery/node_tests.rs`. One slow test had expected a returning majority to empty itself. It now expects the stop, and names the id.

**The cost.** A returning node needs the `id` line, or `edkv recover --cluster-id`, if its partner's machine was replaced at an address that it does not know. It also waits while too many other members are down.

**Still open.** A sound node that was only given up joins if a new machine answers at its partner's address. It sees exactly what it would if the partner had burnt, so only an operator at every return could tell.
Every sound quorum has a node for which a new machine stood in, and that one keeps its replica, unless the new machine started on a copy of its disk. So the synced puts stay in a replica, but the way back needs empty machines, and voids the receipts.
