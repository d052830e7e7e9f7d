# Durable keys failed on a node at `maxclients`

2027-01-10

**Found by** independent testing of the Rust client's new links, on real nodes, before any release had the bug.

A client had a working connection to a node, which then reached `maxclients`. Once the client needed [its link for durable keys](3723-plain-puts-waited-behind-durable-keys.md), none of those calls got through. That link is opened on demand, and closed after an idle minute.

**Cause.** The calls had no other way to go. And each failed dial made the node suspect, which held up the plain calls too.

**The fix.** If that dial fails while the immediate link is open, the immediate link stands in, and the client dials again once a second. A queue still changes links only with nothing in flight.
Using the immediate link until the other has opened, as lanes do, would be simpler. But the first durable put would then hold up plain ones on every node.

The load was 500 puts a second to durable keys, and as many plain ones. The machine was busy.

| The client | The node was full for | Durable puts | A plain put's p99 |
|---|---|---|---|
| With one link for all, against older nodes | 8 s | None failed, and the slowest took 16 ms | 13 ms |
| With the bug | 8 s | 1,468 of 5,000 failed | 260 ms |
| With the bug | 5 s | The slowest took 4.9 s | 151 ms |
| With the fix | 5 s | None failed, and the slowest took 17 ms | 13 ms |

**What stays.** Two queues of a shard then share the node's record of refusals. So one's `ED.RESUME` can let a write of the other pass a refused one, which then fails as `Unavailable` if they have one key.
A sync needs a connection of its own on such a node, as it always has.

**The test** is `durable_keys_share_the_open_link_only_while_the_node_has_no_room_for_another`. The drawn runs of `router/order_tests.rs` turn a quarter of their dials away.
