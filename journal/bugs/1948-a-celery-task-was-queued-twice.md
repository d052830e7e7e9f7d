# A Celery task was queued twice

2027-01-09

**Found by** independent testing of the Celery recipe.

**How it showed.** In each run with four crashes or partitions, one or two tasks ran twice.

**Cause.** A push survived, and its reply was lost or was `UNKNOWN`. Celery then sent the task again.

**Fix.** The recipe pushes in a script that leaves a key for ten minutes, and itself tries again with the same key for 30 s.

**Cost.** One small key for each task of the last ten minutes.

**Test.** `celery_queues_a_task_once_although_the_reply_is_lost`.

**What is left.** After an outage of over 30 s, Celery's own retry takes over. A batch of tasks, and a queue that expires, are pushed as before. Those can still be [sent twice](../../docs/guide/redis-clients.md#the-libraries-own-faults).
