# BullMQ recorded finished jobs as failed while the whole cluster was down

2027-01-09

Found by independent testing of stock libraries.

- **How it showed.** Every node was stopped for 2 s, three times. About 20 of 900 finished jobs ended as `failed`, with or without the recipe.
- **Cause.** ioredis gives a call up after 16 tries, 100 ms apart, with "Too many Cluster redirections". BullMQ takes that for the job's error, and stores it once the nodes are back.
- **Fix.** The recipe [calls that error an outage](2350-the-ioredis-recipe-made-bullmq-fail-finished-jobs.md). No job failed in the same run afterwards.
- **Test.** `the_ioredis_recipe_tells_bullmq_that_an_outage_has_used_up_its_tries`

## What is left

Stock ioredis still does this. With `maxRedirections: 1000`, no job failed.

No node can prevent it. Take two runs, in which every node is down for the same 2 s. In one, the handler succeeds, and ioredis gives up the call that stores its result.
In the other, the handler makes a call of its own, and throws when ioredis gives that up. No node runs during those tries, so none sees them.
Afterwards the node gets the same script in both runs, which records the job as failed with that message. Only a stack trace differs, which is the program's own text.
In the second run the job has failed, and to refuse the script would break the promise that BullMQ works unchanged.

Test: `bullmq_completes_a_job_through_an_outage_without_the_recipe`.
