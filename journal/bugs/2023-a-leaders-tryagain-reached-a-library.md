# A leader's `TRYAGAIN` reached a library

2027-01-09

Found by independent testing of stock libraries. No release had this bug.

- **How it showed.** A forwarded script read a durable key while the leader committed nothing for 2 s. redis-rs sent its pipeline again, and an `INCR` before the script counted twice.
- **Cause.** A forwarding node [knows a refusal of a script by its first words](1815-a-forwarded-script-ran-hundreds-of-times.md), and this refusal began with others.
- **Fix.** One function words every `TRYAGAIN` that a leader can give a script, next to the one that reads those words.
- **Test.** `a_forwarded_script_never_gets_the_leader_s_tryagain`
- **Cost.** None. The error's text now begins with the shard's number.
