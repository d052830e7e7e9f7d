# `SLOWLOG`, `MONITOR`, tracking and the metrics told of what a user may not read

2027-01-09

Found by independent testing of the commands, and of limits.

## How it showed

`SLOWLOG GET` showed a forbidden channel's message. Both logs showed the key and value of an `MSETEX` with a wrong count. A read that got `NOPERM` was tracked, so its user learnt when the key was written. A script's error put a value's capitals in a label at `/metrics`.
The new walk of the table then found `OBJECT key` and `BLPOP` without a timeout, whose keys are in another word's place. And by reading, the feed showed the keys of a selector that allows `ED.FEED` and forbids `XREAD`.

## The cause

The two logs each had a rule of their own, and both trusted a malformed request to say which of its words are keys. Tracking ran before the check of the user. An error's first word was taken to be edkv's own.

## The fix

`Subject` is the one rule for both logs. A request without a key, or whose keys depend on its other arguments, tells of any key. A script or a message tells of any key and channel. Tracking comes after `admit`. The metrics, and a restricted user's `INFO`, count an unknown first word as `ERR`. The feed takes only the selectors that allow its running command too.

## The tests

`the_feed_shows_only_the_keys_that_the_user_may_read`, `no_log_shows_a_forbidden_key_or_channel`, `no_request_reads_writes_or_tracks_a_forbidden_key` and `a_scripts_error_shows_a_value_only_to_those_who_may_read_it`.

## The cost

A restricted user no longer sees commands such as `BLPOP` and `ZUNION` in the logs, even on its own keys.
