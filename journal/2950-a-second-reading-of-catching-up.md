# A second reading of catching up

A second reader traced two failing seeds, and read the work of [2890](2890-catching-up-in-a-queue-and-in-steps.md). Neither failure came from that work.

## Shards left a slow disk one after another (`memory` 9000472)

A leader's unflushed entries count against its node's memory for windows. When the disk turned slow, one shard filled that share, and the others' large writes waited.
Those shards had no unflushed entry, so they saw no fault. After eight leases the first shard resigned, the second filled the share, and so on. Three shards left at 1.6, 3.2 and 4.8 s.

Shards already resign together when one's large writes have stalled, but only uncommitted writes counted. Now writes that the leader has not flushed count too.
The stall is dated by the last poll, since the last review of the budget may be a whole deadline old. All three shards now leave at 1.6 s, with nothing lost.

A shard whose small writes fill the share still tells no other shard. That case was not tried.

## The simulated operator ignored a refusal (`splits` 9000120)

All three disks were emptied within a second, just after a split. One node had by then been sent the parent's half, and never got the child.
No node had the whole shard, so `NoCopy` was right: it asks for `--from` or `--empty`. The simulated operator took that half for a copy, and never chose.
It now sees for itself that the child is gone. It does not go by the refusal, so a false `NoCopy` still fails a run. No checker has changed.

`edkv recover` cannot keep such a lone half.

## Read, with no bug found

- **Permits.** A place ends with its term, its transfer, or a change of the replica's life. A shard on another worker queues there anew. A leader with a follower that is behind never sleeps, so it asks again at each turn.
- **A second fault.** A voter that commits need gets entries with no permit. Its snapshot passes the queue, but waits for one of the two that are under way.
- **`ED.RESUME`.** A shard and its descendants at any depth have the slots that it was born with, which are one range. So the shorter search ends the same refusals.
- **Pace 8.** A node accepts only the snapshots that fit its memory together. Narrow links were not tried.
- **A standby's first copy** also goes at `move_rate`, and has no budget of steps. It runs on a thread of its own, but may now fill a link. The manual says so.

`a_drain_moves_leaders_first_within_their_zone_and_at_the_pace` is as strict as before: it names the pace that it used to get by default.
The quick tests of moves and repair with real processes passed once with the new defaults.

Another reader, who wrote neither, checked the change to the simulated operator. It only adds a case in which the operator may choose another source, as a real one would after `NoCopy`. No checker or bound has changed.
