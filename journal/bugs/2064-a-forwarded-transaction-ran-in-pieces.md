# A forwarded transaction ran in pieces

2027-01-09

Found by independent testing of stock libraries. No release had this bug.

- **How it showed.** A user lost the right to `MULTI` while its transaction was open. Readers saw half of that transaction.
- **Cause.** The forwarding node sends the commands behind a `MULTI`, which the leader rejected.
- **Fix.** The leader closes the connection if it rejects `ED.HEIR`, or a `MULTI` after that.
- **Cost.** The client gets `UNKNOWN`, although nothing was applied.
- **Test.** `nothing_of_a_forwarded_transaction_runs_if_its_start_is_rejected`
