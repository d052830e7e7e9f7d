# When a replica may be deleted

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
`crates/edkv-node/tests/moving.rs` holds that. The price is that an old replica keeps its memory and disk while any voter of its shard is down.

**An empty replica goes at once.** It has nothing to lose, and it may be a founder on a blank disk that has just heard that the shard has moved.

**Founding is the other way to do harm with a stale placement.** Three things stand in its way. A node saves the placement before it acts on it,
so it cannot delete a replica and then forget why. A node with no saved placement asks other founders before it trusts the cluster file.
And a founding needs the vote of every founder, which one that knows better does not give: at first it did, see [the bugs](bugs-found.md).
What remains is that all of a shard's founders are blank and can reach nobody who knows better. Nothing can tell that from a first start.
