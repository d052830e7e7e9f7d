# A silent write was not forwarded

2027-01-09

Found by independent testing of forwarding.

- **How it showed.** After a handover, a library's write under `CLIENT REPLY SKIP` or `OFF` was dropped, while its other writes were forwarded.
- **Cause.** Silence counted as a setting that the leader would lack. So the write was redirected, and nobody saw the `MOVED`.
- **Fix.** The write is forwarded, and the forwarding node drops the reply. That costs what any forwarded write does.
- **What is left.** A connection that is not forwarded still sees no refusal of a silent write, as in Redis Cluster.
- **Test.** `a_write_that_wants_no_reply_is_forwarded`
