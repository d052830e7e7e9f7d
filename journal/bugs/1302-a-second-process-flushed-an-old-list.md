# A second process flushed an old list

2027-01-09

**Found by** a reading of the documents, which listed it as a limit.

**How it showed.** `FLUSHALL` over an old list of masters said `OK`, and left a shard's keys.

**Cause.** A former master [warned each host, user and library once](../981-a-flush-warns-each-program.md), and took a second process for the first one's retry.

**Fix.** That record is deleted. Each connection is warned, and the error says that the connection's next flush means `FLUSHALL LOCAL`.

**Test.** `a_flush_of_an_old_list_fails_although_a_process_like_it_has_been_warned`.

**Cost.** After a failover, a program that connects, flushes once and never retries is refused at each run, until it says `FLUSHALL LOCAL`. redis-py and `redis-cli --cluster call` are not.

**What is left.** A program that ignores the error, and flushes the same old list on the same connection, leaves the shard.
