# A sick leader's late probes held up an election

**Found by** CI, in `raft` seed 257769594429414.

**How it showed.** A leader on a very narrow link stopped its shard for over 3 s.

**The cause,** from the trace. Each follower got a message from the leader's queue every 100 to 200 ms.

- The followers passed their link tests and began three pre-votes. A late message from the leader ended each one.
- The fourth pre-vote won, but the voter then heard another probe, and gave no vote.
- The candidate's term deposed the leader before its deadline. The leader had the longest log, so it campaigned at once and got the pre-votes, over the same narrow link.

**The fix** and its test are in [a later page](2320-sick-leaders-that-outlasted-three-seconds.md).
