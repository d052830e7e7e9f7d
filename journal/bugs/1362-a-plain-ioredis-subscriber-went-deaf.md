# A plain ioredis subscriber went deaf

2027-01-09

Found by independent testing of [the rule for refusals](../1190-a-refusal-stands-until-the-library-has-read-it.md). No release had this bug.

- **How it showed.** After a handover, ioredis's client for a single node heard no more sharded messages.
- **Cause.** [The rule for ioredis's subscribers](1202-ioredis-got-sharded-messages-twice.md) closed that connection too, and answered its next `SSUBSCRIBE` with `MOVED`.
- **Fix.** The rule covers only the connections of `shardedSubscribers`, which ioredis names.
- **Test.** `a_sharded_subscription_on_a_plain_connection_of_ioredis_outlasts_a_handover`
- **Cost.** The node depends on that name.
