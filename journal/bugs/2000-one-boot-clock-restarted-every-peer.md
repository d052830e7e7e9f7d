# One boot clock restarted every peer

**Found by** independent testing of the check for lost time, as the rest of [an earlier bug](1785-one-slewed-clock-restarted-every-peer.md).

**How it showed.** One node's boot clock jumped ahead, or ran fast through a partition. Every peer started again as after a reboot, so a minority's fault lost unsynced puts.

**The cause.** Two clocks cannot show which of them has moved, and each node believed any one peer.

**Not fixed.** `a_peer_whose_boot_clock_jumps_ahead_stops_nobody` was expected to fail, until [a later fix](../2601-two-faults-of-one-machines-clocks.md).

## An attempt that failed

In the commit "lost time: let a majority outvote one boot clock that has jumped", an accused node went on if it had kept pace with a majority of each of its groups. Independent testing found two faults, and we removed the rule:

- Two machines of three that were restored together cleared each other, where the third had stopped them before. That could lose synced puts. `two_machines_of_three_that_were_restored_together_do_not_clear_each_other` failed with the rule.
- A second accuser ended the appeal at once. So one machine with two nodes still restarted every peer.

## What the clocks cannot show

**With one node of three down.** Run 1: a is dead, and c's clock jumps ahead. Run 2: a and b sync a put, a dies, and b is restored to before the put. b and c read the same clocks in both, and to go on would lose a synced put in run 2. So b waits in both. A second reader found that this holds.

**With all three up.** Run 1: c's clock jumps ahead. Run 2: a and b are restored to the same moment. Again the clocks read the same, and a restart of sound nodes is the lesser harm. No second reader has checked this case.
