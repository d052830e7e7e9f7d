# When an empty node may join

2027-01-05

An empty node [joined on the word of a majority of the other nodes](072-one-identity-for-a-cluster.md), and to join moves its witness on. That was tested with every volume unmounted, when
nobody joins. We then started two nodes of six without their volumes. Both joined at once. With the volumes mounted again, their disks counted as lost, and 12 of 24 synced keys
stayed unreadable though every byte was intact. One node of three did the same with `replicas = 1`.

| Option | Why, or why not |
|---|---|
| Count the witness of a run that began on an empty disk as absent | That run may have flushed synced puts. If every node went back to its volume, nothing would show the loss |
| Have the witness list the shards that the run has filled | Exact, but a loss would be per shard and not per disk, throughout the log and the simulator |
| Join only while each of the node's shards has a leader | A deadlock: after a power cut, an election needs the empty replica's vote |
| Wait while other nodes of the shard say that they are empty too | After a power cut, the first to start sees the second only as down, and joins |
| **Wait until a majority of each of the node's shards answers as members** | Chosen |

Only the last was built. A shard that is still moving to the node does not count, since the node never held it.

The node is held back only while one of its shards is down, and would stay down if it joined. So an operator is needed in any case, and `edkv recover` lets the node in.
The cost is that the node's other shards have one replica fewer until then, and that it asks every node with which it shares a shard. That was not measured on a large cluster.

A node whose shards can all rebuild it still joins without its volume, and that volume then counts as an old copy.
