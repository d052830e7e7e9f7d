# A total over all masters missed a shard

2027-01-09

**Found by** a reading of the documents, which listed it as a limit.

**How it showed.** `DBSIZE` on `b0`, a handover from `a0` to `b0`, and `DBSIZE` on `a0` gave 0 of 1 keys. In the other order the shard counted twice. `KEYS` did the same, and so did an old list of masters.

**Cause.** A node answered for the shards that it led at that moment.

**Fix.** A node answers for [a fixed share](../1300-a-fixed-share-for-each-node.md), and refuses if it may ever have led another shard. The error names `CLUSTER` and `LOCAL`. The redis-py recipe says `CLUSTER`, and `edkv import` says `LOCAL`.

**Tests.** `a_count_over_all_nodes_has_every_key_or_fails`, `a_shard_that_has_been_counted_is_not_counted_again_by_its_next_leader` and `a_total_over_an_old_list_or_the_present_one_has_each_key_once_or_fails`.
The tests that keep a list through a fault now check the totals too.

**Cost.** After a cluster's first failover, a plain `KEYS` or `DBSIZE` fails on some nodes for good, also for tools such as `redis-cli --cluster info`.
