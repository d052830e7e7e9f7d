# Durable keys waited for a leader that was cut off

2027-01-10

**Found by** independent testing of the Rust client's new links, on real nodes, before any release had the bug.

A leader was cut off from its followers, and clients could still reach it. Calls on durable keys then took 2 s to get to its successor, where they used to take 0.2.

**Cause.** [Those calls had got a link of their own](3723-plain-puts-waited-behind-durable-keys.md), whose silence makes no node suspect. Two rules rested on that suspicion: a suspect node gets no new calls, and its link is closed once another node leads.
A leader that is cut off answers everything else. So each shard's queue waited until the node itself gave its writes up.

**The fix** applies both rules to that link, by its own silence. Making the node suspect would have been shorter, but would stop plain puts whenever a commit is slow.

The load was 500 puts a second to durable keys, half of them to that leader, and as many plain ones. The machine was busy.

| The client | Fault | The slowest durable put | Those that ended as `Unknown` |
|---|---|---|---|
| With one link for all, against older nodes | Cut off | 216 and 221 ms | 2 and 2 |
| With the bug | Cut off | 2.0 s in each of three runs | 44 in each |
| With the fix | Cut off | 168 ms | 13 |
| With one link for all | Frozen, with no plain puts | 208 to 218 ms | 4 |
| With the bug | The same | 127 ms | 27 |
| With the fix | The same | 178 ms | 13 |

**What stays.** The 13 are the calls of one `suspect_after`. The shared link lost fewer, since it holds calls back as soon as replies are late. Replies on the new link are always late, so that would delay every durable put.

**The test** is `a_leader_that_withholds_replies_for_long_gets_no_more_durable_keys_and_is_left_for_its_successor`. It fails without either half of the fix.
