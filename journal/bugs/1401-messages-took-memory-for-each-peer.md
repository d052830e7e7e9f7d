# Messages took memory for each peer

2027-01-09

**Found by** independent testing of the limits on messages.

**How it showed.** Among 30 nodes with a `max_memory` of 192 MiB, one `PUBLISH` of 7 MiB took its node to 237 MiB. One such message from each node took their receiver to 464 MiB.

**Cause.** Each queue to a peer had its own copy of a message, and each connection from a peer its own buffer. Every bound was for one peer.

**Fix.** The queues share one copy of a message, which is written to each socket from there, and one limit counts all such copies. A long batch from a peer waits in its socket until it has a part of 12 MiB.
TCP would close that connection after 2 s without room, and lose the messages. So the sender now relies on the pings alone.

**Test.** `a_message_is_not_copied_for_each_peer` and `long_messages_of_many_peers_take_turns`.

**Cost.** Frozen peers can delay long messages between other nodes by some seconds each. During an upgrade, a sender of an earlier build still gives up after 2 s.
