# The released recipes gave up in an outage

2027-01-09

Found by independent testing of [forwarding](../1530-forwarding-to-the-leader.md). No release had this bug.

- **How it showed.** In an outage of 15 s, `durably` of the ioredis and redis-py recipes of `8d601802` threw after 5 s and 8 s. With that release's nodes it waited, and succeeded.
- **Cause.** `ED.MARK` got [`ERR CLUSTERDOWN`](1533-three-libraries-were-held-without-limit.md), which those recipes do not know.
- **Fix.** A mark gets `TIMEOUT` instead. No library retries that, and every recipe does.
- **Test.** `a_mark_that_was_held_in_vain_times_out`
- **Cost.** One more special case. A read that is refused between the mark and the sync still fails those recipes.
