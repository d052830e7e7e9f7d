# The node-redis recipe took another call's loss for its pop's

2027-01-09

Found by independent testing of the clients.

- **How it showed.** Eight workers of one client popped within `durably`. Twelve failovers lost 18 to 37 synced jobs, with no error.
- **Cause.** A call behind a failed one is not sent, and got the earlier call's own error. So an `ED.FATE` got another worker's `LOST`, and a pop that had survived was discarded.
- **Fix.** After `LOST` or `UNKNOWN`, such a call gets an error of its own, and `durably` asks again.
- **Test.** `the_node_redis_recipe_takes_no_other_call_s_loss_for_a_fate`
- **Cost.** None.

The same tester saw by reading that an inner `durably` drops its job when the outer one runs again. All four recipes now refuse that pop, and [these tests](1531-a-recipe-dropped-a-job-that-a-pipeline-popped.md) cover it.
