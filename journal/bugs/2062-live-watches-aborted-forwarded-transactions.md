# Live watches aborted forwarded transactions

2027-01-09

Found by independent testing of stock libraries. No release had this bug.

- **How it showed.** After a handover, about one in twelve of ioredis's plain transactions got `EXECABORT`. Two other clients were watching the slot for 300 ms at a time.
- **Cause.** A forwarded transaction [may own any open watch](../2020-forwarding-transactions.md#watches), and waits 0.5 s for a broken one to end. The brief hold of the connection between the nodes cut that to 0.2 s.
- **Fix.** It waits the full 0.5 s. The later commands of its connection wait too.
- **What is left.** A broken watch that stays open for longer still aborts it. To end the tie would redirect the middle of a pipeline, and to ignore later watches could commit a transaction unchecked.
- **Test.** `a_forwarded_transaction_waits_as_long_as_any_for_another_client_s_watch`
