# The ioredis recipe lost a job for each 6 s that a worker waited

2027-01-09

Found by independent testing of stock libraries.

- **How it showed.** After 14 s of an empty queue, the next two jobs were popped and reached nobody, with no fault.
- **Cause.** The recipe set `commandTimeout`. ioredis then rejects the call and keeps the connection, so the pop still waits in the node, and its reply is thrown away. The guide advised that timeout for every library.
- **Fix.** The recipe has no timeout. It gives calls up only when the oldest has waited for 6 s and its slot has another master, and then closes the connection too. That also keeps a call that has failed from following a late `MOVED`. node-redis exempts blocking commands from its timeout by itself. Independent testing of clients found the same bug in the redis-rs recipe, which now sends blocking commands on a second connection, with no timeout.
- **Test.** `a_worker_on_a_javascript_recipe_gets_the_first_job_after_a_long_wait`, `a_worker_on_the_redis_rs_recipe_gets_the_first_job_after_a_long_wait`
- **Cost.** While a shard has no leader, calls wait and do not fail. A blocking command of redis-rs stays with a frozen machine until its connection ends.
