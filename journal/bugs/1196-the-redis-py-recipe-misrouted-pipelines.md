# The redis-py recipe misrouted and reordered pipelines

2027-01-09

Found by independent testing of a sample service.

- **How it showed.** On a healthy cluster, two thirds of a pipeline got `MOVED`, and two shards' writes were reordered.
- **Cause.** The recipe took `cluster_size`, which counts masters, for the number of shards. It also assumed shards of one size.
- **Fix.** The recipe reads the shards' ranges from `CLUSTER SLOTS`, and again after a pipeline has met `MOVED`.
- **Test.** `the_redis_py_recipe_sends_each_command_of_a_pipeline_to_its_leader`
- **Cost.** One more request after a redirected pipeline.
