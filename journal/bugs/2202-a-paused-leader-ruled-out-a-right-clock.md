# A paused leader ruled out a right clock

**Found by** independent testing of clocks on real nodes.

**How it showed.** One follower was down, and the leader's machine was paused for 8 s with its wall and boot clocks. A key that was then set with `EX 100`, and synced, had 92 s to live.

**The cause.** The shard's last known time runs on the leader's own boot clock, so it had stopped too. The follower's right clock was far ahead of it, and was [ruled out](2002-a-lifetime-began-in-doubt.md).

**The fix.** A report says how much of its clock is owed to steps. The last known time now makes room for the rest of every clock that it hears. So only a clock that has stepped, or that a majority has outvoted, can be ruled out.
That alone still failed on real nodes. After a sleep, the follower's first reports measure nothing, so the leader told it the old time, and the follower took its own clock for outvoted. A report that is too late for a measurement now still counts as a lower bound.

**The tests.** `a_leader_that_was_paused_with_its_clocks_shortens_no_life_once_it_hears_a_follower`, and `a_sleeping_leader_that_was_paused_with_its_clocks_convinces_no_follower`.

**The cost.** While a replica is down, new lifetimes are refused if the other follower's two clocks jump ahead together. To the leader, that looks the same as its own pause.

## What is left

Until the leader hears a follower, it knows nothing of its pause, and counts lifetimes from its own clock. The first reports that it reads may be as old as the pause, and show only a part of it.
On real nodes, writes that raced with the resume still lost 7 to 8 s of a pause of 8 s, in three runs of four. That is the window in which [its gets can be stale](../1590-old-copies-and-stopped-clocks.md). Only a round trip before each such write could close it.
`a_leader_that_was_paused_with_its_clocks_shortens_no_life_before_it_hears_a_follower` was expected to fail, until [a later fix](../2601-two-faults-of-one-machines-clocks.md).

A later run lost time in 4 tries of 12. Two of those were short by the whole pause, so no rule about reports can close the window.
`8d601802` seemed immune, but it reads its boot clock past the preloaded library, so that clock never stopped. That comparison shows no regression.

The answer that confirms a sync does show the pause. But the follower has stored the entry by then, and any later leader confirms it, so to withhold one reply is not enough.
A repair would have followers store nothing until they have measured their leader's clock afresh, and have the leader drop or amend what they refuse. We have not built that.
