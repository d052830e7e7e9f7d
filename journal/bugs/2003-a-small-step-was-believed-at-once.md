# A small step of every clock was believed at once

**Found by** a review of [the rules for expiry in doubt](../1650-expiry-in-doubt.md#the-bounds).

**How it showed.** Every clock stepped ahead by 8 s, and a lock with 6 s to live was deleted at once.

**The cause.** All voters together confirmed any step of up to 10 s, so that an ordinary correction needed no operator.

**The fix.** The shard takes such a step up by a sixteenth of the time that passes. That is the drift which it must allow each clock anyway, and less than chrony's slewing. So the lock loses at most a sixteenth of its life, and the last second, which any step is granted.
A key that outlives the whole process still loses the step, [as it would to a slew](../2004-what-the-clocks-cannot-show.md#drift-and-small-steps).

**The tests.** `a_small_step_forward_is_taken_up_slowly_once_every_voter_has_made_it`, which replaces a test that required the early delete, and `a_sleeping_shard_takes_up_a_small_step`.

**The cost.** New lifetimes and deadlines in doubt are refused for 16 s after a step of 2 s, and for 144 s after one of 10 s.
