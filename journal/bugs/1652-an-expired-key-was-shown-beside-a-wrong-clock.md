# An expired key was shown beside a wrong clock

**Found by** a review of the limits that had been called impossible.

**How it showed.** With one wrong clock, and one replica down for a minute, a key of `EX 3` was still there after 4 s.

**Cause.** The leader knew the time only as a range, and answered by its earlier end.

**Fix.** A command that meets a deadline [within the range](../1650-expiry-in-doubt.md) is refused. Followers leave reads to the leader meanwhile.

**Tests.** `no_reply_shows_a_member_or_field_whose_expiry_is_in_doubt`, and `no_expired_key_is_shown_beside_a_wrong_clock_after_a_replica_has_been_down_for_a_minute`.
The second demanded that the key be gone, and now demands the refusal: the store cannot tell that deadline from one that `EXAT` gave, which must not be deleted.

**Cost.** Such commands fail until the clock is corrected or the replica returns. That includes a search that meets one such member.
The error is new, so the judge of the promises failed `clock-steps-3` for an undocumented reply. It now takes the error for a refusal, and only in the periods in which it had excused late expiries.
