# A sync that met a handover got no reply

2027-01-09

Found by independent testing of the promises. No release had this bug.

- **How it showed.** Twenty clients of ioredis wrote and synced through six handovers. Up to eight were left waiting in `ED.SYNC`.
- **Cause.** A sync whose shard refused it in the middle of its wait joined the queue for [forwarding](../1530-forwarding-to-the-leader.md). Only the client's next request made the session look at that queue.
- **Fix.** The sync wakes the session when it joins the queue. Its hold counts from then.
- **Test.** `a_sync_that_outlasts_the_lead_is_answered_although_its_client_sends_nothing_more`
- **Cost.** None.
