# Two attempts that failed

2027-01-09

Each attempt is a commit, and a later commit removes it. Nothing was timed.

## Reopening a closed shard

A recovery that is killed leaves its shards closed, even once every missing node is back. In `Try: reopen a closed shard once its last missing node returns`, the meta group's leader reopens the old history when it has seen one of the shard's nodes down, and then all of them up. The run that closed the shard can then no longer open it.

- **The test still failed.** The failure detector takes up to 10 s to call a node silent, and the test's node is away for less. A new leader of the meta group has not seen the outage either.
- **The simulator refused it,** at seed 18 of `cluster`. Its rule is that a shard's history changes only as an operator has been shown. That seed reported no lost put.
- **The leader cannot tell an abandoned run from a slow one.** By reading, a replacement machine that starts during a recovery would end that recovery, and reopen a history with no quorum. A plain timeout would end every recovery of a large shard.

A sound rule needs each closed replica to report whether its disk counts, which is a new message. And `8d601802` says that a closed shard stays down, which a test holds us to. So the operator still runs the command again.

## An operator's word for each empty node

An empty node believes the nodes that are named to it, even removed ones. In `Try: let an empty node join only on an operator's word`, a node with a certificate waits until `edkv recover` admits it.

The empty node then no longer joined the removed ones. But it joined no members either: `a_node_whose_every_peer_was_replaced_while_it_was_away_catches_up_by_itself` waited 90 s for its first replacement.
`edkv node add` could give that word. Nothing could give it for a disk that is lost at night, and a node with an empty disk is to catch up by itself. The operator's command would also believe the addresses that it is given, which can be as old as the node's file.
