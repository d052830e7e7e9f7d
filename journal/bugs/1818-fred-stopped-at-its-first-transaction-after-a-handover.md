# fred stopped at its first transaction after a handover

2027-01-09

Found by independent testing of [forwarding](../1530-forwarding-to-the-leader.md). No release had this bug.

- **How it showed.** With default settings, fred's first transaction after a handover ended the client, however long after.
- **Cause.** `MOVED` in a transaction [does that](1536-two-libraries-transactions-stay-broken-after-a-handover.md). Any plain command used to tell fred of the new leader first, but those are now forwarded.
- **Fix.** A node that knows the leader redirects fred's transaction with `ASK`. fred has nothing else under way then, so it follows that correctly.
- **Test.** `a_transaction_of_fred_follows_the_lead_to_another_master`. `fred_keeps_a_watch` had come to pass only because each attempt ended so. It now needs an answered transaction.
- **Cost.** Each such transaction takes one more round trip. If the new leader led nothing before, fred has no connection to it, and still needs a `ReconnectPolicy`.
