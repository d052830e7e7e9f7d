# Users with thousands of patterns stalled a node

2027-01-09

Found by independent testing of limits.

## How it showed

An `MGET` of a user with 6,000 key patterns delayed other shards' puts by 3 to 5 s. With eight users of 12,000 patterns, each change of the placement stalled replication for seconds.

## The cause

Each key was compared with every pattern, and a comparison of prefixes counted as no work. Each rule was compared with all earlier ones, whenever a placement was decoded. Rules for channels, commands and passwords had the same flaw.

## The fix

A selector sorts its patterns once, after its last rule, and merges repeated rules then. A name meets only the patterns whose plain beginning it has, and each step is paid for. Too many passwords are refused as they are read. A script looks at its clock after each check of its user.

## The tests

`a_key_is_not_tried_against_each_of_thousands_of_prefixes`, `users_with_thousands_of_rules_are_cheap_to_change` and `many_patterns_allow_what_any_of_them_does`.

## The cost

Each `redis.call` reads the clock. A check that runs out of work still says `NOPERM`, as before.
