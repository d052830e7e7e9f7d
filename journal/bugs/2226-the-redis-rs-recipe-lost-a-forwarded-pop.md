# The redis-rs recipe lost a forwarded pop

2027-01-09

Found by independent testing of stock libraries. No release had this bug.

- **How it showed.** The leader died while a pop of `durably` was forwarded. `durably` failed with an error that named no job, and the job was only in its copy.
- **Cause.** redis-rs's `query_async` hides the error of an `EXEC`, so the recipe never saw `UNKNOWN`, and did not ask again. Any hidden error could also lead to a pop with no copy.
- **Fix.** The recipe reads the reply to `EXEC` itself. It pops with no copy only after `OOM`, `DISKFULL` or "too much work".
- **Cost.** None is known.
- **Test.** `the_recipe_for_redis_rs_gets_what_it_has_popped_although_a_forwarded_reply_is_lost`
