# One crash, partition or freeze stopped Celery

2027-01-09

Found by independent testing of stock libraries.

- **How it showed.** Workers died of `EXECABORT` for a minute after a crash, and of `UNKNOWN` in a partition. `delay()` hung for as long as the old leader's machine was frozen.
- **Cause.** The recipe knew only `MOVED` and `CLUSTERDOWN`, and set no timeout. Celery takes any other error for fatal.
- **Fix.** A new connection sends `UNWATCH`. `LOST` and an abort for a lost watch count as refusals, and `UNKNOWN` as a broken connection. Replies time out after 6 s, and a node counts as the leader only once it has served a read. A caller that awaits a result also reads it each second, since its subscriber may be on the frozen node.
- **Test.** `celery_records_a_task_although_its_leader_is_cut_off`, `a_celery_caller_leaves_a_frozen_leader`, `celery_records_a_task_after_another_client_s_watch_was_lost`
- **Cost.** One read a second for each waiting caller. In one run with a frozen machine, `delay()` took 12 s, and the result came after 26 s.
