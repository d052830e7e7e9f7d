# A small step of every clock was believed at once

**Found by** a review of [the rules for expiry in doubt](../1650-expiry-in-doubt.md#the-bounds).

**How it showed.** Every clock stepped ahead by 8 s, and a lock with 6 s to live was deleted at once.

**The cause.** All voters together confirmed any step of up to 10 s, so that an ordinary correction needed no operator.

**Not fixed.** `a_small_step_of_every_clock_expires_nothing_early` is expected to fail.

## An attempt that failed

In the commit "clocks: guess no skipped deadline or new lifetime, and take up a small step slowly", the shard took such a step up by a sixteenth of the time that passed, and refused new lifetimes meanwhile. Independent testing found that the refusal could last for ever, so we removed the rule:

- The count began again whenever a follower was silent for a lease, or the leader changed. Test: `a_follower_that_pauses_now_and_then_keeps_no_small_step_in_doubt`.
- Two steps of 6 s added up to a large one, which needed an operator. Test: `two_small_steps_within_a_minute_need_no_operator`.

Another attempt would have to keep its progress in each replica, and not in the leader's count.

The rule also failed the simulator's `node` target, with seed 8000000141, where a key outlived its deadline by 55 ms or more. A later trace showed why. Both followers' monotonic clocks ran slow, which looked like steps of 2.6 s and 8.2 s.
The leader had just restarted, so its own clock confirmed nothing, and the slow take-up held the shard's time 1.6 s behind. Nothing expired early. Any rule that holds back a small step must meet that case too.
