# A short log took long to replay

2027-01-08

`EXPIRE`, `PERSIST`, `COPY` and `RENAME` of a long string log a few bytes, but each replay copies the string. Checkpoints go by the log's size, so a million such changes could make a start take minutes.

| Option | Verdict |
|---|---|
| Log the whole string now and then, as `APPEND` does | The feed and the keyspace events would show a `set` in place of the `expire` or the `copy`. |
| Change the expiry in place | Faster too, but no help for `COPY` and `RENAME`, or while a snapshot shares the string. |
| Have each replica ask for a checkpoint | The log orders checkpoints by its oldest segment, and knows no replica's work. That needs a new path through three crates. |
| **Pad the entry with one byte for every 128 copied** | One new kind of change, which changes nothing. The only one that was built. |

Values under 8 KiB get no padding, and none does before the upgrade is finalized. Otherwise the cost is 0.8% of the value, on the links, on the disks and in the feed's store. No start was timed.

The tests are `new_expiries_of_a_long_string_log_enough_to_bound_their_replay`, and its twin for copies and renames.
`a_home_that_has_yet_to_apply_its_log_is_not_handed_the_lead` needs a log that is short and slow to apply, so it now makes the same entries under cluster version 2.
