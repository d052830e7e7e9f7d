# A full node refused `XREADGROUP NOACK`

2027-01-09

**Found by** independent testing of the clients.

**How it showed.** The documented way to drain a full node got `OOM` if the group had read nothing yet, or the consumer was new.

**Cause.** The group's last id and the consumer's times are varints, which grow by a few bytes. A new consumer has a record. The limit refused any growth.

**Fix.** At the limit, a `NOACK` read makes no record for a new consumer, and the growth of the numbers that it changes is not counted. Allowing the record too would
have let new names fill the node without bound.

**Test.** `the_memory_limit_lets_any_consumer_of_an_unread_group_drain_a_stream`.

**Cost.** `XINFO` lists such a consumer only after a read on a node with room.
