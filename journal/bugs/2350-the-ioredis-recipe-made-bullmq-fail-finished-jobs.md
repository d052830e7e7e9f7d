# The ioredis recipe made BullMQ record finished jobs as failed

2027-01-09

Found by independent testing of stock libraries.

- **How it showed.** The queue's leader was cut off or paused for up to 3 s. On the recipe, 10 of 840 finished jobs ended as `failed`. On stock ioredis, none did.
- **Cause.** The recipe fails a call that waits behind a `LOST` or an `UNKNOWN`. BullMQ knows an outage only by the word `ECONNREFUSED`, and takes any other error for its job's. The node's errors had that word, and the recipe's own did not.
- **Fix.** The recipe adds the node's words to the error of each call that it or ioredis gives up: one that was not sent, that timed out, that was aborted, or that used up its tries.
- **Cost.** Those messages are longer. BullMQ waits for its `runRetryDelay`, 15 s by default, before it stores the result again.
- **Test.** `bullmq_completes_a_job_whose_result_the_ioredis_recipe_has_not_sent`
