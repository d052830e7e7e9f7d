# A node that was away published past a new one

2027-01-09

Left open by [the fix for restarted nodes](1371-a-restarted-node-published-past-a-new-one.md).

**How it showed.** A node was added while another was cut off or frozen. A subscriber on the new node missed what the other published just after its return.

**Cause.** A running node trusted its placement for ever, and the new node did not wait for a silent peer.

**The attempt,** `b3c95a79`, is [removed](#why-it-was-removed), so the bug is open. A node publishes under a lease of 2 s. It renews the lease while gossip comes from most replicas of some group, and asks the members for their placement before it takes a new one.
Each message checks the lease, so a thawed node waits too. An added node confirms no subscription until a silent older peer's lease must have ended.

**Its tests.** `a_subscriber_on_a_new_node_gets_the_messages_of_a_node_that_was_cut_off_at_its_joining` was expected to fail. It now accepts a refused message, and checks that such a message never arrives.
`a_subscriber_on_a_new_node_gets_the_first_message_of_a_node_that_was_frozen_at_its_joining` is new.

**Its cost.**

- A node that has reached no quorum for about 5 s takes no message, even for its own subscribers. `PUBLISH` waits 2 to 5 s and then fails. A message of a `MULTI` or script waits until the node is back.
- After an added node starts, an older node that is down delays its first subscriptions by about 5 s, or 10 s among a thousand nodes.
- Each message reads the coarse clock. That was not timed.

## Why it was removed

Independent testing cut one of three nodes off from its peers, and added no node. A stock Socket.IO server on that node exited after 7 s, with ioredis and with node-redis, because its adapter never catches a failed `PUBLISH`.
A transaction that published there also held back its connection's earlier replies until the partition healed. An ordinary fault thus did more harm than the bug, which needs a node to be added during that fault.

## What it left

A part of the cluster that has a shard's quorum goes on publishing, although the meta group may be adding a node on the other side. With three nodes there is no such part.

Take three runs. In the first, the rest of the cluster is dead. In the second, that part is dead, and a node is added. In the third, the two sides are partitioned, and a node is added.
The part cannot tell the third run from the first until a packet crosses the healed link, and the new node cannot tell it from the second.
If the part waited, a shard that has its quorum would stop answering its scripts that publish. If the new node waited, the replacement of a dead node would take no subscriber.
So both go on, and a message between the healing and that first packet is missed. Keeping every message for nodes that may exist would need unbounded memory.

Two narrower gaps have no such proof, and no test. Gossip carries ages, so a node that thaws into a partition can take the gossip in its sockets for news, for one more lease.
And a node that freezes between the members' answers and its use of them takes a lease on old answers.
