# Three libraries were held without limit

2027-01-09

Found by a second reading of [the rule for refusals](../1190-a-refusal-stands-until-the-library-has-read-it.md). No release had this bug.

- **How it showed.** A command of fred or ioredis waited through an outage of any length. A retry of redis-py was meant to. The documents of the last release promise `CLUSTERDOWN` after 5 s.
- **Cause.** `CLUSTERDOWN` strands fred, and makes the other two reorder, so they were never given it.
- **Fix.** After 5 s they get `ERR CLUSTERDOWN`. No library retries that, so the caller hears of it, and nothing is reordered. fred takes any reply that begins with `CLUSTERDOWN` for fatal, hence the `ERR`.
- **Test.** `no_library_is_held_for_ever`
- **Cost.** Programs on ioredis see an error after 5 s, and on redis-py after 8 s. BullMQ takes any error for its job's unless the text has `ECONNREFUSED`, so ioredis's has that word. redis-py's first try still gets `MOVED` to the same node, after 4 s.

The new test found a second bug. redis-py was held for 200 ms, and not 4 s: the node took its own `MOVED` to itself for news of a leader. So an ordinary election named a node that did not lead, again and again.
`redis_py_is_refused_before_its_timeout_and_ioredis_in_words_that_it_never_retries` now checks the time.
