# Refounding a shard

2027-01-04

> **Superseded in part** by [Fencing a recovery](069-fencing-a-recovery.md): the ranking by a clock, and the restore in place.

A shard that has lost its quorum stops, and an operator needs a way on. A restore has the same needs: some keys must become
the shard's state, no old receipt may be confirmed afterwards, and replicas of what came before may turn up at any time. The
choices below were settled by argument and then by the simulator. Only the chosen ones were built.

## A new history, or a mark in the old one

Keeping the history would let receipts that did survive be confirmed. But a replica that returned would hold committed entries
that contradict ours, which the protocol treats as a broken invariant, and the survivor cannot know which terms have been used.
A new history needs no new rule for receipts. The price is that a client learns nothing about its old ones.

## Who founds it

- **Every node, offline.** Each would have to arrive at the same history id, and yet two restores of one backup must get different
  ones. It also means a login to up to 1,000 machines.
- **Every member, online.** That is several writes on several machines, so a crash leaves a state between the histories, and it
  needs every member running.
- **One replica, alone** is what we chose. It is one record in one log, so a crash leaves the old history or the new. Moves already
  know how to grow a roster, and to carry on after a crash. Recovery and restore differ only in where the keys come from.

A shard of one would confirm syncs on one disk, and could serve beside the history that it replaces. So it serves nobody until it has
two voters of three, or four of five. Three of five would be a majority, but would commit on two copies.

## Later: two of three is not enough during a move

That rule took a shard to have three nodes. One that is moving has four, and two pairs of them can each be a quorum, of the new history and of the old. On real nodes
[both confirmed durable puts](006-bugs-found.md#node-during-a-move-a-new-history-served-while-the-old-one-still-had-a-quorum), and one side's were dropped. Neither the simulator nor torture had found it.

| Where to count the fourth node | |
|---|---|
| In the command, before it begins (`e12bc8d`) | Built first, and kept, since it tells the operator at once. We took it for the whole fix. But the command may reach nodes that cannot reach each other. |
| In the node, before it serves | A shard that was refounded years ago would stop in an ordinary move. Not built. |
| **In the node, before it promotes its second voter** (`a1bd16d`) | The roster remembers that the count was once met, so no new state is needed. |

A node that has not heard of a move still cannot count its new end. So the runbook says to mend the network and let moves finish first, if that can be done.

## Telling which history is later

We first meant to compare current terms, since the new history starts far higher. That is wrong: a blank replica listens to both
histories, and passes the new one's term to the old. The simulator shows the old one then winning higher terms still. So histories are
ranked by the term *in which they began*, which never changes. That term is the time in milliseconds, because a second recovery may
know nothing of the first. It was at first the node's time, [which was a bug](006-bugs-found.md#node-a-recovery-that-was-given-up-could-supersede-the-one-that-served), and is now the operator's.

One effect remains. If the old history still has a quorum, as in a restore over a shard that serves, it may announce an epoch as high as
the new one's. Gossip then points to the wrong replica until the next election, and clients pay a redirection.

## The old replicas

Leaving them silent for an operator to deal with would leave the shard without its spare. Wiping them could destroy the only copy of a
synced put. They write their keys to a backup file and are then rebuilt, so no person is needed and nothing is lost.

Any replica used to answer a fate from its table of epochs, since verdicts never change. After a recovery they do: a returning replica
would call a dropped put durable. Asking only that it has heard from a leader lately is not enough, because a late heartbeat passes for
that. A fate now takes a lease or a barrier. `shortcuts/fate-from-any-replica.patch` undoes this, and is caught at seed 304.

## The tail

A follower learns of a commit after the client does, so its uncommitted tail usually holds the last synced puts. It may instead be a deposed
leader's, and hold puts that were reported lost. We keep it, and the prompt says so: a put that reappears can be deleted, and a synced one
that is dropped cannot be got back.

## What the tests found

`edkv-sim salvage` found two bugs within its first 500 seeds, both in `006-bugs-found.md`, and then passed 100,000.

`edkv torture restore` and `recover` kept every promise at Kestrel's load, with 3 and with 5 replicas. So did `backup`, but its first two runs
failed all the same: the script started its second cluster in the first one's directory. With that mended, both passed.

By hand, we stopped two nodes just after `edkv restore` had reported success, and found a shard with two voters. The command had waited only
for it to serve. It now waits until every running node votes.

## What a backup costs puts

Not settled. Three pairs of 8 s runs at 50,000 puts a second, without backups and with one after another (69 MiB each, in about 2 s), on a dev
build and a machine with more runnable threads than cores:

| | Put p50, ms | Put p99, ms |
|---|---|---|
| Without | 0.26, 0.73, 0.15 | 33.5, 58.4, 3.4 |
| With | 0.16, 0.18, 0.11 | 53.5, 81.4, 0.65 |

The other work swamps any effect. The last run shows only that p99 *can* stay under 1 ms during backups. A chunk of 256 KiB is made on a
thread that also serves clients, which is the first thing to change if a quiet machine shows a cost.
