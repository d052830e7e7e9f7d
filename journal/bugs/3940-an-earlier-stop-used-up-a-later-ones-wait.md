# An earlier stop used up a later one's wait

2027-01-10

**Found by** a second reading of [3720](3720-a-stop-beside-a-rebuild-stranded-puts.md), and shown on real nodes before any release had it.
Of five replicas, e0 had been stopped with SIGTERM. Then d0 rebooted, and c0 got SIGTERM while d0 still lacked 400 kB. The leader ended its term at once, and the shard stayed down, in three runs of three.
If e0 was killed instead, or on the build before 3720, c0 left after 0.9 s and the shard served.

**Cause.** A voter that is in no majority counts as remaining until a follower has been retiring for five leases. The leader keeps the phase that a follower last reported, so e0 had been retiring ever since it stopped.

**The fix.** Only a follower that has answered within a lease counts as retiring, as in the rest of that rule.

**The test** is the script `an_earlier_stop_does_not_shorten_the_wait_for_a_rebooted_voter`.
