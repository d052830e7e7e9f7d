# A lifetime that began in doubt was too long

**Found by** a review of [the rules for expiry in doubt](../1650-expiry-in-doubt.md#what-is-left).

**How it showed.** One clock was wrong, and one replica had been down for a minute. A key that was set with `EX 1` then lived for several seconds. After a jump of most clocks that was later undone, a key gained the whole jump.

**The cause.** A lifetime counted from the later end of the doubt, and kept that deadline if the earlier end proved right.

**The fix** has two parts.

- A clock that is over half a second ahead of the shard's last known time must be wrong. Only a minority may be wrong, so each such clock leaves one fewer to outvote. One wrong clock and one absent replica now leave no doubt. At first this [trusted a jump of the boot clock](2100-one-machines-jump-deleted-synced-keys.md).
- Where doubt remains, a new lifetime is refused. The limit is half a second and three leases, since a leader whose own clock is wrong knows the others only so well.

**The tests.** `a_lifetime_that_began_in_doubt_ends_on_time_once_the_doubt_is_over`, `no_lifetime_begins_while_a_jump_is_in_doubt`, and `one_wrong_clock_refuses_no_lifetime_under_any_lease`.

**The cost.** Writes with `EX` or `PX` fail after most clocks have jumped ahead, until the jump is confirmed or undone. They also fail beside a wrong clock and an absent replica, if both other nodes have restarted, or if the clock went wrong too slowly to be ruled out.
Writes with no lifetime, or with an absolute deadline, go on.
