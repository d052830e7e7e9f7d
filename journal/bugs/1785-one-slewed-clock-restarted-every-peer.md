# One slewed clock restarted every peer

**Found by** independent testing of [the check for lost time](../1590-old-copies-and-stopped-clocks.md#a-restored-machine).

**How it showed.** One node's clock was slewed ahead by 2 s, at chrony's default rate. Within a minute both other nodes started again as after a reboot, and seven acknowledged puts were lost. A counter that ran 3% fast did the same.

**The cause.** A time daemon slews the boot clock too, by up to a twelfth. The check allowed half a second and a hundredth, over a minute. When one clock gains, every other seems to have lost.

**The fix.** Handshakes show the boot clock less its slewing. Nodes also compare every 4 s, in which a difference of a tenth stays under half a second. The allowance is unchanged.

**The tests.** `a_clock_that_a_time_daemon_has_slewed_restarts_no_peer` and `a_connected_peer_whose_clock_is_a_tenth_fast_stops_nobody`. A preloaded library stands in for the daemon.

**What is left.** A boot clock that jumps ahead still restarts its peers, as does a fast counter after a gap. Two nodes that agree could outvote the third, but two machines that were restored together agree too.

**The cost.** Up to five handshakes a second on a node with under 240 peers, even if idle.
