# Stopping a whole cluster

2027-01-04

> **Superseded in part** by [Draining before a handover, and stopping by progress](070-draining-before-a-handover.md): its time limits.

Nodes that were sent SIGTERM more than about 50 ms apart could come back with a cut that had lost nothing, and so fail a sync. The last but one
handed its shards to the last, which then led alone. Its release reached nobody, and any puts that it took in its last lease were at risk too.

An epoch ends whole only if the next leader knows of its release, and the next leader may be elected by any majority. So the release must be
stored by a majority, and the last chance for that is when the node that completes the majority is told to stop. This was decided by reasoning.

| Option | Why, or why not |
|---|---|
| A command that stops the cluster | SIGTERM is what service managers send, one machine at a time. |
| Followers linger for longer | It only moves the 50 ms. And a leader that is not itself stopping never gave a release at all. |
| **A follower waits for its leader's word, and a leader that is about to lose its majority releases** | Chosen. |

It took four rules, each with a script in `crates/ed-raft/tests/scripts/handover`.

- A follower that is retiring stays until it hears a farewell or a release. Usually that is the next heartbeat.
- A leader that is retiring does not count itself towards the majority that a handover needs.
- A replica that is retiring gives no pre-vote. Otherwise the leader that had just released would be elected again, with the same problem.
- Votes carry the voter's release. The node that stopped first never heard it, and may win.

The price is that a shard stops serving when its majority is told to stop, and not a lease after it has. And while one node of three is retiring, the
other two cannot replace a leader that dies, until it is back.

## A test that could not fail

`stopping_every_node_at_once_cuts_no_epoch` had never been run without the fix that it was written for. With that undone at b0cd7ca, it passed nine
times of nine. Our reading is that the leader handed over before it heard that its followers were retiring, and the new leaders then stayed long
enough to tell each other. It is kept, for that race. `stopping_the_followers_before_their_leader_cuts_no_epoch` now tests what it was meant to,
and fails if a leader never finds itself deserted.
