# One boot clock restarted every peer

**Found by** independent testing of the check for lost time, as the rest of [an earlier bug](1785-one-slewed-clock-restarted-every-peer.md).

**How it showed.** One node's boot clock jumped ahead, or ran fast through a partition. Every peer started again as after a reboot, so a minority's fault lost unsynced puts.

**The cause.** Two clocks cannot show which of them has moved, and each node believed any one peer.

**The fix.** A node that one peer's clock accuses first compares clocks with its other peers. It goes on if a majority of each of its groups, itself included, has kept pace over the whole time in question. Two restored machines of five cannot clear each other.
Those comparisons allow for no drift, since a long gap would hide the loss. The node then tells the overruled peer to forget their last exchange.

**The tests.** `a_peer_whose_boot_clock_jumps_ahead_stops_nobody`, `no_minority_and_no_peer_that_missed_the_loss_wins_an_appeal`, and `a_boot_clock_that_jumps_ahead_restarts_no_peer`.

**The cost.** A restored machine starts again up to 2 s later. If most of each of its groups were restored to the same moment, only a witness can now accuse it. Before, those machines counted as rebooted, and served once every replica was up.

## What is left

**With the third node of three down, the accused node still starts again.** Run 1: a is dead, and c's clock jumps ahead. Run 2: a and b sync a put, a dies, and b is restored to before the put. b and c read the same clocks in both, and to go on would lose a synced put in run 2. So b waits in both.

**A peer that was first met after the last good exchange vouches for nothing,** since the restore may have come before that meeting. This lasts for one comparison after a reboot.
