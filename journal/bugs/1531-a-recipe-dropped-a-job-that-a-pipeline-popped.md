# A recipe dropped a job that a pipeline had popped

2027-01-09

Found by reading [the fix for lone pops](1400-three-recipes-dropped-a-popped-job.md).

- **How it showed.** The function of a `durably` popped in a pipeline, a transaction or a script. After a failover it ran again, and the first job was in no queue and with no worker.
- **Cause.** Only a lone pop asked for its own fate. The others passed for reads, and so did `GETDEL`, `HGETDEL`, `LMOVE`, `RPOPLPUSH` and `XREADGROUP`.
- **Fix.** Within `durably`, all four recipes refuse a batch that has a pop before they send it, refuse `XREADGROUP`, and run each script read-only. The other four commands now count as pops.
- **Tests.** `the_recipes_for_python_and_javascript_take_no_job_whose_fate_they_cannot_ask`, `the_recipe_for_redis_rs_takes_no_job_whose_fate_it_cannot_ask`
- **Cost.** A script that writes fails within `durably`.

## A sibling

Independent testing saw nil from a `BLPOP` with no timeout in a pipeline of redis-rs. The recipe makes each pipeline a transaction, where nothing waits, so that needs no fault.
The recipe now refuses such a pipeline. The test is `the_recipe_for_redis_rs_gives_no_nil_to_an_endless_wait_in_a_pipeline`.
