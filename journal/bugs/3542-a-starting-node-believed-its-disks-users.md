# A starting node believed its disk's users

2027-01-10

**Found by** independent testing of the server. A user that was deleted while a node was stopped logged in there as the node started. On an old copy of the disk, it did so although the removal had said `OK`.

**The cause.** A node took logins by its saved placement until gossip brought a later one.

**The fix.** A node [asks other members](../../crates/edkv-server/src/peer/current_users.rs) at each start, and [holds logins](../../crates/edkv-server/src/net/trust.rs) until it and they are as many as a shard's quorum.
A removal that has succeeded is on every disk, so only that many old disks can hide it. With fewer nodes no replicated shard could serve here anyway.
Asking the meta group's leader would be exact, but no node could then restart while the meta group is down.

The admin gets in once the first answers have failed to come. That cannot be avoided: the last node of a lost cluster, and a node on an old disk that is cut off, see the same.

**The test** is `a_node_on_an_old_disk_lets_in_only_the_admin_until_it_hears_of_the_users`. It failed before.

**The cost.** A node that starts alone refuses the data password and every user with `LOADING`. With `replicas = 1` and several nodes, its shards so wait for one other node. The admin may wait a second.

**What is left.** A node with no password, on a disk from before the first user, is open until it hears a placement. Holding it would hold every cluster that has no logins at all.
A node that was removed while it was cut off keeps its users until it stops.
