# A pop kept no copy if its user lacked `SET`

2027-01-09

Found by independent testing of stock libraries. No release had this bug.

- **How it showed.** In a stall of 6 s, `durably` returned the second job with no error, and the first was gone.
- **Cause.** The script hid the `NOPERM` of its `SET`, and the recipe popped again after `UNKNOWN`.
- **Fix.** The script checks the right before it pops.
- **Cost.** Such a user gets `NOPERM` until it has `SET`.
- **Test.** `the_redis_py_recipe_loses_no_job_that_it_cannot_copy`
