# A forwarded script ran hundreds of times

2027-01-09

Found by independent testing of [forwarding](../1530-forwarding-to-the-leader.md). No release had this bug.

- **How it showed.** After a handover, one call of a script that counts and then returns `TRYAGAIN over the rate limit` counted 233 times.
- **Cause.** The forwarding node took the script's own error for the leader's refusal, and sent the script again for 5 s.
- **Fix.** A script's `TRYAGAIN` is a refusal only in a node's own words, which begin with the shard's number. `ASK` never is, since no leader gives that to a forwarding node.
- **Test.** `a_forwarded_script_runs_once_although_its_own_error_has_the_code_of_a_refusal`
- **Cost.** None. A script that returns `MOVED` or `CLUSTERDOWN`, which the guide forbids, or copies a node's words, is still sent again.
