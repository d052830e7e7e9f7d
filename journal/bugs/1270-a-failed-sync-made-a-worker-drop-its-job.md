# A failed sync made a worker drop its job

2027-01-09

**Found by** independent testing of the clients.

**How it showed.** A worker sent `ED.MARK`, `BLPOP` and `ED.SYNC` through the `durably` of the recipe for redis-py. The leader crashed during the wait. A job that was
pushed and synced two seconds later was popped, and nobody did it.

**Cause.** The sync rightly reported the cut, and `durably` discarded the result as it does a read's. The guide to queues did not say what to do after `LOST`.
The new leader cannot let that sync succeed: it sees the same requests if the worker has written to the old leader after its mark, and lost that write.

**Fix.** A pop asks for its own fate. It runs in a `MULTI` with `ED.MARK`, and `ED.FATE` then says whether the job is the worker's. The guide gives those steps.
The recipe for redis-py takes them for each pop within `durably`, and gives the same job again if the function runs again.
Renewing the mark at each resend was rejected: the mark would no longer cover what the function had read before.

**Test.** `redis_py_keeps_the_job_that_it_pops_after_a_crash_during_its_wait`.

**Cost.** A waiting pop within `durably` polls every 50 ms, and takes one more round trip.

**Left.** The other recipes' `durably` is still only for reads. A pop whose reply is lost with its connection still loses its job, as with Redis.
