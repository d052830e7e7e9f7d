# A switchover lost popped jobs

2027-01-10

**Found by** independent testing of the clients.

**How it showed.** Sixteen workers popped with ids under `durability remote`. Each planned `edkv promote` lost 2 to 10 jobs.

**Cause.** The old primary closed its connections while applied pops waited for the standby's ack. The pops survived, and a repeat got `READONLY`. A wait on an ended shard would have given up anyway, although its standby still acks.

**Fix.** On a primary that has ended, a library's connection runs no more requests, and closes once the earlier ones are answered. Their waits go on. The shard's status shows them, and the command stops the standby only when there are none. A wait that outlives that role gets `UNKNOWN`, since a discard of the keys would end it too.

The recipes could have gone on after `READONLY`, but a library that stays with the old primary would never get an answer, and a pop without an id would still lose its job.

**Cost.** The pause can be a round trip between the regions longer. A job is still lost if a second fault takes the reply just then, and the program does not send the id to the new primary.

**Tests.** `a_pop_that_waits_for_the_standby_gets_its_job_although_its_primary_ends`.
