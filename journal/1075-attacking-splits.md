# Attacking splits

A split could land only if it survived a tester who had not written it. This page lists what that tester found, and what held.

## What broke

Five of the six faults lie in one gap: a replica has split, and its node's placement does not show that yet. Look there first.

| Fault | Found by | Fix | Test |
|---|---|---|---|
| A child could stop for good. After a power cut, the saved placements lacked the order, so a node with an empty disk was ready without the unlisted child. The operator then replaced a second disk. | The promise check's `split-power-aimed-3`, seed 107005 | Readiness compares the replica's splits with the placement's shards, and needs no order. | `a_parent_is_not_ready_until_its_child_is_listed_even_if_a_restart_has_forgotten_the_order` |
| A backup could silently lack half of a shard. `ED.BACKUP BEGIN` checked the replica's slots, and the export then applied a split that was committed and not applied. | Reading | Apply first, then check. | `no_backup_is_taken_from_a_replica_that_is_about_to_apply_a_split` |
| After damage to a parent's files, its unlisted child had no contents. The start took it for the old layout's meta group, and wrote it over the node's real one. | Reading | A log that has the meta group is not converted. | `a_child_that_has_lost_its_parent_is_not_taken_for_an_old_meta_group` |
| `edkv inspect --export` of a node with an unlisted child made a backup that `edkv init` refused. | Reading | The labels count that child. | `an_export_restores_a_child_that_the_saved_placement_lacks` |
| `edkv recover` showed healthy replicas of a new child as lost, and its plan passed over the best. Nodes described only the groups of their own placements. | The simulator | They describe unlisted children too. | Seed 77,200,063 of `splits` |
| With no split at all, a Python feed that went on from a position began a thread for each shard: 1,025 threads in place of one, and 1.13 s to the first event in place of 0.01 s. | Reading | One question for each leader. | `through_splits.py` |

Torture's consumer had also become laxer in every scenario, since it filed each change by its key and not by its event's shard. It now does that only once shards split.

## What held

All on real processes, with a few megabytes of keys:

- **Syncs.** Each of four descendants, over two generations, lost a put in turn. `ED.SYNC` from either generation's receipt gave `LOST`, and so did Python's scopes. The client of `5e345bc4` got `LOST` or an error, and then stopped working, as documented.
- **The test of that rule** fails if the census skips the other half, and if it skips the grandchildren. No seeded bug guards the rule, since the simulator does not sync across splits.
- **Kills, reboots and empty disks amid splits,** with the command killed too: 29 splits with one replica, and 38 with five. None of 8,643 durable puts was lost, and every type and expiry was kept.
- **Paused leaders and old disks** through 30 splits gave no stale read. Blocked pops and stream reads were served in either half.
- Full disks, full memory, drains amid splits, a refounding afterwards, an upgrade from `5e345bc4`, and bad input.

## Wrong guesses

- A long backup's client might hear of the split, and then copy half a shard. One of 90 s failed as it should: an idle client does not refresh its map. The backup now keeps its own count anyway.
- A lone node took 4 s to serve after a second restart. So does `5e345bc4`.
- After repeated pauses of their home, shards stayed away for over 30 s. That also happens with no split, and was not traced.

## Not tried

A disk that is nearly full of the shard's own data, millions of keys, and a second split while a refounding has left a parent closed.
