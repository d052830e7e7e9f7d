# Three libraries were held without limit

2027-01-09

Found by a second reading of [the rule for refusals](../1190-a-refusal-stands-until-the-library-has-read-it.md). No release had this bug.

- **How it showed.** A command of fred, of ioredis, or a retry of redis-py, waited through an outage of any length. The documents of the last release promise `CLUSTERDOWN` after 5 s.
- **Cause.** `CLUSTERDOWN` strands fred, and makes the other two reorder, so they were never given it.
- **Fix.** After 5 s they get `ERR CLUSTERDOWN`. No library retries that, so the caller hears of it, and nothing is reordered. fred takes any reply that begins with `CLUSTERDOWN` for fatal, hence the `ERR`.
- **Test.** `no_library_is_held_for_ever`
- **Cost.** Programs on ioredis see an error after 5 s, and on redis-py after 9 s. BullMQ takes any error for its job's unless the text has `ECONNREFUSED`, so ioredis's has that word. redis-py's first try still gets `MOVED` to the same node, after 4 s.
