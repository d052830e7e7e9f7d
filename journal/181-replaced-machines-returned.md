# Two replaced machines returned, and elected a lagging replica

2027-01-05

## How it showed

By reading, and then in a script. Two machines of three are replaced in turn, and a put is synced on the two new ones. Both old machines return with their freshness markers.
Neither counts as verified, but with the third replica they are every voter, and elect it without the put. The documents said that no protocol could detect this.

## The cause

A unanimous election counted only empty and damaged disks as losses. Yet the candidate could tell: each old machine claims an admission that its membership has replaced.

## The fix

Such a vote counts as a loss, if the candidate knows that the later admission has committed. A returned machine that meets a replica which a move has deleted is stopped by
[the roll call](../docs/internals/protocol.md#the-roll-call).

## A loss that a crash brought back

`raft` 31032889 then stopped a shard of five with two lost disks. A third machine had returned, was admitted again, and reported itself verified. It crashed before that was on its disk,
and so claimed its earlier admission again, and counted as a third loss. It now reports the earlier admission until the write ends, as a replica does with any other loss. That costs it one flush.
The script `a_returned_machine_is_verified_only_once_its_disk_says_so` fails without this.

At first only a candidate counted them. A deposed leader that had not yet stepped down took the two as every other voter, and confirmed a sync without the put. A leader now counts one too,
if it has heard the replacement as verified. Without that condition, `raft` 4157 and `node` 739 stopped as described below.

## What remains

A candidate that holds the last admission, but never heard that it committed, misses that loss. We first counted uncommitted admissions too. The simulator then stopped
shards that had only one lost disk (`raft` 4157 and `node` 739, at that commit), where a replacement had come and gone before it was verified. The candidate cannot tell the two apart.
`two_replaced_machines_elect_no_replica_that_missed_the_last_admissions_commit` is expected to fail.

A deposed leader that has not heard one of the replacements in its own term misses that loss too, and confirms puts until it steps down.
`replaced_machines_that_return_confirm_no_deposed_leader_that_never_heard_one_replacement` is expected to fail.

An old machine that has rebooted is an old disk, and a majority of those looks like a power cut.
The simulator still returns only one machine at a time, and none after a move.

## The test

The scripts `data_loss/replaced_machines_that_return_count_as_lost` and `data_loss/replaced_machines_that_return_confirm_no_deposed_leader`. Both fail without the fix.

## The cost

The shard stops until the new machines are back, or an operator recovers it. No format changed. Nothing was measured.
