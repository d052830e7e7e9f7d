# A stop beside a rebuilding node stranded puts

2027-01-10

**Found by** independent testing of replicas, on real nodes. c0 had returned with an empty disk and was receiving its snapshot, and b0, a0 and c0 got SIGTERM in turn.
b0 exited with 0 after 1.8 s. a0 went on acknowledging puts that could never commit, and exited with 1 after 12 s, with 16 of them on its disk alone.

**Cause.** Two rules counted the remaining voters differently. `is_quorum_leaving` took any voter that answers and stores, so it saw no reason to end the term. `shutdown_acks` took only fit ones, so it did not let b0 go.
b0 heard nothing, and left after its eight leases. An unverified voter grants no lease, so a0 then lost the lead, and the rebuild stopped too.
A voter that is suspended or written off, and has returned, is in no majority either, and was miscounted in the same way.

| Option | Verdict |
|---|---|
| A voter remains only if it counts in a majority now | A node that has just rebooted is unverified for a moment. A rolling restart that met that moment would stop the shard until the next node was back. |
| A voter remains only if it is fit | A verified voter that is behind does grant a lease, and commits go on once it has caught up. The shard would stop for nothing. |
| The follower stays until the rebuild has ended | That can take minutes, and a service manager would kill the node first. |
| **A voter remains if it counts, or until a follower has been retiring for five leases** | Chosen. That leaves three leases for `Draining` to reach the follower. |

**The fix** uses `Member::counts_with`, which is the quorum's own test. No message changes.

**The tests** are `a_follower_that_stops_beside_a_rebuilding_one_strands_no_put`, which left 181 puts without the fix, and `a_follower_that_stops_beside_one_that_is_nearly_rebuilt_leaves_the_shard_serving`, which guards against the first option.

**The cost.** A rebuild that would have ended between the fifth and the eighth lease of a stop no longer keeps the shard serving.
