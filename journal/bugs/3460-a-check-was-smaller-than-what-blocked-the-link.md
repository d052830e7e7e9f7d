# A check was smaller than the message that blocked the link

2027-01-10

**Found by** the simulator's drawn seeds: `memory`, seed 237818964410493. Every link blocked at messages of over 1,400 bytes, so no other leader could do better. Yet shard 1 lost 5 puts, against [the rule of progress](../2580-only-a-lack-of-progress.md).

| Time, in ms | What happens |
|---|---|
| 21,811 | The fault begins. Node n0 leads shards 1 and 2, and shard 2 takes a value of 3,447 bytes. That entry blocks n0's connections to n1 and n2. |
| 21,823 to 22,046 | Shard 1 takes five small puts, which wait behind it. Its large writes are not accepted, so its whole tail is 542 bytes. |
| 23,053 | Both leaders ask their followers for a check: shard 2 for 3,537 bytes, and shard 1 for 542. |
| 23,059 | The check of 542 bytes from n2 to n1 passes, and n2 tells shard 1's leader. |
| 23,436 | That leader resigns, and n2 cuts the epoch. Shard 2's checks pass only when the fault ends, so it keeps its leader and its tail. |

**Cause.** `Leader::review_health` sizes the check by `Sample::of_tail`, which sees only that shard's entries. But shards share a connection, so the message that is stuck can be another shard's.
The follower then proves only that its link carries what the leader's would have carried too.

**How likely.** A check is never under an eighth of a batch, which is 128 bytes in this run, and 32 KiB on a server. So a wrong MTU on every link fails every check, and loses nothing in this way.
The paths must pass 32 KiB and block at some larger size. The loss is of unsynced puts, and a sync reports it. This was read in the code, and not tried on real nodes.

**Not new.** 0.1.0 also sizes the check by the shard's own tail. The seed was not run on older commits, where it may take another course. Three recent changes have no part in the steps above:

- The turn at retrying for a held campaign needs a death notice, and nobody died in this trial.
- [Putting off a sick node's checks](../3401-link-checks-of-a-node-that-leaves.md) needs over three voters, and the shard had three.
- [The turns at the memory](3402-turns-at-the-memory-went-unused.md) decide which writes are accepted, so they may have shaped this tail. They do not touch the check.

| Option | Verdict |
|---|---|
| **The check is as large as the largest message that any of the node's leaders cannot get through** | Chosen |
| The followers use the largest size that the leader's node has asked for | The small check can pass before the large one is asked for |
| A leader with only small entries never resigns while another shard's are stuck | If only its own links are faulty, its shard would stop for as long as they are. |
| Every check is as large as the largest write | That is 16 MiB for each follower, on links that may be narrow. |

**The fix.** A leader whose links have carried no batch for a lease tells its node's `LinkChecks` the size of its stuck message. That is two leases before a leader asks for a check. The size is kept for ten leases, so it outlasts its sender's term. No message changes.

**The tests** are `a_small_put_behind_a_large_write_is_given_up_only_if_other_links_pass_the_large_one`, and three seeds in `small_puts_survive_behind_another_shards_large_write_that_no_link_passes`.

**The cost.** A shard's check can be larger, but the other shard asks for that check anyway.
