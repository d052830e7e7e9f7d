# A planned switchover

2027-01-10

## The problem

Moving the primary to [its standby](2820-a-second-region.md) took a forced promotion. The operator had to stop the writers and judge the lag by hand, and the old primary then copied everything again.
Only the chosen option of each choice below was built.

## The choices

**Ending is a role.** A stopped shard still expires keys, so its keys would drift from those that the standby opens with, and it could not follow without a copy. An *ended* shard is frozen as a copy is.
It keeps its reign's id, so the standby's positions stay valid. There is no drain: the role's entry commits behind every write that the leader has taken.

**The next link and the next reign follow from the order to end.** So no id has to be stored or passed on, and a second run of the command finds the same ones.

**The old primary's position is a symbol,** "the start of the next reign", since that reign's first entry does not exist yet. The new primary remembers in memory which entry opened it.
A replica that has not applied that entry itself sends a snapshot, which costs time only. Storing the index would have changed the format of snapshots.

**The standby halts before it opens, and logs `durability remote` meanwhile.** If both came in one step, a leader with an old placement could have the role and lack the rule.

**The new primary's relay tells the old one to follow.** The command could, but then a killed command would leave the new primary without a standby, and under `remote` without confirmations.

**The lag must be shorter than the command's own age.** A short lag may be from just before the link was cut, and the source would then end for nothing.

**An ended cluster shows only its next link's id.** Our clients then wait for the new primary, where they would have failed with `READONLY`.

## What was measured

Three switchovers in a row, with [the load and the regions of the last page](3080-durability-remote.md#what-was-measured) under `durability remote`. From the old primary's last `DURABLE` write to the new one's first took 0.73, 0.63 and 0.67 s.
The command took 1.0 to 1.2 s. Nothing was measured at 2,048 shards.

## What is left

Old receipts still get `ERR`, so a sync that spans a switchover fails although nothing was lost. A recovery in the middle of a switchover makes the command refuse, which was only read.

## The tests

The simulator's `regions` switches over amid its faults. It compares the keys with which each shard opens with those that every replica of the old primary ended with, and then checks the old primary like any standby.

An end-to-end test failed in two of its first twelve runs, on an older race. `edkv follow` knew its own cluster by the id that it had first seen, and an old primary that was deposed just then showed another. The command now knows it by its first id throughout.
In a third run the node closed the command's first connection as it was deposed. The command then says so and changes nothing, and the test now waits for the new id.
