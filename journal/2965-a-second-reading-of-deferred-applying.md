# A second reading of deferred applying

2027-01-10

A second reader had a quarter of an hour for [2861](2861-one-role-for-each-core.md), and mostly read.

## Found and fixed

**A returning home was handed the lead before it had applied its log.** The bound of 20 ms limits a follower's debt only while entries arrive at the leader's pace.
A follower that catches up gets any amount of work in one message. It deferred a thousand slow entries and counted as ready, and the shard paused for 148 ms of simulated time, where the test allows under 10.

Entries that arrive already committed are now applied at once, as in 0.1.0. The other option was to end the deferral when a step runs out of work, but the follower's answer can leave before its first step.
The effect on a full node was not measured. A follower that lags there now applies on its worker.

## Tests

- **No test held the rule that a new leader serves nobody before it has applied its log.** `a_new_leader_serves_nobody_until_it_has_applied_its_log` does. It fails when that condition is taken out.
- **`replication_is_behind_until_every_task_has_rested` had to go,** since the rule changed. But its replacement was weaker: it passed when a quick task hid a slow one's lag, when a pause ended the lag, and when a rest did not.
  `only_its_own_rest_ends_the_lag_of_a_task_that_leaves_work` fails for each of those.
- Every mutant still has its hook. None was run.

## Open

- **The beat costs clients that wait for each put a third of their rate.** With 24 plain connections, durable puts and a round trip of 4 ms, 0.1.0 answered 12,900 a second on 1.8 cores, and this build 8,600 on 1.5.
  That is one run each on a very busy machine. The nodes had cores to spare, so the beat might better wait until they are short of them.
- Slow entries that a follower has held for long, and that then commit together, can still pass for a small debt for 20 ms.

## Read in vain

Checkpoints, snapshots, splits, backups, recoveries, replica reads, a standby's batches and reports either apply the deferred entries first, or need a serving leader.
The queue of deferred shards does not depend on a shard's worker, or on its being awake.
