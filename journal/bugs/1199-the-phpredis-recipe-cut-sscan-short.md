# The phpredis recipe cut `sscan` short

2027-01-09

Found by independent testing of stock libraries.

- **How it showed.** A scan saw 10 of 2,000 members, or never ended.
- **Cause.** PHP passed the cursor to `__call` by value.
- **Fix.** `sscan` has a method of its own, like the other three scans.
- **Test.** `the_phpredis_recipe_scans_a_whole_set`
- **Cost.** None.
