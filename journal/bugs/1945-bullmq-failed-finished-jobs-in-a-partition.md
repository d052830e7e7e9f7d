# BullMQ failed finished jobs in a partition

2027-01-09

**Found by** independent testing of stock libraries.

**How it showed.** With durable keys and stock ioredis, a partition of 1 s left jobs in `failed` whose handlers had succeeded. The reason was `UNKNOWN` or `LOST`.

**Cause.** BullMQ takes an error in storing a result for the job's own, unless the error has the word `ECONNREFUSED`. Refusals had that word for ioredis, and the errors of a withheld write did not.

**Fix.** Those errors have the word too.

**Cost.** The worker stores the result again only after BullMQ's `runRetryDelay`, which is 15 s by default.

**Test.** `ioredis_is_told_that_an_unconfirmed_write_is_an_outage`.
