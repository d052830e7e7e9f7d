# A held message stopped its client's puts

2027-01-09

**Found by** independent testing of the clients.

**How it showed.** A Rust client published 5 MB a second. When the subscriber's node was cut off, its puts to a healthy leader took 2.9 s.

**Cause.** The node holds a `PUBLISH` while a peer's queue is full, and with it the whole connection. In asyncio, 32 held messages took all the connections to a node.

**Fix.** Messages have connections of their own. In Rust a message first waits for the earlier calls on its shard, or it could arrive before the put that it tells of.

**Tests.** `a_message_follows_an_earlier_put_and_holds_up_no_later_one` and `test_held_messages_leave_connections_for_puts` fail without the fix.

**Cost.** A Rust client that publishes has one more connection to each leader, and a message behind unanswered calls takes one more round trip. A later put can overtake a message.
A script that publishes still uses the shared connection, since it must keep its order with the puts.
