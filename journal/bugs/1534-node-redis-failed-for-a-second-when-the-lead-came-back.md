# node-redis failed for a second when the lead came back

2027-01-09

Found by independent testing of [the rule for refusals](../1190-a-refusal-stands-until-the-library-has-read-it.md). No release had this bug.

- **How it showed.** `execAsPipeline` failed 55 times in four handovers, against 4 in the last release.
- **Cause.** The node answered with `ASK` until it closed the connection. node-redis follows no redirection in a pipeline.
- **Fix.** A refusal of node-redis ends with its batch. The library never sends a pipeline's refused commands again, so nothing can overtake them. A connection that is writing is also [forwarded](../1530-forwarding-to-the-leader.md) now.
- **Test.** `node_redis_is_served_as_soon_as_the_lead_is_back`
- **Cost.** A pipeline that fails may have lost its start and not its end. Calls that are not awaited can overtake a redirected one, but node-redis reorders those with no fault too.
