# A link too narrow for a release

2027-01-10. **Open.**

**Found by** [a sweep of the simulator](../3599-sweeps-before-the-release.md), such as `memory` seed 35914300134. A shard took no write for over fifteen leases. No put was lost, and no answer was wrong.

**The cause.** A node leads several shards, and its link cannot carry four small messages a lease for each follower of each. Its probes, questions and heartbeats then queue for many leases, although they slow down.
The followers wait while its bytes arrive, since an election would lose its tails. Whatever would end that wait is in the same queue: the leader's release, or its word that it has restarted.
With five replicas, a second such node keeps the others waiting too, by requests that it queued long ago. Most of the failures have two such nodes.

| Attempt | Result |
|---|---|
| [A leader with no tail takes a follower's word that it waits](3592-an-idle-leader-without-a-lease-stayed.md) | Kept. It mended three of four such seeds. But 11 of about 1,000 trials on such links still fail |
| [A follower ignores other voters' requests once the leader has restarted](../attempts/3596-ignore-a-voters-late-request.patch) | The seed above still failed. Only one follower had heard of the restart |
| Followers wait for fewer than forty leases after a sign of a queue | Not built. It would lose the tails that [the rule of progress](../2580-only-a-lack-of-progress.md) keeps |
| A connection drops a queued message when a newer one of its kind follows | Not built, and the one to try. It needs the same in the server's connections, where the kernel holds the queue |

**The test** is `a_leader_whose_link_cannot_carry_its_release_is_replaced_within_fifteen_leases`, which is expected to fail.
The simulator reports an outage with several shards on such a link as `choked-outage`. The test of drawn seeds passes over a seed that breaks only that rule, and every other test and sweep still fails for it.
