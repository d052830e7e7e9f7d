# A restored machine passed for current

**Found by** [a second reading](../409-a-second-reading.md) of the known issues.

**How it showed.** With c0 away, a0 and b0 synced puts. a0 died, and b0 went back to a snapshot with its freshness marker. b0 and c0 then served without the puts.

**The cause.** Only a witness that had heard of the later state could accuse b0, and `--vmclock` was off by default.

**The fix.** Each handshake [compares boot clocks](../1590-old-copies-and-stopped-clocks.md#a-restored-machine), and a node that has lost time starts again as after a reboot. The node watches `/dev/vmclock0` by default.

**The tests.** `a_restored_machine_makes_no_majority_with_a_replica_that_missed_a_synced_put`, and `no_pause_partition_or_step_of_the_wall_clock_keeps_a_bare_majority_from_serving`.

**A mistake in the first form.** It compared readings of two incarnations of a peer, so a disk that moved to a host with a longer uptime would have restarted the other nodes. `a_reboot_of_either_end_is_no_lost_time` showed that.

**The cost.** A machine that was only paused with its clocks for over half a second restarts too, and counts as rebooted. Each node repeats its handshakes, and writes one small file, once a minute.
