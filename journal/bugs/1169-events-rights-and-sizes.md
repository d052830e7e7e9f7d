# Some events and rights were not Valkey's, and commands of the documented sizes were refused

2027-01-09

Found by an independent comparison with Valkey, and independent testing of the commands.

## How it showed

A deadline in the past gave `del` and not `expired`. `ZADD INCR NX` gave `zadd`, `HSETEX` with a past deadline lacked events, and a copied stream announced a consumer. A reader was refused `BITFIELD GET`.
An `HSET` of 4,000 fields was too much work once any field expired, and so was an `MGET` of 25,000 keys beside two patterns of durable keys.

## The cause

Events and rights are derived from a command's name, and these cases were missing. An expiring hash paid double, and matching the patterns came out of the command's own work.

## The fix

The cases were added. A heavy command has a separate allowance for the patterns, and waits as for a durable key if that runs out. An expiring hash pays a quarter more.
One difference stays, and the guide lists it: `SET` with a past deadline stores the key, which then expires.

## The tests

`keyspace_events_are_valkeys`, `key_patterns_bind_every_way_to_a_key` and `neither_an_expiring_field_nor_a_rule_for_durable_keys_lowers_the_documented_sizes`.

## The cost

The largest command can hold its shard for up to twice as long with costly patterns, and 1.6 times on an expiring hash. That is computed, and was not timed.
