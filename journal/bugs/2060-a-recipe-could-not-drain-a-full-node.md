# A recipe could not drain a full node

**Superseded** by [2624](../2624-no-pop-without-a-copy.md): a recipe no longer pops without a copy.

2027-01-09

Found by independent testing of stock libraries. No release had this bug.

- **How it showed.** On a full node, each pop within `durably` got `OOM`. A pop of several megabytes got "too much work".
- **Cause.** [The pop's copy](1946-a-recipes-pop-lost-its-job-with-its-reply.md) made the script grow the store, or pass its work limit. The script then failed as a whole.
- **Fix.** After those two errors, the four recipes pop once with no copy. Any failure of that pop ends `durably`, since a second try could hide a lost job.
  redis-rs hides the error of an `EXEC`, so its recipe first checks that no copy exists.
- **Cost.** One more round trip for such a pop.
- **What is left.** A lost reply then loses the job. A library that sends the transaction again by itself reports no error.
- **Tests.** `the_recipe_for_redis_rs_pops_what_it_cannot_copy`, `the_javascript_recipes_pop_what_they_cannot_copy` and `the_redis_py_recipe_loses_no_job_that_it_cannot_copy`. They use a large pop, and no full node.
