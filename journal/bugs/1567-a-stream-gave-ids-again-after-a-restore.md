# A stream gave its ids again after a restore

**Found by** a review of the documented limits.

**How it showed.** A stream had an explicit id in the future. After a restore or a recovery, it gave automatic ids at or below the lost ones, so a reader skipped entries.

**The cause.** [A leader's band](1142-a-stream-gave-its-ids-again.md) came only from the last committed ceiling, and the later ceilings were lost too.

**The fix.** A leader's floor, and so its band, is at least the time of its first id. And `edkv recover` waits for a second, since ids can be that far ahead of the clock. That wait has no test. For clocks that are behind the lost ids, there is [a proof](../1570-where-two-histories-meet.md#what-no-node-can-tell).

**The test.** `no_id_is_given_again_by_a_shard_that_has_gone_back_to_a_backup`.

**The cost.** Such a stream's sequence numbers have 19 digits under its first leader too.

CI then failed Redis's test "XADD streamID edge", which wants sequence number 0 after a millisecond's last id. A shard's first leader gives that one id as Redis does, so a restore can still repeat it.
