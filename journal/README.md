# The journal

One page for each decision that shaped edkv: the problem, the options, what was measured, and what we had guessed wrong.
A page tells how things stood when it was written. For how they stand now, see [the documents](../README.md#read-on).

If you read only three, read [Bugs found](bugs-found.md), [When to send and flush](when-to-send-and-flush.md) and
[A thread that keeps leaders in place](a-thread-that-keeps-leaders.md).

## The protocol

- [What ed-raft leaves out](what-ed-raft-leaves-out.md): five things that other Raft libraries have.
- [Releases, and the promises that they void](releases-and-promises.md): what a handover may assume.
- [Stopping a whole cluster](stopping-a-whole-cluster.md): getting the release to a majority while there is one.
- [Admissions live in the roster](admissions-in-the-roster.md): why a replica is not believed when it says it is proved.
- [Stopping when data is known to be lost](stopping-when-data-is-known-to-be-lost.md): a majority of empty disks.

## Keys and disks

- [An undo log or an overlay](undo-log-or-overlay.md): where speculation is kept.
- [The layout of a shard's table](the-layout-of-a-shards-table.md): growing without a stall, and snapshots at once.
- [Writing new segments over old ones](writing-new-segments-over-old-ones.md): what a flush costs.
- [Pacing checkpoints](pacing-checkpoints.md): so that shards do not all write theirs together.
- [A new run at every start](a-new-run-at-every-start.md): what the witness may vouch for.

## The node

- [Where strangers wait](where-strangers-wait.md): passwords and TLS, off the path of a put.
- [Scanning while leaders move](scanning-while-leaders-move.md): an error is better than too few keys.
- [One role for a node](one-role-for-a-node.md): why a true `CLUSTER SLOTS` hid two thirds of the keys.
- [An overloaded shard should get slower, and keep its leader](slower-not-leaderless.md): heartbeats that waited behind entries.
- [A thread that keeps leaders in place](a-thread-that-keeps-leaders.md): so that overload erases no put.
- [Catching up in an overload](catching-up-in-an-overload.md): finishing old writes before taking new ones.

## Making it fast

- [The baseline](the-baseline.md): the untuned commit that every later one is measured against.
- [When to send and flush](when-to-send-and-flush.md): why replication goes on a beat.
- [Which thread runs a command](which-thread-runs-a-command.md): a lock for each shard, or a thread that owns it.
- [Keeping client threads awake](keeping-client-threads-awake.md): why fewer threads were faster.
- [A rota for client threads](a-rota-for-client-threads.md): how many work, and keeping them even.
- [Fetching keys side by side](fetching-keys-side-by-side.md): cache misses, the allocator and the disk, at ten times the load.
- [Huge pages](huge-pages.md): cheaper puts, against stalls.
- [How long a lease](how-long-a-lease.md): quick failovers, against needless elections.
- [A will and its executor](a-will-and-its-executor.md): a proof of death, so that nobody waits for the lease.
- [Where a handover's pause goes, and a sync's](where-a-pause-goes.md): the client, the allocator and the beat.
- [Resting on one lane](resting-on-one-lane.md): what an idle node spends its time on.
- [Lanes that size themselves](lanes-that-size-themselves.md): one at Kestrel's load, and four at seven times that.
- [Where the tail came from](where-the-tail-came-from.md): the load's own threads, locks, and the rota.
- [Recycling a follower's records](recycling-a-followers-records.md): a redesign that only moved the cache misses.
- [Three ideas that gained nothing](three-ideas-that-gained-nothing.md): direct writes, smaller pieces, and collapsing pages.

## Changing a cluster

- [Where the placement lives](where-the-placement-lives.md): one more group, which no put needs.
- [When a replica may be deleted](when-a-replica-may-be-deleted.md): only on its own shard's word.
- [Refounding a shard](refounding-a-shard.md): one mechanism for a restore and a forced recovery.
- [Making room on a crowded network](making-room-on-a-crowded-network.md): losing a zone of a thousand nodes, and getting it back.
- [Taking turns after an outage](taking-turns-after-an-outage.md): why the slowest machine was the one to hurry.
- [Waiting out a full link](waiting-out-a-full-link.md): leaders that stay, clients that back off, and a zone's loss that still fails.

## Clients

- [How many calls go in a packet](calls-in-a-packet.md): gathering, but only on a slow link.
- [What a client may send again, and in what order](what-a-client-may-send-again.md): refusals in a pipeline.
- [Keeping one shard from delaying another](keeping-one-shard-from-delaying-another.md): which calls share a connection.

## Measuring

- [Putting milliseconds between processes on one machine](delay-between-zones.md): the relay.
- [Sending a request at the right microsecond](pacing-the-load.md): the load generator.
- [The core that the disk interrupts](the-core-that-the-disk-interrupts.md): why plain connections collapsed, and what still makes them miss.
- [Feeding ten times the load](feeding-ten-times-the-load.md): three million requests a second from eight cores.

## Checking the promises

- [Bugs found](bugs-found.md): each with what found it, and the test that now holds it.
- [Simulating the protocol and the node](simulating-the-protocol-and-the-node.md): the design, late threads, and the long runs.
- [Checking ed-raft exhaustively](checking-ed-raft-exhaustively.md): how far a model checker gets on the real code.
- [Checking a store that may lose puts](checking-a-store-that-may-lose-puts.md): why torture has a checker of its own.
- [Torture at full load](torture-at-full-load.md): every scenario, and those that failed.
- [Why `slow` failed, and why faults did not bite](why-slow-failed.md): a lane that sent faster than it listened, and scripts that relied on luck.
- [On separate machines](on-separate-machines.md): loss of power, clocks that jump, and a thousand nodes.
- [A thousand nodes at peak](a-thousand-nodes-at-peak.md): a zone's loss that failed, a sync traced, and thirty machines against ten times three.
- [A thousand nodes on one machine](a-thousand-nodes-on-one-machine.md): what an idle node costs, and elections on slow disks.
- [Independent checks](independent-checks.md): a second checker's verdict on each promise.
