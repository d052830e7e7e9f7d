# What the clocks cannot show

2027-01-09

Three faults of most clocks still delete keys early. Only the argument for drift has held. A second reader refuted the one for a small step, and [a third](2400-the-proofs-read-again.md) the one for a boot, so those two are known issues.

## A boot with clocks ahead

Run 1: the power fails for a minute, and the clocks come back two hours ahead. Run 2: the power fails for two hours and a minute. Every file, clock and message is the same.
To refuse in both would leave expiry in doubt after every power cut until an operator acts, and a cluster must restart by itself.

**If one clock disagrees,** run 2 has one clock that stood still without power. We tried refusing there, in the commit "clocks: attempt to doubt a boot that one clock disputes". A boot counted as a step, and unchecked clocks confirmed no time that another clock had not reached.
The key of `clocks_that_boot_wrong_together_expire_nothing_early` was then kept. But the simulator's `node` target failed with seed 397: most of five nodes had restarted beside one clock that was behind, and the shard refused its keys for good, with every replica up.
A minority's fault must not stop a shard, so the next commit removed the rule.

**If the clock that disagrees has run all along,** and had agreed with the others, the runs do differ. But a report does not say whether its clock once agreed, only that it was not ahead, and its format is fixed in version 3. That case is a known issue.

## Drift, and small steps

A time daemon that slews the wall clock slews the boot clock with it. Run 1: the source of time is wrong, and draws every clock ahead. Run 2: the clocks were behind, and the source draws them right. The nodes read the same, and run 2 is ordinary use.

A step shows, but not whether it was right. Time daemons step each clock soon after a boot, by what it lost without power. To wait for an operator in both runs would again stop a cluster after a power cut. But that is no proof, since the shard could refuse for a time and need no operator. [One such attempt failed](bugs/2003-a-small-step-was-believed-at-once.md).
The limit of 10 s is a choice. To move each earlier lifetime by the step would be exact, but the store would have to tell lifetimes from absolute deadlines, which needs a new format.
