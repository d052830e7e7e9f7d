# Libraries repeated or shuffled a pipeline in a handover

2027-01-09

Found by independent testing of stock libraries.

- **How it showed.** When the lead moved in the middle of a pipeline, redis-rs applied its start twice, and fred and ioredis could reorder it.
- **Cause.** The old leader answered the rest with `MOVED`, and each library sent that again in its own way.
- **Fix.** The old leader [forwards](../1530-forwarding-to-the-leader.md) the rest. If it cannot, redis-rs gets an error that it does not retry.
- **Tests.** `redis_rs_applies_a_pipeline_once_without_its_recipe`, `every_library_s_pipelines_are_applied_once_and_in_order_through_handovers`, and those in `holding/forwarding.rs`.
- **Cost.** A round trip between zones for each forwarded command.

`a_write_of_fred_overtakes_no_refused_write` began with a refusal after a handover, which fred no longer gets. Those steps are now `a_write_of_fred_overtakes_no_earlier_write_when_the_lead_comes_back`.
The old name has a partition in their place, and is still expected to fail.
