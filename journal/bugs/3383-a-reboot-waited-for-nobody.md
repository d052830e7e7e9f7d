# A reboot waited for nobody

2027-01-10

**How it showed.** Until an upgrade was finalized, the systemd unit delayed each reboot by 25 leases, and the node warned of an absent node although all were up.

**The cause.** Before cluster version 4, a follower may not ask its leader whether it may reboot. The stop waited for the answer anyway.

**The fix.** Before that version, the stop prepares nothing, and logs that.

**The test.** `a_stop_before_a_reboot_waits_for_nothing_until_the_upgrade_is_finalized`.

**The cost.** The shards that the node leads did get ready, and now do not. The manual never promised that, and 0.1.0 did not do it.
