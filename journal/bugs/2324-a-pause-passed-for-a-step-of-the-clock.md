# A pause passed for a step of the clock

2027-01-09

**Found by** a sweep of the simulator, in `node` seed 9400100241.

**How it showed.** Every clock was right, but a new leader's range of times began 3.1 s in the past. It would have refused to show keys whose deadlines lay in that range. No key expired early.

**The cause.** A follower woke from a pause, and took the shard's time from a measurement that was made before the pause. It compared that with its present wall clock, and so reported a step of 3,063 ms.
With the third node paused and the leader just restarted, no other clock could confirm the time.

**The fix.** A measurement that is over half a second old cannot show that a clock is ahead. The next one can.

**The test.** `a_follower_that_wakes_from_a_pause_does_not_doubt_its_right_clock`

**The cost.** None is known.
