# A rebooted peer forgot the clocks

2027-01-09

**Found by** a review of [the guard for restored machines](1593-a-restored-machine-passed-for-current.md).

**How it showed.** A machine's boot clock went back, as in a restore with its memory. Its only running peer had rebooted since they last met, and accepted it however much time it had lost.

**Cause.** A new incarnation dropped its saved exchanges, since their times were by another clock.

**Fix.** It keeps each peer's last reading, and takes its own start as the time of that exchange. At least so much time has really passed, so no sound peer is blamed. It does not judge its own clock by such an exchange.

**Tests.** `a_peer_that_has_rebooted_notices_a_machine_that_has_lost_time` and `a_peer_that_has_rebooted_counts_the_time_since_its_start`.

**Cost.** None was seen.

**What is left.** The peer cannot count the time from its last saved exchange to its start. Only its wall clock could tell, and one that booted ahead would then restart every other node.
A peer that has never met the machine since the machine booted has no reading of that clock. A third node would have to pass one on, which we have not tried.
