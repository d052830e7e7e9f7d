# Shorter gaps: failover, crash, handover and return

2027-01-05

A shard answered nobody for 280 ms after its leader's machine died, for up to a lease after a large process crashed, and for 16 to 21 ms in a handover.
[A later page](113-earlier-figures.md#gaps) has the figures after this work. Every run here had eight cores, for the load and all three nodes, of a machine whose other cores
and one disk were overloaded with builds. The round trip between the two survivors is 8 ms, and between the two ends of the handover 4.

The accounts below come from reading the code and from these runs. No build logged each step.

## A machine's death

| Milliseconds | Before | Now |
|---|---|---|
| The followers' promises, from the last message's arrival | 203 | 203 |
| A random wait, so that campaigns seldom clash | 12 to 50 | within the promise |
| The pre-vote | 8 | within the promise |
| The vote and the settle entry | 16, and three flushes | the same |
| The client's next survey | up to 25 | up to 5, of which a follower's earlier word hides 4 |

That should come to 222 ms, and the median shard takes 216 to 230. The worst is about 9 ms later, which is not explained and misses the target.

**The pre-vote moved into the last quarter of the promise** (`0d75e07`). A pre-vote binds nobody, and nobody votes or takes up a term any sooner than before, so the lease is as safe as it was.
A message that comes while the receiver is still bound is now kept until the promise ends. It used to be dropped, which cost a heartbeat whenever two promises ended a moment apart.
Keeping a message is the same as a slow network, so it needs no argument of its own. The price is that a stall of 200 ms now brings an election, where it used to take about 230.

**A client asks after a dead leader at every tick** for 300 ms (`b59c3a4`), and asks a third as many nodes at once.

Not built:

- *Elect during the lease, and have the winner wait it out.* That would hide the vote's round trip too. But the vote deposes a leader that is only slow, so it is a shorter lease without the gain.
- *Send the settle entry with the request for votes.* It saves a round trip only when the logs are equal, and a voter would append for a leader that does not know that it has won.
- *A question that a replica holds until there is a new leader.* It would take fewer packets than polling and gain about a millisecond, for a new command in the server and in both clients.

The old benchmark killed the process for this, and so reset its connections. A dead machine is silent, which `--event freeze` imitates. A client with calls under way then waits four times
`suspect_after` before it gives them up, which is the default lease. So a short lease needs a shorter `suspect_after`. Giving up sooner by default would turn a stall during a handover into unknown writes.

## A crash

Linux frees a dead process's memory before it closes the sockets or reports the death. [The executor](034-a-will-and-its-executor.md) therefore gained little with 4,000,000 keys.

| Option | |
|---|---|
| The executor reads in `/proc` that every thread is exiting | A weak proof, and the clients' connections stay open and silent |
| The executor revokes the lease through shared memory | No proof is needed, but every put reads a flag, and the connections stay open too |
| **Another process shares the memory, and frees it** (`e7a7d66`) | The proof is the same as before and comes at once, and so do the clients' errors |

Only the last helps clients, so only that was built. With the data on tmpfs the gap was 42 ms with 400,000 keys and 39 with 4,000,000. It costs a raw `clone`, and `ps` shows the node's memory twice.
The kernel's kill for want of memory takes every process that shares the memory, so that death is reported as late as before.

## A handover

The successor asked for votes, which took one of two and a half round trips. [An earlier page](036-where-a-pause-goes.md) rejected a vote that is sent unasked, since the old leader would have to leave its term,
and could not send lost entries again. But only its *disk* has to leave the term. Its log no longer changes, so whatever it still commits is in the log that it voted for (`6ebc1c0`).
The vote names the end of that log and the successor's incarnation. The pause is now a round trip and a half and two flushes, since the two votes are flushed at the same time.

With the data on tmpfs, the worst of 44 handovers took 10.3, 13.0 and 10.8 ms, and the median shard 9 to 10. With five voters one vote is no majority, and nothing is gained.

## A node's return

With 400,000 keys on plain connections we did not see the reported p99 of 130 to 180 ms: the worst second had 16 ms, against 36 for a handover. (A later run had 991 ms, with the generators late too, and is not explained.) Eight cores cannot carry the whole plain load, so those runs had two leading nodes
with their usual 50,000 puts a second each.

With 4,000,000 keys the returning node needs snapshots, and each shard went home as soon as its own had arrived. Its handover then queued behind the others' snapshots, and the worst shard paused for 114 to 267 ms.
**A node now reports that it is catching up, and is handed nothing until it has finished**, or for 30 s at most (`88c4d0b`). The price is that its shards are led from another zone for a second or two longer.
Afterwards the worst shard paused for 15 to 152 ms. The evidence is thin: in many of these runs, shards that did not move stalled nearly as long.

## Checked

Eight new scripts, in `elections`, `lease` and `handover`. Two new shortcuts: `vote-with-the-pre-vote` serves two epochs at seed 2, and `forget-an-early-vote` elects two leaders at seed 4,315.
80,000 `raft` seeds were clean. Of 32,000 `node` seeds, five broke `outage` and one the check of a witness. Of 1,500 `cluster` seeds, one broke `storm`. See [the bugs](006-bugs-found.md#not-fixed-failures-seen-while-the-gaps-were-shortened).

A wrong guess: we took it that nothing depended on when a follower forgets its leader. [`edkv recover` did](006-bugs-found.md#recovery-a-follower-named-no-leader-while-the-lease-still-ran).
