# A forwarded write ignored its deadline

2027-01-09

Found by reading the code, and by independent testing of the promises. No release had this bug.

- **How it showed.** After a handover, a library's `SET` was applied 450 ms past its connection's `ED.DEADLINE`.
- **Cause.** The leader got only the forwarding node's own deadline.
- **Fix.** A connection that has a deadline is not forwarded.
- **Test.** `a_write_with_a_deadline_is_not_forwarded`
- **Cost.** Such a connection is redirected, as by the last release.
