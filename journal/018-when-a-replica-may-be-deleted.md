# When a replica may be deleted

2027-01-04

> **Superseded in part** by [One identity for a cluster](072-one-identity-for-a-cluster.md): founding.

Deleting a replica is losing a disk on purpose. The protocol survives a minority of lost disks, so a deletion at the wrong moment uses up the
failure that the operator was promised.

**Not on the placement's word.** The planner ends a move only after the shard has committed it, so that word looks good enough. But a later
leader with an older placement can add the node back, and make it a voter, just before that node hears that it is not wanted.
`shortcuts/delete-on-the-placements-word.patch` does it this way, and the simulator catches it.

So the replica asks its shard, and only a serving leader answers, with its history and its commit index. The replica goes only if the
history is its own, and it knows of no later commit. That makes a late answer harmless: to vote again it would have had to learn of its new
admission, which is a later commit.

**Not as soon as the removal commits, either.** That was our first rule, and 100,000 seeds of the simulator found nothing wrong with it.
We found the hole by thinking about what an *empty* replica can do:

1. The shard moves from `a b c` to `b c d` while `b` is cut off. So `b` still has the first roster.
2. `a` is deleted. Later the shard is to move back, and `a` starts an empty replica.
3. `c` is restored from an old copy, and reboots. That is one lost disk, which is allowed.
4. `b` campaigns. Nobody in its roster has a better log, so all agree; and only one of the three is *known* to have lost data.

We have not played those four steps. We closed the first two: the leader now waits until every voter has flushed the removal, and
`crates/edkv-core/tests/replica/moving.rs` holds that. The price is that an old replica keeps its memory and disk while any voter of its shard is down.

**An empty replica goes at once.** It has nothing to lose, and it may be a founder on a blank disk that has just heard that the shard has moved.

**Founding is the other way to do harm with a stale placement.** Three things stand in its way. A node saves the placement before it acts on it,
so it cannot delete a replica and then forget why. A node with no saved placement asks other founders before it trusts the cluster file.
And a founding needs the vote of every founder, which one that knows better does not give: at first it did, see [the bugs](006-bugs-found.md).
That left the case in which all of a shard's founders are blank and reach nobody who knows better. We wrote that nothing could tell it from a
first start, which was too quick: at a first start the *other* nodes come up too, and say that nothing has changed. Three wiped machines of a large
cluster, cut off from the rest, hear only silence. So a blank node now calls a roll, and founds nothing until a majority of the nodes, or eight
others, have answered. (`blank_founders_that_hear_from_nobody_else_do_not_found_a_moved_shard_again`)

| Whose word to wait for | Why, or why not |
|---|---|
| Every node's | One dead machine of a thousand would keep the whole cluster from starting. |
| The registry's founders' | The same for three particular machines, and they may be the very ones that were wiped. |
| A majority's | With 1,000 nodes, half a million connections at the first start. |
| **A majority's, or eight others'** | Chosen. Nine is more than any one shard's founders, and the cost does not grow with the cluster. |

What remains is when those who answer are all as ignorant: say the three nodes of a cluster file have all been replaced, and are later started with
empty disks and that file. They have the same disks, flags and messages as on their first day, so no rule can let them found then and stop them now.
Only a flag for the first start could, and we chose to need none.
