# The proofs, read again

2027-01-09

A limit stays under [What no design can promise](../docs/guide/promises.md#limits-of-the-fault-model) only with a proof. That needs two runs that look the same to every node,
where waiting or refusing in both would break another promise, or stop ordinary use for good. Readers who had written none of these arguments tried to refute them.

| Argument | Verdict | Now |
|---|---|---|
| Links that deliver nothing for a lease | It proves that some silence must end a term, and not that one lease must. If every link is narrow, an election needs the same links, so the followers could wait for the next probe. On real nodes, nine runs with a delivery every 0.25 to 0.9 s changed terms and lost nothing. | A silent leader stays a limit. Narrow links everywhere are a known issue. |
| [A boot with clocks ahead](2004-what-the-clocks-cannot-show.md#a-boot-with-clocks-ahead) | No proof. The true time is at least the last saved time plus the uptime. A shard could refuse a key between its deadlines by the two clocks, and that ends without an operator. The price is refusals after every power cut. | A known issue. That rule was not tried. |
| [Drift](2004-what-the-clocks-cannot-show.md#drift-and-small-steps), and [a mistaken recovery](2005-witnesses-small-restores-and-pending-recoveries.md) | Both hold. | Limits |
| [A fixed key](2252-what-a-split-cannot-show.md#a-fixed-key-in-a-scan-or-a-feed) | Holds, given that the last release's documented programs must keep working. | Listed with the known issues of splits |
| [An old scope](2252-what-a-split-cannot-show.md#an-old-scope-that-marks-after-its-put) | Not shown. To fail both runs stops a sync only while the other half is down. The real obstacle is that the sync may come on another connection. | A known issue |
| [A loss where there was none](2252-what-a-split-cannot-show.md#a-loss-where-there-was-none) | Holds for a shard that has just failed. Otherwise a refusal only swaps one error for another. | A known issue |
| [A member's key](2253-a-members-key-again.md) | Holds only beside `8d601802`, or with no admin password. The command could give that password to a majority of the meta group. | A known issue |
| [Another client's watch](2228-what-forwarding-still-costs.md#another-clients-watch-aborts-a-forwarded-transaction) | Holds only behind a proxy or a partition. A keepalive probe would show whether the watcher's socket is open. | A known issue |
| [A write that is forwarded again](bugs/2222-a-forwarded-write-outlived-its-client.md#what-is-left) | It justifies a gap of one trip, and not of 2 s. | A known issue |
| [BullMQ in an outage](bugs/2351-bullmq-failed-finished-jobs-in-an-outage.md#what-is-left) | The two runs differ in the stack trace that BullMQ sends, so they do not look the same. | A known issue |
