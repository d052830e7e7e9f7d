# A key was shown past a skipped deadline

**Found by** a review of [the rules for expiry in doubt](../1650-expiry-in-doubt.md#the-options).

**How it showed.** Every clock was corrected by two hours. A key whose `EXAT` lay within those hours was shown until an operator confirmed the step.

**The cause.** Deadlines that a step had skipped went by elapsed time. That is right for a lifetime, and the store cannot tell a lifetime from an absolute deadline.

**The fix.** That exception is gone. Every deadline between the two times is refused. Keys are still deleted only by elapsed time, and return if the clocks are set back.

**The test.** `no_key_is_shown_past_an_absolute_deadline_that_a_correction_has_skipped`. Nine older tests read a key during such a doubt. They now require the refusal, and that the key is still stored.

**The cost.** After most clocks have jumped, keys with lifetimes shorter than the jump are refused until the clocks are set back or confirmed. That was already so once the leader had restarted.
