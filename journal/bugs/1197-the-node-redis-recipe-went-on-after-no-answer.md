# The node-redis recipe went on after a call had got no answer

2027-01-09

Found by independent testing of stock libraries.

- **How it showed.** A trip's write failed in a pause, and the call behind it queued the trip for billing.
- **Cause.** The recipe listed the errors that stop later calls, and the list lacked a broken connection.
- **Fix.** Every error that is no reply stops them. So do `LOST` and `UNKNOWN`, in the ioredis recipe too.
- **Test.** `the_node_redis_recipe_sends_no_call_behind_one_whose_connection_broke`
- **Cost.** A call with bad arguments also fails the calls that wait for it.
