# Celery lost tasks in a handover, and ran others twice

2027-01-09

Found by independent testing of stock libraries.

- **How it showed.** Four clean restarts lost 4 to 6 of 1,500 tasks on durable keys, and ran 5 to 8 twice.
- **Cause.** kombu pops a task, and then records it. The recipe turned `MOVED` into a broken connection, after which kombu sends nothing again. So the record, or the acknowledgement, was dropped.
- **Fix.** The connection sends again whatever a node has not applied. Recording, acknowledging and rejecting a task do no harm twice, and are repeated until they are answered. A broken poll no longer restarts the consumer, which would restore tasks that are still running. A crash could also take the reply to a `BRPOP` that survived. So a worker now only waits with a blocking command, and pops with a script that gives the same task when it is sent again.
- **Test.** `celery_records_a_task_its_end_and_its_result_across_handovers`, `celery_gets_a_task_although_the_reply_to_its_pop_is_lost`
- **Cost.** A worker waits for as long as the shard is down. Each task takes one more round trip. An idle worker sends twenty requests a second, and sees a task of a second queue or priority up to 0.1 s late.
