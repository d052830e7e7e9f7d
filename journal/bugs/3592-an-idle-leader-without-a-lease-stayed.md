# An idle leader without a lease stayed

2027-01-10

**Found by** [a sweep of the simulator](../3599-sweeps-before-the-release.md): `memory` seed 35915300198, and `field-expiry` seed 35920000987. A shard served nobody for as long as its leader's link was very narrow.

**The cause.** The leader's small messages queued for three or four leases. So it had no lease, and its followers' answers were all too old to show that they could take over.
They did say that they were waiting, but that counted only after a link check, and the leader asks for a check only of followers that could take over.

**The fix.** A follower's word that it waits is enough if the leader has no tail to lose.

**The test** is the first seed, in `an_idle_leader_whose_probes_wait_for_leases_resigns`. The second seed's outage fell from 66 leases to 22, which is still too long: [the leader's release waits in the same queue](3596-a-link-too-narrow-for-a-release.md).

**The cost.** If every link has such queues, idle shards change their leaders for nothing. They serve nobody either way.
