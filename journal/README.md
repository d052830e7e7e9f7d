# The journal

Why edkv is as it is. Each page is one decision: the problem, the options, what was measured, and what we had guessed wrong.
A page tells how things stood when it was written, and its figures are of that day's code and machine. For how things stand now, see
[the documents](../README.md#read-on), and for figures to quote, [the performance page](../docs/operations/performance.md).

| If you want to know | Begin with |
|---|---|
| Whether to trust it | [Bugs found](bugs-found.md), then [Independent checks](independent-checks.md) |
| How it became fast | [The baseline](the-baseline.md), [When to send and flush](when-to-send-and-flush.md), [Keeping client threads awake](keeping-client-threads-awake.md) |
| What overload does to it | [A thread that keeps leaders in place](a-thread-that-keeps-leaders.md), [One flow control](one-flow-control.md) |
| Where it falls short | [Waiting out a full link](waiting-out-a-full-link.md), [The core that the disk interrupts](the-core-that-the-disk-interrupts.md#what-is-not-mended) |
| Whether your idea has been tried | [Three ideas that gained nothing](three-ideas-that-gained-nothing.md), [Recycling a follower's records](recycling-a-followers-records.md) |

The pages use [the glossary's words](../docs/glossary.md), some under [earlier names](earlier-names.md), and these:

- *Kestrel's load* is 150,000 puts, as many gets and 3,000 syncs a second, on 400,000 keys. *Peak* is ten times that.
- *The floor* is a server that only answers. No real one can beat it, so it shows what the machine and the benchmark cost.
- *Plain connections* have one request in flight each, as most Redis clients do. *Our client* batches.
- A *shortcut*, now called a mutant, is [a deliberate bug](../testing/mutants), kept to show that the tests can fail.

Each line below gives what was chosen. Pages marked † were written afterwards, from the code and its history.

## The foundations

- [Whatever decides does no I/O](deciding-without-io.md) †: so the simulator runs the code that serves.
- [A sync trusts no clock](a-sync-trusts-no-clock.md) †: puts and gets rest on a lease, and a sync on a majority.
- [The log holds effects, not commands](effects-not-commands.md) †: the leader has answered before any follower runs anything.
- [The feed is replicated state](the-feed-is-replicated-state.md): where kept changes live, and how soon a followed shard sends.
- [One log for all of a node's shards](one-log-for-every-shard.md) †: one flush, however many there are.
- [Speaking Redis Cluster](speaking-redis.md) †: other people's clients and tests, at the price of replies in order.

## The protocol

- [What ed-raft leaves out](what-ed-raft-leaves-out.md): joint consensus, probing, and three more things that other Raft libraries have.
- [Releases, and the promises that they void](releases-and-promises.md): a handover that loses nothing and waits for nobody.
- [Stopping a whole cluster](stopping-a-whole-cluster.md): leaders end their terms while there is still a majority to hear it. Its time limits are superseded by the next.
- [Draining before a handover](draining-before-a-handover.md): no planned work gives up at a fixed time, and only five replicas pay a round trip for it.
- [Replacing a leader that makes no progress](replacing-a-stalled-leader.md) (its floor for a lone entry is [superseded](simulating-half-broken-machines.md#a-lone-entry-on-a-crawling-link)): only if a follower has rehearsed a commit without it.
- [Admissions live in the roster](admissions-in-the-roster.md): a replica is not believed when it says that its disk is good.
- [Stopping when data is known to be lost](stopping-when-data-is-known-to-be-lost.md): with half of its disks empty, a shard waits for an operator. Its founded entry is [superseded](one-identity-for-a-cluster.md).
- [How long a lease](how-long-a-lease.md): 200 ms, since a shorter one turns stalls into elections.
- [A will and its executor](a-will-and-its-executor.md): a child process proves a node's death, so that nobody waits for its lease.
- [Shorter gaps](shorter-gaps.md): a pre-vote within the lease, a vote sent with the release, and a process that frees a dead node's memory.

## Keys and disks

- [An undo log or an overlay](undo-log-or-overlay.md): the two were as fast, and the undo log is simpler.
- [The layout of a shard's table](the-layout-of-a-shards-table.md): a tree of small arrays, which grows without a stall and is copied at once.
- [The layout of a sorted set](sorted-set-layout.md): a B+ tree searched as a quadtree, edited in place, and undone by the inverse change.
- [Writing new segments over old ones](writing-new-segments-over-old-ones.md): a flush is cheaper if no file grows.
- [Pacing checkpoints](pacing-checkpoints.md): evenly, so that shards do not all write theirs together.
- [One budget for memory](one-budget-for-memory.md): `max_memory` bounds the process, by shares that the allocator and the kernel check.
- [Keeping to `max_memory`](keeping-to-max-memory.md): the allocating thread releases memory, and a snapshot waits for room.
- [A new run at every start](a-new-run-at-every-start.md): so that the witness never vouches for an old copy of a disk.
- [Outdated witnesses](outdated-witnesses.md): a disk lists its earlier runs, so that it may return to an earlier host.
- [Living within the disk](living-within-the-disk.md): a reserve file, and limits that follow from the live data and the free space.

## Making it fast

Roughly in the order in which it happened.

- [The baseline](the-baseline.md): the untuned commit that every later one is measured against.
- [When to send and flush](when-to-send-and-flush.md): on a beat, which is quicker while a sync waits.
- [Which thread runs a command](which-thread-runs-a-command.md): the one that read it, under the shard's lock.
- [Splitting the node](splitting-the-node.md): each thread is handed the state that it uses, and modules import in one direction.
- [Keeping client threads awake](keeping-client-threads-awake.md): as few as will do, polling, because waking one is what makes the tail.
- [Huge pages](huge-pages.md): off, since they make puts cheaper but stall some.
- [Fetching keys side by side](fetching-keys-side-by-side.md): at peak the cost is cache misses, so they are made to overlap.
- [A rota for client threads](a-rota-for-client-threads.md): one place decides how many work, and keeps them even.
- [Where a handover's pause goes, and a sync's](where-a-pause-goes.md): to the client, the allocator and the beat.
- [Resting on one lane](resting-on-one-lane.md): what an idle node spends its time on. The next page replaced it.
- [Lanes that size themselves](lanes-that-size-themselves.md): by the processor time that they use.
- [Where the tail came from](where-the-tail-came-from.md): the load's own threads, sleeping on locks, and the rota.
- [Recycling a follower's records](recycling-a-followers-records.md): removed, since it only moved the cache misses.
- [What got faster, and what slower](what-got-faster-and-slower.md): this round's changes against `0699a59` and Valkey, and why the slower ones stay.
- [One event loop on one core](one-event-loop-on-one-core.md): a put waits for a slice of replication, and not for the scheduler.
- [Caching freed blocks](caching-freed-blocks.md): a fifth off a put, since addresses in arrays can be prefetched and a free list cannot.
- [Bytes that are written once](bytes-that-are-written-once.md): removed, though it saves 7%, until large entries can stay shared.
- [Followers that apply late](followers-that-apply-late.md): removed, since waiting saves 3% and never applying costs seconds at a takeover.
- [Cheaper or rarer checkpoints](cheaper-or-rarer-checkpoints.md): they are 6% of a put, and halving that slows a restart.
- [Collapsing the heap into huge pages](collapsing-the-heap.md): removed, since it gained nothing.
- [Three ideas that gained nothing](three-ideas-that-gained-nothing.md): direct writes, smaller pieces of checkpoint, and collapsing pages.

## Overload, and the loss of a zone

Each page begins where the one before fell short.

- [An overloaded shard should get slower, and keep its leader](slower-not-leaderless.md): pulses, which do not wait behind entries. [They no longer keep a stalled leader](replacing-a-stalled-leader.md).
- [A thread that keeps leaders in place](a-thread-that-keeps-leaders.md): nor behind a busy lane, so overload erases no put.
- [An overloaded shard should get slower, and keep its leader](slower-not-leaderless.md): pulses, which do not wait behind entries.
- [A thread that keeps leaders in place](a-thread-that-keeps-leaders.md): nor behind a busy lane, so overload erases no put. It no longer [waits for a shard's lock](bounding-the-work-of-a-command.md).
- [A limit must carry the usual load](a-limit-must-carry-the-usual-load.md): how the limits collapsed on a noisy machine. Superseded by the next.
- [Priorities on a busy thread](priorities-on-a-busy-thread.md): writers take turns, and a backlog waits for replication.
- [Overload in the simulator](overload-in-the-simulator.md): flow control over narrow links, the 2.2 s stall again, and five things that it had wrong.
- [Pacing to the slower follower](pacing-to-the-slower-follower.md): why a follower stayed behind under a flood, and what it costs to wait for one.
- [Going home in a flood](going-home-in-a-flood.md): handovers and snapshots behind full links, and a load that stayed paced for ever.
- [One flow control](one-flow-control.md): excess writes wait at their client. It supersedes the mechanisms of the next three pages.
- [Catching up in an overload](catching-up-in-an-overload.md): windows narrow while a follower is behind.
- [Making room on a crowded network](making-room-on-a-crowded-network.md): the beat slows when commits do, and returning nodes take turns.
- [Taking turns after an outage](taking-turns-after-an-outage.md): a slow leader must not be the one to hurry.
- [A thousand nodes at peak](a-thousand-nodes-at-peak.md): a zone's loss that failed its target, a sync traced, and how it scales.
- [Waiting out a full link](waiting-out-a-full-link.md): leaders that stay and clients that back off. The zone's loss **failed again**.
- [Bounding the work of a command](bounding-the-work-of-a-command.md): one allowance, locks that replication never waits for, and turns for heavy commands.

## Changing a cluster

- [Where the placement lives](where-the-placement-lives.md): in one more replicated group, which no put needs.
- [Settings, addresses and the lease have one home](one-home-for-settings.md): the placement, and the file only finds the cluster.
- [One identity for a cluster](one-identity-for-a-cluster.md): only `edkv init` makes one, and an empty disk is always a loss. It supersedes what earlier pages say of founding and the roll call.
- [When an empty node may join](when-an-empty-node-may-join.md): not while one of its shards could not rebuild it, since its volume may only be unmounted.
- [When a replica may be deleted](when-a-replica-may-be-deleted.md): only on its own shard's word.
- [Repairing without an operator](repairing-without-an-operator.md): heartbeats in the gossip, and a drain that holds back in an outage. Its 1 ms at full load is **not shown**.
- [Refounding a shard](refounding-a-shard.md): a restore and a forced recovery both begin a new history, on one replica. Its ranking by a clock, and the restore in place, are superseded by the next page.
- [Fencing a recovery](fencing-a-recovery.md): a majority promises first, no clock ranks histories, and a failed command says what is pending.
- [One cluster version](one-cluster-version.md): it gates every format, finalizing asks every node, and a `cfg` makes the old build for tests.
- [Importing by comparing](importing-by-comparing.md): one kind of pass copies, verifies, resumes and redoes what a failover lost.
- [Running in a pod](running-in-a-pod.md): `edkv` is its own init, a new pod is a reboot, and nothing rolls by itself.

## Clients and strangers

- [What a client may send again, and in what order](what-a-client-may-send-again.md): a shard's calls stop at the first refusal.
- [A refusal stands until the client resumes](a-refusal-stands-until-the-client-resumes.md): no pipelined write overtakes one that met a full window.
- [Keeping one shard from delaying another](keeping-one-shard-from-delaying-another.md): calls that wait get connections of their own.
- [How many calls go in a packet](calls-in-a-packet.md): more, but only while the link is slow.
- [Expiry by the majority's clock](expiry-by-the-majoritys-clock.md): the median of the voters' wall clocks, and a range when it is in doubt.
- [Scanning while leaders move](scanning-while-leaders-move.md): an error is better than too few keys.
- [One role for a node](one-role-for-a-node.md): why a true `CLUSTER SLOTS` hid two thirds of the keys.
- [What `CLUSTER INFO` says](what-cluster-info-says.md): silence means failure, and a third state keeps ioredis connecting.
- [An audit log that cannot be flooded](audit-log.md): an allowance for each kind of line, and one guess for each connection.
- [One list of scenarios for both clients](one-list-for-both-clients.md): and a Python sync that pipelines, with one timeout for all its shards.
- [Sending stock clients on from a partitioned leader](sending-stock-clients-on.md): a guess that leads only to later terms. Three libraries are **not helped** after a kill.
- [Outliving every node](outliving-every-node.md): the seeds are asked again after a second, and only a replica's word says that a leader is up.
- [Any command, the feed and asyncio in our clients](feeds-and-any-command-in-the-clients.md): receipts by `MULTI`, snapshots that are exact, and one body of logic in Python.
- [Reading durably](reading-durably.md): by the fates of what was read, so a cut that spared a record is no error.
- [Renewing certificates, and backing up part of a cluster](renewals-and-partial-backups.md): a node polls its files, and an incomplete backup keeps its temporary name.
- [Where strangers wait](where-strangers-wait.md): passwords and TLS are dealt with off the path of a put.

## Measuring

- [Putting milliseconds between processes on one machine](delay-between-zones.md): a relay, which needs no privilege.
- [Sending a request at the right microsecond](pacing-the-load.md): a kernel timer, since an event loop's own is a millisecond late.
- [Checking every search](checking-every-search.md): the dispatch benchmark records its answers, and checks them after the run.
- [Feeding ten times the load](feeding-ten-times-the-load.md): three million requests a second, with no task for each.
- [The core that the disk interrupts](the-core-that-the-disk-interrupts.md): the load keeps off it, and the floor polls.
- [How much is the machine](how-much-is-the-machine.md): the same code on a busy host and a quiet one, and a gain that we had overstated.
- [Counting commands](counting-commands.md): once for each run of a session, with the clock reads that were there already.
- [A thousand nodes on one machine](a-thousand-nodes-on-one-machine.md): what an idle node costs, a relay that starved, and elections on slow disks.

## Checking the promises

- [Greedy clients in torture](greedy-clients-in-torture.md): no election and bounded memory, but a crowd of slow commands **still holds up a node**.
- [Simulating the protocol and the node](simulating-the-protocol-and-the-node.md): the design, what it missed at first, and the long runs.
- [Simulating large values and half-broken machines](simulating-half-broken-machines.md): trials under load, and what they find in the old code.
- [Simulating a cluster's life](simulating-a-clusters-life.md): the real `init` and `recover` among lost disks and killed commands, and a seeded bug for each rule.
- [Checking ed-raft exhaustively](checking-ed-raft-exhaustively.md): a model checker on the real code, at small sizes.
- [Checking a store that may lose puts](checking-a-store-that-may-lose-puts.md): losses are inferred from reads, and not taken from the store.
- [Tiers of tests](tiers-of-tests.md): `cargo test` needs only Rust, and every other test names the task that runs it.
- [Why `slow` failed, and why faults did not bite](why-slow-failed.md): a lane that sent faster than it listened, and scripts that relied on luck.
- [Earlier names](earlier-names.md): we took the field's word wherever it has one. A table translates the older pages.
- [A stranger's trial](a-strangers-trial.md): what a new reader tripped on in an election, a new command and the README.

These four are running records, and are long.

- [Bugs found](bugs-found.md): each with what found it, and the test that now holds it.
- [Independent checks](independent-checks.md): a second checker's verdict on each promise, and its review of every change to a fault test.
- [Torture at full load](torture-at-full-load.md): every run of every scenario, with those that failed.
- [On separate machines](on-separate-machines.md): loss of power, clocks that jump, speed, a thousand nodes, and repair on a hundred machines.
