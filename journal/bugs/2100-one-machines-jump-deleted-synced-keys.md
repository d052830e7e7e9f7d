# One machine's jump deleted synced keys

**Found by** independent testing of [the fix for lifetimes in doubt](2002-a-lifetime-began-in-doubt.md).

**How it showed.** A leader's boot clock and wall clock jumped ahead together by two hours, as after a resume with a bad hardware clock. Synced keys with an hour to live were deleted, in five runs of seven.

**The cause.** The shard's last known time is carried forward by the node's own boot clock, so it jumped too. It then ruled out a right clock, and the wrong one alone made a majority.

**The fix.** A gap between two readings does not advance the earlier end of that time, if the gap is over both a lease and half a second. The range then holds both clocks, so it rules neither out, and narrows no doubt towards the wrong one.
To delete the rule that rules clocks out would have left that narrowing, and refused every new lifetime beside one wrong clock and an absent replica.

**The test.** `a_jump_of_both_clocks_of_one_machine_erases_no_key`.

**The cost.** After a pause or a sleep, a clock that is behind by less than that time is not ruled out. If a replica is absent too, new lifetimes are then refused.
