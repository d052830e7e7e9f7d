# A restore in torture kept a quorum

2027-01-10. **The test was wrong. One detail is not explained.**

**Found by** a whole run of CI on a crowded machine. `restore::with_5_replicas` ended with "waited 90s for a new history". No promise about data was broken. The scenario dropped what `edkv recover` had said, and now reports it.

**The cause.** The scenario killed, wiped and started four nodes in turn. If that is slow, the first two are rebuilt before the last is lost, some shard keeps its quorum, and the recovery rightly refuses.

| Pause after each wipe | Runs | Refused with "has not lost its quorum" |
|---|---|---|
| None | 44 | 0 |
| Up to 15 to 65 ms | 115 | 1 |
| Up to 150 ms, and none in a third of the runs | 44 | 8 |
| Up to 1.5 s | 4 | 4 |

**The fix.** All four are down before any starts. No limit, load or check has changed.

**Not explained.** In each forced failure, two or more shards went on serving. In the first failure none did. So that one had the same step and symptom, but may have had another refusal.

**Leads, from a second reading of the code.** None has been tried. `edkv recover` can refuse while nothing serves if admitting the empty nodes changes a half-rebuilt meta group (`Changed`), if that group looks quorate and cannot elect (`MetaGroupUnsettled`), or if every voter of a shard replies and none can win (`HasQuorum`). The last might be permanent.

**What the scenario no longer covers** is a wipe that interrupts a rebuild. That needs a test with staggered wipes, after which every shard must serve or be recoverable.
