# A forwarded write outlived its client

2027-01-09

Found by independent testing of forwarding. No release had this bug.

- **How it showed.** The network held a forwarded write for 300 ms. Its client closed the connection, and wrote again elsewhere. The network healed, and the first write overwrote the second.
- **Cause.** The write left with a deadline of up to 2 s. A command that has been held for over 200 ms must be dropped when its client leaves.
- **Fix.** The first deadline is 200 ms at most. A write that misses it comes back to the forwarding node, which drops it if the client has left. Otherwise it goes again, with 2 s.
- **Cost.** A write takes a second round trip if the first takes over 150 ms, or if it follows a reply that was that late. Six pipelining clients went through four handovers, once on each build.
  On loopback nothing changed. With 100 ms between zones, the longest pipelines went at 69% of their earlier rate.
- **Tests.** `no_forwarded_write_lands_after_its_client_has_left` and `a_pipeline_is_forwarded_once_and_in_order_to_a_leader_that_is_far_away`.

## What is left

A client can leave while its write is on its second way. In one run it has, and in the other it still waits. The leader has the same bytes in both, since the news of the close is behind the write.
To refuse in both would forward nothing over a slow link, and redirect the middle of a pipeline, which [libraries repeat or shuffle](../1530-forwarding-to-the-leader.md).
To ask the forwarding node first only moves the gap to its answer. `no_write_that_is_forwarded_again_lands_after_its_client_has_left` is expected to fail.
