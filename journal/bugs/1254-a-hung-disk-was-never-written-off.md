# A hung disk was never written off

**Found by** independent testing of the core.

**How it showed.** One follower's disk had hung for five times `write_off_after`. The other follower rebooted, and the shard confirmed no put again.

**Cause.** The wait for a write-off began anew at each answer.

**Fix.** A voter that [has stored nothing](../1250-a-replica-is-judged-by-its-flushes.md) for that long is written off too. That page has the cost.

**Test.** The script `a_voter_that_answers_and_stores_nothing_is_written_off`.
