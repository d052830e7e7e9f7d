# Celery and BullMQ recorded finished jobs as failed

2027-01-09

Found by independent testing of stock libraries.

- **How it showed.** After a clean restart, jobs whose handlers had succeeded had the state of a failure.
- **Cause.** Both take an error in storing a result for the job's own. The Celery recipe raised one for `MOVED`. The ioredis recipe had turned off the retry after `CLUSTERDOWN`, which a stopping node says at once.
- **Fix.** Both recipes send a refused command again. Celery also stores a result again after a broken connection.
- **Test.** `celery_records_a_task_its_end_and_its_result_across_handovers`, `the_ioredis_recipe_sends_a_call_again_after_clusterdown`
- **Cost.** A worker waits until its result has been stored.
