# One machine's jump deleted synced keys

**Found by** independent testing of [the fix for lifetimes in doubt](2002-a-lifetime-began-in-doubt.md).

**How it showed.** A leader's boot clock and wall clock jumped ahead together by two hours, as after a resume with a bad hardware clock. Synced keys with an hour to live were deleted, in five runs of seven.

**The cause.** The shard's last known time is carried forward by the node's own boot clock, so it jumped too. It then ruled out a right clock, and the wrong one alone made a majority.

**The fix.** A gap between two readings does not advance the earlier end of that time, if the gap is over both a lease and half a second. The range then holds both clocks, so it rules neither out, and narrows no doubt towards the wrong one.
That alone still lost keys in one run of seven on real nodes, by a path that we did not trace. So a clock that is behind is no longer ruled out at all.
That path [was found later](2200-silent-clocks-jumped-with-the-leaders-own.md).

**The tests.** `a_jump_of_both_clocks_of_one_machine_erases_no_key`, and `a_right_clock_is_not_ruled_out_for_being_behind_the_last_known_time`.

**The cost.** Beside a clock that is behind and an absent replica, new lifetimes are refused after about 15 s, or at once after a pause or a sleep.
