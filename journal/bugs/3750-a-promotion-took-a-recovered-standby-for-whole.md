# A promotion took a recovered standby for whole

2027-01-10. This closes [an open bug](3648-a-recovery-of-shard-0-forgets-an-import.md).

**Found by** independent testing of recoveries. After a recovery of shard 0 and `edkv follow`, a plain `edkv promote` exited with 0 and lacked an import's keys.

**Cause.** An empty note meant that every import had succeeded, and a recovery can empty the note. Two siblings had the same cause, and both were reproduced. A recovery of any shard can erase the keys of an import that has finished and left the note. And one between a promotion's stop and its second step erases the note that this step reads.

**Fix.** The placement, which no shard's recovery erases, shows which shards have been recovered. `edkv promote` refuses unless the note names each such history. Only an import of every key with `--replace --delete`, or with `--follow`, writes that, once it has copied them all. A recovery after the stop needs `--force`. The note is JSON, and gains a field only after a recovery.

| Option | Why not |
|---|---|
| `edkv follow` leaves a doubt in the note | The shard takes no note until it follows, so a command that is killed in between leaves none |
| Any later import lifts the doubt | Nobody knows which patterns and sources were erased |
| The note keeps every finished import | It has no bound, and shard 0 can lose it |

**Cost.** A standby of several sources, or of a `--match`, needs `--force` after any recovery, even one from before it became a standby. So does a recovery from nodes that have missed the promotion, since their state is that of nodes which have missed an import. `a_recovery_from_a_replica_that_missed_the_promotion_revives_no_standby` now expects that refusal. An import of an earlier build lifts no doubt.

**Left.** A refounding from a placement that is older than the first `edkv follow` still makes a primary, and `edkv promote` then has nothing to do.

**Tests.** `a_recovery_of_shard_0_lets_no_unfinished_import_be_promoted`, `only_an_import_of_everything_makes_up_for_a_recovery_after_a_finished_one` and `a_recovery_in_the_middle_of_a_promotion_needs_force`. Without the fix, `edkv promote` exits with 0 in each.
