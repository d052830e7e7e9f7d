# A new leader counted on its dead predecessor

2027-01-10

**What showed.** Tracing of slow takeovers found shards that were down, and yet waited for a permit to catch up their only other voter. On twelve servers, one such shard got no entry for 30 s. No answer was wrong.

**The cause.** A leader skips the queue if its current followers are too few, and counted those itself. A new leader takes every follower for current. It also subtracts a follower's shortest round trip from its silence,
and one that has never answered has an endless round trip. So the dead leader was current, and never silent. The count also included unverified voters, so the dead node's return did not help.
The other sign, an old tail, never comes before the first commit.

**The fix.** The leader asks the protocol's own quorum rule, which knows of both.

**The test.** `a_new_leader_does_not_count_on_its_dead_predecessor`, in the overload simulator. Its last shard took 3.0 s before, and takes 1.2. No test has the unverified voter.
