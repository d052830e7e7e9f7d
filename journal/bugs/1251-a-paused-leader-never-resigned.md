# A leader whose log waited for checkpoints never resigned

**Found by** independent testing of the core.

**How it showed.** With flushes of 200 ms on the leader's node, all of its shards refused puts for 18 to 25 s at a time. With a hung checkpoint they did so for good. `edkv status` said healthy.

**Cause.** The log pauses when its files reach their ceiling. The leader's health and the status went by the age of the oldest unflushed write, and a paused log has none.

**Fix.** `DiskSpace::wait` gives the age of the pause too. A follower whose own log is paused counts as busy, so it is not handed the lead, and no leader resigns in its favour.

**Test.** `a_leader_whose_checkpoints_hang_is_replaced_and_the_status_names_its_disk`.

**Cost.** Puts still wait for eight leases before the leader resigns. A slow home regains the lead once its log has room, so that wait can recur.
