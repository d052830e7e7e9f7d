# Plain puts waited behind durable keys

2027-01-10

**Found by** independent testing of the clients, on real nodes. With `durable_keys = "trip:*"` and zones 20 ms apart, a shared Rust client's plain puts took a round trip, even on other shards. That is the manual's own recipe for the main job.

**Cause.** The client did not know the patterns. It sent a durable key's call on the node's one immediate connection, and replies keep their order.

| Option | Verdict |
|---|---|
| A connection for each shard | Trips are on every shard, so the shard's own plain puts would still wait. |
| Send those calls with the syncs and `DURABLE` writes | A suspended read of a durable key, or a refused write, would hold up billing's sync. |
| A second client inside the first, as for messages | Nothing would keep a key's order when the patterns change, or a script's order within its slot. |
| The node replies out of order | A new protocol. |
| **A third queue for each shard, and one more connection to each node** | Chosen |

**The fix.** The client asks for the patterns in each greeting, and once a second while it has calls, by a further word of `ED.CLIENT`. `CONFIG GET` would not do, since users often lack that right.
The patterns only choose a queue. The node still decides what is durable, so old patterns or an older node cost only time. A sync covers what it did: receipts do not depend on the connection.

A key's calls can be in two queues only through a script, which may use any key of its slot, or a change of the patterns. There the later call must follow the earlier:

- A call on a durable key is held until those earlier immediate calls have ended. It is about to wait for a majority anyway.
- A plain call is never held for a durable key, since that would stop its shard's queue. It joins the durable keys' queue instead.

| On real nodes, with zones 20 ms apart, on four crowded cores | A plain put's median | p99 |
|---|---|---|
| The patterns are unknown, as with a node of the last release | 22 ms | 37 ms |
| With the fix, two runs | 0.30 and 0.39 ms | 6.9 and 7.3 ms |
| No rule, and the trips put with `durable: true` | 0.54 ms | 7.0 ms |

**The tests** are in `router/durable_keys_tests.rs`, and `plain_puts_are_answered_while_a_durable_key_waits_for_its_majority` on real nodes. One of them draws 3,000 mixes of puts, durable puts, scripts, dropped futures and changes of the patterns, and runs the connections in any order.

**What stays.** A call goes by its first key, so a script whose second key alone is durable still delays plain puts. A busy plain key stays with the durable keys for as long as its slot has calls behind such a script.
Calls on different keys never had a promised order, but those of one shard mostly kept it. A plain key and a durable key now do not.

**The cost.** One more connection to each node, only with durable keys. A silent leader is suspected by the immediate connection alone, so a client that uses only durable keys notices a frozen leader about 50 ms later.
