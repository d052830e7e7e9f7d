# A follower that reported passed for silent

2027-01-10

**Found by** the simulator's fixed seeds, as `feed-keys` seed 29, once other changes had altered that seed's course. A shard took no write for 46 leases. No put was lost, and no answer was wrong.

**The cause.** The leader's link was narrow, and one follower's messages queued for over five leases. That follower answered only old rounds, so the leader took it for silent, although it answered each question about the stall at once.
With too few followers to take over, the leader's deadline stood still. A follower's word that it waits counted only after a challenge had been met, and no challenge is sent while the followers are too few.
So the leader kept the lead through a pause of 13 leases, and then took five more large writes.

**The fix.** A follower's word that it waits also counts once that follower has reported in this inquiry. A leader still resigns for its links only after a follower's have passed their check.

A first attempt counted the writers' earlier wait towards the limit for narrow links. It changed nothing, since the clock of that limit was the one that stood still.

**The test** is that seed, in `a_follower_that_reports_from_behind_a_queue_could_take_over`.

**The cost.** The deadline now runs where it stood still, so a leader whose bytes have stopped can resign, and lose its tail, where it used to keep its shard waiting.
Independent testing ran 3,500 new seeds of five targets with and without the fix. Four targets lost the same puts. `long-faults` lost 669 against 666, with three more cut epochs, which were not traced. On real nodes, an overload on narrow links caused no election.
