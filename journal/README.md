# The journal

Why edkv is as it is. Each page is one decision: the problem, the options, what was measured, and what we had guessed wrong.
Pages are numbered in the order of their first commit, and a new page takes the next number. A page whose design has been replaced says so at its top.

A page tells how things stood when it was written, and its figures are of that day's code and machine. For how things stand now, see
[the documents](../README.md#read-on), and for figures to quote, [the performance page](../docs/operations/performance.md).

The work of pages 2500 to 3250 came into this repository as three commits. The commits that those pages name are not in its history, apart from 0.1.0's and older ones. Nor is the code of the designs that they rejected.

| If you want to know | Begin with |
|---|---|
| Whether to trust it | [Bugs found](006-bugs-found.md), then [Independent checks](023-independent-checks.md) |
| How it became fast | [The baseline](028-the-baseline.md), [When to send and flush](029-when-to-send-and-flush.md), [Keeping client threads awake](027-keeping-client-threads-awake.md) |
| What overload does to it | [A thread that keeps leaders in place](045-a-thread-that-keeps-leaders.md), [One flow control](078-one-flow-control.md) |
| Where it falls short | [Waiting out a full link](052-waiting-out-a-full-link.md), [The core that the disk interrupts](050-the-core-that-the-disk-interrupts.md#what-is-not-mended) |
| Whether your idea has been tried | [Three ideas that gained nothing](053-three-ideas-that-gained-nothing.md), [Recycling a follower's records](047-recycling-a-followers-records.md) |

The pages use [the glossary's words](../docs/glossary.md), some under [earlier names](094-earlier-names.md), and these:

- *Kestrel's load* is 150,000 puts, as many gets and 3,000 syncs a second, on 400,000 keys. *Peak* is ten times that.
- *The floor* is a server that only answers. No real one can beat it, so it shows what the machine and the benchmark cost.
- *Plain connections* have one request in flight each, as most Redis clients do. *Our client* batches.
- A *shortcut*, now called a mutant, is [a deliberate bug](../testing/mutants), kept to show that the tests can fail.

Each line below gives what was chosen. Pages marked † were written afterwards, from the code and its history.

## The foundations

- 056 [Whatever decides does no I/O](056-deciding-without-io.md) †: so the simulator runs the code that serves.
- 055 [A sync trusts no clock](055-a-sync-trusts-no-clock.md) †: puts and gets rest on a lease, and a sync on a majority.
- 057 [The log holds effects, not commands](057-effects-not-commands.md) †: the leader has answered before any follower runs anything.
- 105 [The feed is replicated state](105-the-feed-is-replicated-state.md): where kept changes live, and how soon a followed shard sends.
- 112 [Consumers of the feed take turns](112-consumers-take-turns.md): a put waited behind the replies for all 21 shards, and separate threads were no better than yielding.
- 975 [A feed of a few keys](975-a-feed-of-a-few-keys.md): prefixes, a setting that switches at one entry, and one connection for each node.
- 058 [One log for all of a node's shards](058-one-log-for-every-shard.md) †: one flush, however many there are.
- 480 [A backup is one moment](480-a-backup-is-one-moment.md): leaders hold their commit index for a round trip, and the files are patched up to that point.
- 481 [Restoring side by side](481-restoring-side-by-side.md): a stream for each file, straight into checkpoints, and the roofline.
- 482 [Importing from edkv](482-importing-from-edkv.md): read like a Redis cluster, with marks in place of its checks.
- 059 [Speaking Redis Cluster](059-speaking-redis.md) †: other people's clients and tests, at the price of replies in order.

## The protocol

- 014 [What ed-raft leaves out](014-what-ed-raft-leaves-out.md): joint consensus, probing, and three more things that other Raft libraries have.
- 012 [Releases, and the promises that they void](012-releases-and-promises.md): a handover that loses nothing and waits for nobody.
- 037 [Stopping a whole cluster](037-stopping-a-whole-cluster.md): leaders end their terms while there is still a majority to hear it. Its time limits are superseded by the next.
- 070 [Draining before a handover](070-draining-before-a-handover.md): no planned work gives up at a fixed time, and only five replicas pay a round trip for it.
- 071 [Replacing a leader that makes no progress](071-replacing-a-stalled-leader.md) ([superseded](460-one-deadline.md)): only if a follower has rehearsed a commit without it.
- 460 [One deadline for a leader](460-one-deadline.md) ([partly superseded](725-evidence-before-a-loss.md)): no probes, and a tail that moves is never given up.
- 725 [Evidence before a loss](725-evidence-before-a-loss.md): a leader resigns for its links only if a follower has tested its own.
- 910 [A late leader is not a lost one](910-a-late-leader-is-not-a-lost-one.md): a follower tests its links before it campaigns against a slow leader.
- 911 [A check before the lead](911-a-check-before-the-lead.md): 32 KiB on each link after a start, and a shorter wait after quick failures.
- 461 [A budget for large writes, and a pacer](461-a-budget-and-a-pacer.md): short tails and short queues on narrow links, and five ways of pacing that failed.
- 462 [Expiry, greedy writers and one full memory](462-sharing-a-node.md): one shard's or node's trouble stays its own.
- 730 [A queue is no failure](730-a-queue-is-no-failure.md): six ways in which a flood caused elections, and two in which a stop did.
- 111 [A slow tail goes to a quorum](111-a-slow-tail-goes-to-a-quorum.md): a stalled leader halves its traffic, so that it need not choose between its tail and 3 s.
- 011 [Admissions live in the roster](011-admissions-in-the-roster.md): a replica is not believed when it says that its disk is good.
- 013 [Stopping when data is known to be lost](013-stopping-when-data-is-known-to-be-lost.md): with half of its disks empty, a shard waits for an operator. Its founded entry is [superseded](072-one-identity-for-a-cluster.md).
- 032 [How long a lease](032-how-long-a-lease.md): 200 ms, since a shorter one turns stalls into elections.
- 034 [A will and its executor](034-a-will-and-its-executor.md): a child process proves a node's death, so that nobody waits for its lease.
- 090 [Shorter gaps](090-shorter-gaps.md): a pre-vote within the lease, a vote sent with the release, and a process that frees a dead node's memory.

## Keys and disks

- 405 [Lists and streams are ordered maps](405-lists-and-streams-are-ordered-maps.md): an element keeps its position, so a change still says what something became.
- 930 [Fields that expire](930-fields-that-expire.md): the sorted set's rules, and a second kind of record so that other hashes do not pay.
- 931 [The remaining commands](931-the-remaining-commands.md): HyperLogLog with Redis's bytes, the version 8.0.0, and their first speeds, which 971 supersedes.
- 735 [Scripts](735-scripts.md): a function of the transaction, compared with Valkey byte by byte, and about as fast.
- 736 [Limiting a script](736-limiting-a-script.md): no count bounds Lua's time, and 20 ms would have stalled BullMQ.
- 406 [A ceiling on a stream's ids](406-a-ceiling-on-stream-ids.md): committed ahead of time, so that a lost id is never given again.
- 407 [A blocked client runs its command again](407-blocked-clients-run-again.md): a queue wakes as many as its key can serve.
- 408 [The promises, checked again](408-promises-checked-again.md): queues, backups, ids and deadlines from outside, and every run.
- 820 [The promises, checked after the speed work](820-promises-checked-after-the-speed-work.md): durable keys, scripts, pipelines and sleeping shards from outside, and every run.
- 985 [The promises, checked after the features](985-promises-checked-after-the-features.md): the filtered feed, patches and busy shards from outside, and every run.
- 008 [An undo log or an overlay](008-undo-log-or-overlay.md): the two were as fast, and the undo log is simpler.
- 007 [The layout of a shard's table](007-the-layout-of-a-shards-table.md): a tree of small arrays, which grows without a stall and is copied at once.
- 740 [Records in pages](740-records-in-pages.md): a table that overwrites in place, ordered by slot, with the undo as bytes.
- 741 [Huge pages ahead of the heap](741-huge-pages-ahead-of-the-heap.md): another thread takes the first touch.
- 945 [A shorter way to a record](945-a-shorter-way-to-a-record.md): one branch, buckets of a cache line, and why a page is no power of two.
- 946 [Holes by size](946-holes-by-size.md): values of changing size take each other's places.
- 947 [Reading and loading in order](947-reading-and-loading-in-order.md): checkpoints walk pages, and loading fills one segment after another.
- 956 [Keeping the huge pages](956-keeping-the-huge-pages.md): releases had split nearly all of them.
- 742 [Small and huge sorted sets](742-small-and-huge-sorted-sets.md): packed up to 128 members, and prefetched beyond. Its tree and prefetching are superseded by 970.
- 970 [Prefetching elements](970-prefetching-elements.md): half of a leader's `GEOADD`, but little of a follower's, or of `HSET`.
- 971 [Patches of long strings, and every type beside Valkey](971-patches-and-the-types-beside-valkey.md): only while the feed is off. Lists, `APPEND` and `BITOP` are **still slower**. 1012 supersedes its figures.
- 1012 [Packed leaves, short scores, and room to grow](1012-packed-leaves-short-scores-and-room-to-grow.md): small sorted sets meet their target for memory. Lists and sets are **still slower** than a Valkey with no log.
- 107 [The layout of a sorted set](107-sorted-set-layout.md): a B+ tree searched as a quadtree, edited in place, and undone by the inverse change.
- 005 [Writing new segments over old ones](005-writing-new-segments-over-old-ones.md): a flush is cheaper if no file grows.
- 004 [Pacing checkpoints](004-pacing-checkpoints.md): evenly, so that shards do not all write theirs together.
- 067 [One budget for memory](067-one-budget-for-memory.md): `max_memory` bounds the process, by shares that the allocator and the kernel check.
- 095 [Keeping to `max_memory`](095-keeping-to-max-memory.md): the allocating thread releases memory, and a snapshot waits for room.
- 003 [A new run at every start](003-a-new-run-at-every-start.md): so that the witness never vouches for an old copy of a disk.
- 061 [Outdated witnesses](061-outdated-witnesses.md): a disk lists its earlier runs, so that it may return to an earlier host.
- 068 [Living within the disk](068-living-within-the-disk.md): a reserve file, and limits that follow from the live data and the free space.
- 440 [Witnesses accuse old disks](440-witnesses-accuse-old-disks.md): peers remember each node's latest flush, and never vouch, so no sync waits for them.
- 441 [The end of a log, and a marker that survives a kill](441-the-end-of-a-log.md): 30 µs for each flush, where certainty would double it.
- 720 [Sectors tell damage from a tear](720-sectors-tell-damage-from-a-tear.md): a checksum in every 512 bytes, and no second flush.
- 721 [A ceiling for the log](721-a-ceiling-for-the-log.md): writers wait for checkpoints that lag, but never because of deletes. Since 791, they are slowed first.
- 790 [Direct writes](790-direct-writes.md): a third of the CPU for a large flush, and a third less for a small one.
- 791 [Lagging checkpoints slow the log](791-lagging-checkpoints-slow-the-log.md): to flow control, they are a slower disk.
- 792 [A node that is loading](792-a-node-that-is-loading.md): it redirects at once, and its replicas start together.
- 955 [What a flush costs](955-what-a-flush-costs.md): only their number can fall, so they wait while nobody else does.
- 1040 [What a put costs after its reply](1040-after-the-reply.md): a budget by stage, three cliffs, and why larger batches gain little.
- 957 [Reading a checkpoint once](957-reading-a-checkpoint-once.md): a start loads each while verifying it.
- 722 [Only the leader cuts a feed](722-only-the-leader-cuts-a-feed.md): and only for a shortage that has cost writes.
- 723 [Asking the hypervisor](723-asking-the-hypervisor.md): a mapped counter shows a restore, and nothing cheap shows a pause.
- 2800 [Increments of checkpoints](2800-increments-of-checkpoints.md): a Bloom filter of changed keys, and why a short log and few writes pull apart.
- 3002 [Loading a large sorted set](3002-loading-a-large-sorted-set.md): snapshots in the order of the scores, and a leaf at a time.

## Making it fast

Roughly in the order in which it happened.

- 028 [The baseline](028-the-baseline.md): the untuned commit that every later one is measured against.
- 029 [When to send and flush](029-when-to-send-and-flush.md): on a beat, which is quicker while a sync waits.
- 030 [Which thread runs a command](030-which-thread-runs-a-command.md): the one that read it, under the shard's lock.
- 097 [Splitting the node](097-splitting-the-node.md): each thread is handed the state that it uses, and modules import in one direction.
- 027 [Keeping client threads awake](027-keeping-client-threads-awake.md): as few as will do, polling, because waking one is what makes the tail.
- 026 [Huge pages](026-huge-pages.md): off, since they make puts cheaper but stall some.
- 042 [Fetching keys side by side](042-fetching-keys-side-by-side.md): at peak the cost is cache misses, so they are made to overlap.
- 041 [A rota for client threads](041-a-rota-for-client-threads.md): one place decides how many work, and keeps them even.
- 036 [Where a handover's pause goes, and a sync's](036-where-a-pause-goes.md): to the client, the allocator and the beat.
- 035 [Resting on one lane](035-resting-on-one-lane.md): what an idle node spends its time on. The next page replaced it. **Superseded.**
- 046 [Lanes that size themselves](046-lanes-that-size-themselves.md): by the processor time that they use.
- 048 [Where the tail came from](048-where-the-tail-came-from.md): the load's own threads, sleeping on locks, and the rota.
- 047 [Recycling a follower's records](047-recycling-a-followers-records.md): removed, since it only moved the cache misses.
- 093 [What got faster, and what slower](093-what-got-faster-and-slower.md): this round's changes against `0699a59` and Valkey, and why the slower ones stay.
- 082 [One event loop on one core](082-one-event-loop-on-one-core.md): a put waits for a slice of replication, and not for the scheduler.
- 086 [Caching freed blocks](086-caching-freed-blocks.md): a fifth off a put, since addresses in arrays can be prefetched and a free list cannot.
- 085 [Bytes that are written once](085-bytes-that-are-written-once.md): removed, though it saves 7%, until large entries can stay shared.
- 750 [A log of runs](750-a-log-of-runs.md): a quarter off a put, with an index for each put still, and a feed that decodes nothing. It supersedes 085.
- 751 [The fixed cost of a round](751-the-fixed-cost-of-a-round.md): a third off with 64 shards and half with 2,048, which is less than was hoped.
- 950 [A rota for busy shards](950-a-rota-for-busy-shards.md): fewer rounds with thousands of shards, and what that costs in puts at risk.
- 089 [Followers that apply late](089-followers-that-apply-late.md): removed, since waiting saves 3% and never applying costs seconds at a takeover.
- 087 [Cheaper or rarer checkpoints](087-cheaper-or-rarer-checkpoints.md): they are 6% of a put, and halving that slows a restart.
- 088 [Collapsing the heap into huge pages](088-collapsing-the-heap.md): removed, since it gained nothing.
- 780 [One lease between two nodes](780-one-lease-between-two-nodes.md): idle shards sleep, and thousands of elections take turns.
- 053 [Three ideas that gained nothing](053-three-ideas-that-gained-nothing.md): direct writes, smaller pieces of checkpoint, and collapsing pages.
- 760 [From a read to its replies](760-from-a-read-to-its-replies.md): parse once, an exact credit, copies that stall, and locks that make prefetches wait.
- 940 [Cohorts and streaks](940-cohorts-and-streaks.md): connections that run together, one lock for neighbours in a pipeline, and why fewer locks gained little.
- 1030 [A budget for a command](1030-a-budget-for-a-command.md): instructions by stage, why they were not the cost, and a gain of a tenth where we wanted half.
- 1031 [The build's profile](1031-the-builds-profile.md): fat LTO gains 3% and a profile 6%, and we use neither.

## Overload, and the loss of a zone

Each page begins where the one before fell short.

- 031 [An overloaded shard should get slower, and keep its leader](031-slower-not-leaderless.md): pulses, which do not wait behind entries. [They no longer keep a stalled leader](071-replacing-a-stalled-leader.md).
- 045 [A thread that keeps leaders in place](045-a-thread-that-keeps-leaders.md): nor behind a busy lane, so overload erases no put. It no longer [waits for a shard's lock](074-bounding-the-work-of-a-command.md).
- 091 [A limit must carry the usual load](091-a-limit-must-carry-the-usual-load.md): how the limits collapsed on a noisy machine. Superseded by the next.
- 109 [Priorities on a busy thread](109-priorities-on-a-busy-thread.md): writers take turns, and a backlog waits for replication.
- 770 [Loops that do everything](770-loops-that-do-everything.md): one pool of threads, turns for classes of connections, and a beat. Naps gained nothing.
- 960 [Clients on the first loops, workers on the last](960-clients-first-workers-last.md): a loop kept itself in use, and four cores fall short mostly by the machine.
- 1050 [Where a slow put spends its time](1050-where-a-slow-put-spends-its-time.md): a trace, a core for each busy loop, and pauses between releases of memory. Polling lost. Partly supersedes 802.
- 084 [Overload in the simulator](084-overload-in-the-simulator.md): flow control over narrow links, the 2.2 s stall again, and five things that it had wrong.
- 098 [Pacing to the slower follower](098-pacing-to-the-slower-follower.md): why a follower stayed behind under a flood, and what it costs to wait for one.
- 110 [Going home in a flood](110-going-home-in-a-flood.md): handovers and snapshots behind full links, and a load that stayed paced for ever.
- 078 [One flow control](078-one-flow-control.md): excess writes wait at their client. It supersedes the mechanisms of the next three pages.
- 049 [Catching up in an overload](049-catching-up-in-an-overload.md): windows narrow while a follower is behind. **Superseded.**
- 040 [Making room on a crowded network](040-making-room-on-a-crowded-network.md): the beat slows when commits do, and returning nodes take turns. **Superseded.**
- 043 [Taking turns after an outage](043-taking-turns-after-an-outage.md): a slow leader must not be the one to hurry. **Superseded.**
- 044 [A thousand nodes at peak](044-a-thousand-nodes-at-peak.md): a zone's loss that failed its target, a sync traced, and how it scales.
- 052 [Waiting out a full link](052-waiting-out-a-full-link.md): leaders that stay and clients that back off. The zone's loss **failed again**.
- 074 [Bounding the work of a command](074-bounding-the-work-of-a-command.md): one allowance, locks that replication never waits for, and turns for heavy commands.

## Changing a cluster

- 019 [Where the placement lives](019-where-the-placement-lives.md): in one more replicated group, which no put needs.
- 063 [Settings, addresses and the lease have one home](063-one-home-for-settings.md): the placement, and the file only finds the cluster.
- 072 [One identity for a cluster](072-one-identity-for-a-cluster.md): only `edkv init` makes one, and an empty disk is always a loss. It supersedes what earlier pages say of founding and the roll call.
- 076 [When an empty node may join](076-when-an-empty-node-may-join.md): not while one of its shards could not rebuild it, since its volume may only be unmounted.
- 018 [When a replica may be deleted](018-when-a-replica-may-be-deleted.md): only on its own shard's word.
- 432 [An id for each order](432-an-id-for-each-order.md): an admin operation takes effect at most once, on any connection and after any delay.
- 431 [Writing off an absent replica](431-writing-off-an-absent-replica.md): two entries each way, so that the others may reboot. On by default, after five minutes.
- 430 [A floor in the placement](430-a-floor-in-the-placement.md): the meta group stores a committed position before a voter goes. It supersedes the roll call.
- 083 [Repairing without an operator](083-repairing-without-an-operator.md): heartbeats in the gossip, and a drain that holds back in an outage. Its 1 ms at full load is **not shown**.
- 025 [Refounding a shard](025-refounding-a-shard.md): a restore and a forced recovery both begin a new history, on one replica. Its ranking by a clock, and the restore in place, are superseded by the next page.
- 705 [No second history](705-no-second-history.md): a recovery counts the nodes that it cannot see, given-up machines stop, and a client's seeds vote.
- 420 [A recovery is a change of placement](420-a-recovery-is-a-change-of-placement.md): close, seed and open, and a new id when the meta group is lost.
- 069 [Fencing a recovery](069-fencing-a-recovery.md): a majority promises first, no clock ranks histories, and a failed command says what is pending.
- 099 [One cluster version](099-one-cluster-version.md): it gates every format, finalizing asks every node. Its old build for tests is superseded by 411.
- 411 [A one-way upgrade](411-one-way-upgrade.md): directories are converted at the first start, and the old build in tests is only pretended.
- 410 [Slot ownership is data](410-slots-are-data.md): a map of ranges, a constant number for the meta group, and tables that grow.
- 412 [One hash seed](412-one-hash-seed.md): every history of a shard scans in one order, so a cursor skips no key.
- 413 [Dead, full and undialable nodes](413-truth-about-nodes.md): heartbeats mark a node as failed, and a full node keeps places for operators.
- 414 [One reference for commands](414-one-reference-for-commands.md): every family is compared with Valkey 9.1, and what still differs.
- 103 [Importing by comparing](103-importing-by-comparing.md): one kind of pass copies, verifies, resumes and redoes what a failover lost.
- 102 [Running in a pod](102-running-in-a-pod.md): `edkv` is its own init, a new pod is a reboot, and nothing rolls by itself.
- 442 [Whom a node believes](442-whom-a-node-believes.md): a majority of named nodes, a watchword, and only the machine that has a node's data.
- 715 [Sealed watchwords](715-sealed-watchwords.md): a copy of a disk is useless without its node's key.
- 716 [Revoking certificates](716-revoking-certificates.md): a list in the file of the authorities, and three traps in rustls.
- 443 [Repairing a full node](443-repairing-a-full-node.md): one bit in the heartbeat, and a move that would have been taken back for ever.
- 852 [A planner with an index](852-a-planner-with-an-index.md): the same moves in 25 ms, where they took 4.6 s.
- 936 [Balancing by load](936-balancing-by-load.md): a plan on paper, a surplus that the planner respects, and noise that moved shards back.
- 853 [Where a dead node's leaders go](853-where-a-dead-nodes-leaders-go.md): eight heirs, and zones that drifted apart.

## Clients and strangers

- 450 [A session with no I/O](450-a-session-with-no-io.md): one table of commands, one entrance to a shard, and one round for every host. Pipelined reads paid about a tenth.
- 451 [Holding a library's command](451-holding-a-librarys-command.md): no reply suits every library, so the node gives none until it must.
- 452 [Orphaned watches](452-orphaned-watches.md): a durable bit for each watched slot, and one aborted transaction for each connection.
- 710 [Watches across histories](710-watches-across-histories.md): a restore or a recovery marks every slot, and why the minute stays.
- 925 [Reads from replicas](925-reads-from-replicas.md): a follower asks for marks, a leader copies a key's committed value, and glide's one list for each master.
- 711 [Durable keys](711-durable-keys.md): matched in the store, a suspended read, and a rule in every log.
- 920 [Messages go straight to their subscribers](920-messages-go-straight-to-their-subscribers.md): a node that does not know a peer's subscriptions sends it everything.
- 921 [Keyspace events](921-keyspace-events.md): worked out from a command's effect, and sent once its fate is durable.
- 915 [Users](915-users.md): in the placement, changed from a known version, and joined with each node's password files.
- 935 [Sampling by a countdown](935-sampling-by-a-countdown.md): hot keys, latencies and `MONITOR`, for one decrement a command.
- 453 [A node covers what it has led](453-a-node-covers-what-it-has-led.md): `SCAN` and `FLUSHALL` overlap, by errands to the present leader.
- 700 [Any list of masters](700-any-list-of-masters.md): a stored record of leads, and a slot for the node that guesses. No rule can do without memory.
- 906 [A flush warns each connection](906-a-flush-warns-each-connection.md): an error in place of a shard that an old list missed.
- 981 [A flush warns each program](981-a-flush-warns-each-program.md): a warning for each connection refused most libraries for ever.
- 907 [Four faults that stay](907-four-faults-that-stay.md): why the proposed fixes were not built.
- 002 [What a client may send again, and in what order](002-what-a-client-may-send-again.md): a shard's calls stop at the first refusal.
- 092 [A refusal stands until the client resumes](092-a-refusal-stands-until-the-client-resumes.md): no pipelined write overtakes one that met a full window.
- 009 [Keeping one shard from delaying another](009-keeping-one-shard-from-delaying-another.md): calls that wait get connections of their own.
- 039 [How many calls go in a packet](039-calls-in-a-packet.md): more, but only while the link is slow.
- 433 [A step of the wall clock is not believed](433-a-step-is-not-believed.md): until every voter has made it. A doubt between two clocks grows only with drift.
- 075 [Expiry by the majority's clock](075-expiry-by-the-majoritys-clock.md): the median of the voters' wall clocks, and a range when it is in doubt.
- 021 [Scanning while leaders move](021-scanning-while-leaders-move.md): an error is better than too few keys.
- 054 [One role for a node](054-one-role-for-a-node.md): why a true `CLUSTER SLOTS` hid two thirds of the keys.
- 062 [What `CLUSTER INFO` says](062-what-cluster-info-says.md): silence means failure, and a third state keeps ioredis connecting.
- 065 [An audit log that cannot be flooded](065-audit-log.md): an allowance for each kind of line, and one guess for each connection.
- 066 [One list of scenarios for both clients](066-one-list-for-both-clients.md): and a Python sync that pipelines, with one timeout for all its shards.
- 079 [Sending stock clients on from a partitioned leader](079-sending-stock-clients-on.md): a guess that leads only to later terms. Three libraries are **not helped** after a kill.
- 081 [Outliving every node](081-outliving-every-node.md): the seeds are asked again after a second, and only a replica's word says that a leader is up.
- 104 [Any command, the feed and asyncio in our clients](104-feeds-and-any-command-in-the-clients.md): receipts by `MULTI`, snapshots that are exact, and one body of logic in Python.
- 080 [Reading durably](080-reading-durably.md): by the fates of what was read, so a cut that spared a record is no error.
- 100 [Renewing certificates, and backing up part of a cluster](100-renewals-and-partial-backups.md): a node polls its files, and an incomplete backup keeps its temporary name.
- 024 [Where strangers wait](024-where-strangers-wait.md): passwords and TLS are dealt with off the path of a put.
- 472 [Clients name the cluster](472-clients-name-the-cluster.md): an id replaces every guess by date, seed or number of shards.
- 473 [A deadline for writes](473-a-deadline-for-writes.md): `Unknown` waits until the write can no longer land, which is about one failover.
- 474 [What the recipes still do](474-what-the-recipes-still-do.md): the node keeps pipelines in order, but cannot abort for a break that it has not seen.
- 470 [Password and PEM files](470-password-and-pem-files.md): a line that may be no password is refused, and no PEM block is skipped.
- 801 [Pipelines in Python](801-pipelines-in-python.md): the ordinary commands, suspended; a new error for a partial failure.
- 802 [What a call costs the client and the node](802-what-a-call-costs-the-client-and-the-node.md): no tick walks every shard, and a busy link spaces its packets without a fine timer.
- 850 [One survey for a crowd](850-one-survey-for-a-crowd.md): lists of shards that are shared, paced and never stale.
- 851 [A storm of handshakes](851-a-storm-of-handshakes.md): a grace before eviction, a costly curve, and a class for arrivals. Partly supersedes 024.

## Measuring

- 001 [Putting milliseconds between processes on one machine](001-delay-between-zones.md): a relay, which needs no privilege.
- 010 [Sending a request at the right microsecond](010-pacing-the-load.md): a kernel timer, since an event loop's own is a millisecond late.
- 106 [Checking every search](106-checking-every-search.md): the dispatch benchmark records its answers, and checks them after the run.
- 033 [Feeding ten times the load](033-feeding-ten-times-the-load.md): three million requests a second, with no task for each.
- 050 [The core that the disk interrupts](050-the-core-that-the-disk-interrupts.md): the load keeps off it, and the floor polls.
- 060 [How much is the machine](060-how-much-is-the-machine.md): the same code on a busy host and a quiet one, and a gain that we had overstated.
- 101 [Counting commands](101-counting-commands.md): once for each run of a session, with the clock reads that were there already.
- 113 [Earlier figures](113-earlier-figures.md): the performance page as it was, for `0a9bd3e`, `836008f` and `bae0dd9`.
- 114 [The final figures, weighed](114-the-final-figures-weighed.md): what is worse than at `0699a59`, and why it stays.
- 1060 [The megacity at full size](1060-the-megacity-at-full-size.md): the hot shard's lock, a thousand clients' retries, and the first valid runs. Partly supersedes 965.
- 1061 [Large restarts, and a shared disk](1061-large-restarts-and-a-shared-disk.md): 30 million keys through a restart and a crash, and what remains of a thousand nodes.
- 1065 [A disk for each node](1065-a-disk-for-each-node.md): the stalled flushes were the shared disk's, and a tunnel cannot carry the megacity. Partly supersedes 1061.
- 965 [A thousand clients on one machine](965-a-thousand-clients-on-one-machine.md): fewer ticks and lookups, what lone puts cost, and the megacity at half its size.
- 891 [The second pass, measured](891-the-second-pass-measured.md): a fifth fewer cores, 2,048 shards near the budget, and why five times Redis is not shown. Partly supersedes 691.
- 1085 [The final figures, and a busy host](1085-the-final-figures-and-a-busy-host.md): 3.3 times Redis over a minute, what pinned loops gain and cost, and the runs that the host spoiled. Partly supersedes 891.
- 691 [The new data path, measured](691-the-new-data-path-measured.md): half the cores, twice the put p99, and the figures of `f5411079`.
- 800 [A race over every slot](800-a-race-over-every-slot.md): the comparison with Valkey had loaded 3 shards of 64.
- 051 [A thousand nodes on one machine](051-a-thousand-nodes-on-one-machine.md): what an idle node costs, a relay that starved, and elections on slow disks.

## Checking the promises

- 073 [Greedy clients in torture](073-greedy-clients-in-torture.md): no election and bounded memory, but a crowd of slow commands **still holds up a node**.
- 017 [Simulating the protocol and the node](017-simulating-the-protocol-and-the-node.md): the design, what it missed at first, and the long runs.
- 064 [Simulating large values and half-broken machines](064-simulating-half-broken-machines.md): trials under load, and what they find in the old code.
- 692 [Trials aimed at the slow mutants](692-trials-aimed-at-the-slow-mutants.md): nine mutants that needed hundreds or thousands of seeds.
- 077 [Simulating a cluster's life](077-simulating-a-clusters-life.md): the real `init` and `recover` among lost disks and killed commands, and a seeded bug for each rule.
- 015 [Checking ed-raft exhaustively](015-checking-ed-raft-exhaustively.md): a model checker on the real code, at small sizes.
- 016 [Checking a store that may lose puts](016-checking-a-store-that-may-lose-puts.md): losses are inferred from reads, and not taken from the store.
- 1011 [Collections in torture](1011-collections-in-torture.md): an element is a key that is written once.
- 1010 [Seven files for a type](1010-seven-files-for-a-type.md): a part decides, and the shard acts. The simulator's worlds are **not split**.
- 096 [Tiers of tests](096-tiers-of-tests.md): `cargo test` needs only Rust, and every other test names the task that runs it.
- 404 [Mutants are hooks](404-mutants-are-hooks.md): one build for all of them, and moving code breaks none.
- 490 [Speed and CI's time after the safety work](490-where-things-stand-after-the-safety-work.md): in budget on a quiet host, and 18 minutes is missed.
- 409 [A second reading](409-a-second-reading.md): which tests the redesigns had weakened, and which limits no design can remove.
- 980 [A second reading, after the features](980-a-second-reading-after-the-features.md): a verdict on each changed test, and on seven limits.
- 990 [A second reading, after the work on speed](990-a-second-reading-after-the-speed-work.md): two bugs, and a verdict on each changed test.
- 1000 [Six limits and two trades](1000-six-limits-and-two-trades.md): a last search for fixes of the faults that lose a put or answer wrongly.
- 1090 [The last checks, and CI's time](1090-the-last-checks.md): torture at full load, a fresh sweep, and three steps that left cores idle.
- 1001 [Long round trips kept shards away](1001-long-round-trips-kept-shards-away.md): homes yielded to a queue of packets, and no late follower was fit.
- 1003 [A frozen node's clients](1003-a-frozen-nodes-clients.md): the watchdog resets their connections.
- 1020 [Splitting a shard](1020-splitting-a-shard.md): every voter bears the child from its own log, and the child serves only once the placement lists it.
- 1025 [What clients see of a split](1025-what-clients-see-of-a-split.md): a receipt that counts cuts, streams that end with an error, and asking the leader for its slots.
- 1075 [Attacking splits](1075-attacking-splits.md): six faults, five of them between a split and the placement that lists it.
- 1080 [Attacking the last speed work](1080-attacking-the-last-speed-work.md): a backlog that never drained, two weakened tests, and five more fuzzers.
- 038 [Why `slow` failed, and why faults did not bite](038-why-slow-failed.md): a lane that sent faster than it listened, and scripts that relied on luck.
- 094 [Earlier names](094-earlier-names.md): we took the field's word wherever it has one. A table translates the older pages.
- 108 [A stranger's trial](108-a-strangers-trial.md): what a new reader tripped on in an election, a new command and the README.

These four are running records, and are long.

- 006 [Bugs found](006-bugs-found.md): each with what found it, and the test that now holds it.
- 023 [Independent checks](023-independent-checks.md): a second checker's verdict on each promise, and its review of every change to a fault test.
- 022 [Torture at full load](022-torture-at-full-load.md): every run of every scenario, with those that failed.
- 020 [On separate machines](020-on-separate-machines.md): loss of power, clocks that jump, speed, a thousand nodes, and repair on a hundred machines.

## Removing the causes of bugs

- 1100 [A receipt is a place](1100-a-receipt-is-a-place.md)
- 1130 [Which slots a stream covers](1130-which-slots-a-stream-covers.md)
- 1171 [Whose watch is it?](1171-whose-watch-is-it.md)
- 1190 [A refusal stands until the library has read it](1190-a-refusal-stands-until-the-library-has-read-it.md)
- 1240 [The cutover is recorded](1240-the-cutover-is-recorded.md)
- 1250 [A replica is judged by its flushes](1250-a-replica-is-judged-by-its-flushes.md)
- 1260 [What the first fixes cost](1260-what-the-first-fixes-cost.md)
- 1300 [A fixed share for each node](1300-a-fixed-share-for-each-node.md)
- 1500 [What a key stands for](1500-what-a-key-stands-for.md)
- 1501 [Totals after a failover](1501-totals-after-a-failover.md)
- 1530 [Forwarding to the leader](1530-forwarding-to-the-leader.md)
- 1570 [Where two histories meet](1570-where-two-histories-meet.md)
- 1590 [Old copies and stopped clocks](1590-old-copies-and-stopped-clocks.md)
- 1620 [An election waits for a live leader](1620-an-election-waits-for-a-live-leader.md)
- 1626 [Stops that protect data](1626-stops-that-protect-data.md)
- 1650 [Expiry in doubt](1650-expiry-in-doubt.md)
- 1656 [What the second fixes cost](1656-what-the-second-fixes-cost.md)
- 1680 [Access rules that hold on every path](1680-access-rules.md)
- 1749 [Where the limits on memory and time pull against other promises](1749-limits-that-pull-apart.md)
- 1831 [The election scripts run with the wait on](1831-election-scripts-with-the-wait-on.md)
- 1920 [No write-off after a reboot](1920-no-write-off-after-a-reboot.md)
- 1980 [What stays for operators](1980-what-stays-for-operators.md)
- 1981 [Two attempts that failed](1981-two-attempts-that-failed.md)
- 2004 [What the clocks cannot show](2004-what-the-clocks-cannot-show.md)
- 2005 [Witnesses, small restores and pending recoveries](2005-witnesses-small-restores-and-pending-recoveries.md)
- 2020 [Forwarding transactions](2020-forwarding-transactions.md)
- 2041 [Scans that no node can mend](2041-scans-that-no-node-can-mend.md)
- 2120 [What the third fixes cost](2120-what-the-third-fixes-cost.md)
- 2228 [What forwarding still costs](2228-what-forwarding-still-costs.md)
- 2252 [What a split cannot show](2252-what-a-split-cannot-show.md)
- 2253 [A member's key, again](2253-a-members-key-again.md)
- 2305 [Calling a removed node](2305-calling-a-removed-node.md)
- 2400 [The proofs, read again](2400-the-proofs-read-again.md)
- 2401 [The 313 promises, checked at `37e5de72`](2401-each-promise-checked.md)
- 2402 [The last checks of the round of fixes](2402-the-last-checks.md)
- 2520 [A forwarded command runs once, and no pop is forwarded](2520-a-forwarded-command-runs-once.md)
- 2521 [A recorded load, with clients that name libraries](2521-recorded-load-with-libraries.md)
- 2620 [Users are never merged](2620-users-are-never-merged.md)
- 2500 [One clock for each request](2500-one-clock-for-each-request.md)
- 2501 [One decision, and refusals that only the client ends](2501-one-decision-and-no-guessed-retry.md)
- 2540 [A mark states that its key is whole](2540-a-mark-states-its-key.md)
- 2541 [No receipt waits for a relative](2541-no-receipt-waits-for-a-relative.md)
- 2542 [Scans name their slots, and clients their release](2542-scans-name-their-slots-and-clients-their-release.md)
- 2560 [An import writes to a standby](2560-an-import-writes-to-a-standby.md)
- 2600 [Counting only the least time](2600-counting-only-the-least-time.md)
- 2601 [Two faults of one machine's clocks](2601-two-faults-of-one-machines-clocks.md)
- 2580 [Only a lack of progress costs a put](2580-only-a-lack-of-progress.md)
- 2581 [A release names what was shown](2581-a-release-names-what-was-shown.md)
- 2621 [Every revocation list counts](2621-every-list-counts.md)
- 2622 [A backup without a manifest, again](2622-a-backup-without-a-manifest.md)
- 2623 [Four small guards](2623-four-small-guards.md)
- 2624 [A recipe never pops without a copy](2624-no-pop-without-a-copy.md)
- 2625 [An overdraft for consumer groups](2625-an-overdraft-for-consumer-groups.md)
- 2626 [A crowd of slow clients](2626-a-crowd-of-slow-clients.md)
- 2640 [Seeds from the sources](2640-seeds-from-the-sources.md)
- 2641 [Quick tests, and CI in stages](2641-quick-tests-and-stages.md)
- 2660 [A second reading of users, certificates and CI](2660-a-second-reading-of-users-and-ci.md)
- 2670 [A second reading of standbys and clocks](2670-a-second-reading-of-standbys-and-clocks.md)
- 2690 [A second reading of releases and slowness](2690-a-second-reading-of-releases-and-slowness.md)
- 2700 [The main job, recorded through the upgrade to 0.2.0](2700-the-main-job-through-the-upgrade.md)
- 2701 [A second reading of the last fixes](2701-a-second-reading-of-the-last-fixes.md)
- 2665 [A second reading of marks, scans and old clients](2665-a-second-reading-of-marks-and-scans.md)
- 2675 [A second reading of forwarding](2675-a-second-reading-of-forwarding.md)
- 2695 [A second reading of budgets and refusals](2695-a-second-reading-of-budgets-and-refusals.md)
- 2680 [One way to copy a shard](2680-one-way-to-copy-a-shard.md)
- 2710 [The formats of version 4](2710-the-formats-of-version-4.md)
- 2712 [What ending the losses cost](2712-what-ending-the-losses-cost.md)
- 2713 [A first run of CI's stages, on a crowded machine](2713-a-first-run-on-a-crowded-machine.md)
- 2720 [A late job, a bare receipt, and a retry in pieces](2720-a-late-job-a-bare-receipt-and-a-retry-in-pieces.md)
- 2716 [Handshakes on every core](2716-handshakes-on-every-core.md)
- 2717 [A search begins small](2717-a-search-begins-small.md)
- 2721 [Replica addresses, the slow log, and tests under load](2721-replica-addresses-the-slow-log-and-tests-under-load.md)
- 2760 [A sick node steps aside](2760-a-sick-node-steps-aside.md)
- 2761 [A check before every new leader](2761-a-check-before-every-new-leader.md)
- 2762 [A second reading of stepping aside](2762-a-second-reading-of-stepping-aside.md)
- 2740 [Fast clocks, postponed deadlines and a dead relative](2740-fast-clocks-and-postponed-deadlines.md)
- 2780 [A link is a bundle of connections](2780-a-link-is-a-bundle-of-connections.md)
- 2781 [A wire for the lab](2781-a-wire-for-the-lab.md)
- 2820 [A second region](2820-a-second-region.md)
- 2840 [Writes that are safe to repeat](2840-writes-that-are-safe-to-repeat.md)
- 2890 [Catching up in a queue, and in steps](2890-catching-up-in-a-queue-and-in-steps.md)
- 2910 [Following a Redis](2910-following-a-redis.md)
- 2930 [A second reading of writes with ids](2930-a-second-reading-of-ids.md)
- 2935 [A second reading of increments](2935-a-second-reading-of-increments.md)
- 2860 [Each rule of flow control, switched off](2860-each-rule-of-flow-control-switched-off.md)
- 2861 [One role for each core](2861-one-role-for-each-core.md)
- 2965 [A second reading of deferred applying](2965-a-second-reading-of-deferred-applying.md)
- 2940 [A second reading of bundles and the wire](2940-a-second-reading-of-bundles.md)
- 2950 [A second reading of catching up](2950-a-second-reading-of-catching-up.md)
- 2945 [A second reading of the standby](2945-a-second-reading-of-the-standby.md)
- 2960 [A second reading of deadlines and handshakes](2960-a-second-reading-of-deadlines-and-handshakes.md)
- 2955 [A second reading of following a Redis](2955-a-second-reading-of-following-a-redis.md)
- 2980 [The work on failures and speed, measured together](2980-the-failure-work-measured.md)
- 3120 [Go and Java on their own libraries](3120-go-and-java-on-their-own-libraries.md)
- 3121 [One map for a crowd](3121-one-map-for-a-crowd.md)
- 3020 [Where the time goes, on separate machines](3020-where-the-time-goes.md)
- 3021 [Deputies and stragglers](3021-deputies-and-stragglers.md)
- 3060 [Stepping aside lands](3060-stepping-aside-lands.md)
- 3062 [A spare connection under BBR](3062-a-spare-connection.md)
- 3140 [All of a request's time](3140-all-of-a-requests-time.md)
- 3003 [A second reading of slow requests, the reserve and the maps](3003-a-second-reading-of-slow-requests-and-maps.md).
- 3040 [A core for a heavy log, and no limit for a queue that drains](3040-a-core-for-a-heavy-log.md)
- 3041 [Only one shard heard of the check](3041-one-shard-heard-of-the-check.md)
- 3042 [Where the million's time goes, and what stands in the way](3042-where-the-million-goes.md)
- 3080 [Durability remote](3080-durability-remote.md)
- 3141 [Following the leaders](3141-following-the-leaders.md)
- 3160 [A reserve of memory for durable keys](3160-a-reserve-for-durable-keys.md)
- 3161 [Two sound disks of three](3161-two-sound-disks.md)
- 3220 [A second reading of reboots during an outage](3220-a-second-reading-of-reboots.md)
- 3081 [A planned switchover](3081-a-planned-switchover.md)
- 3100 [The archive](3100-the-archive.md)
- 3200 [A second reading of stepping aside, once landed](3200-a-second-reading-of-stepping-aside-once-landed.md)
- 3210 [A second reading of durability remote](3210-a-second-reading-of-durability-remote.md)
- 3240 [A second reading of five changes for speed](3240-a-second-reading-of-five-changes-for-speed.md)
- 3230 [A second reading of the archive](3230-a-second-reading-of-the-archive.md)
- 3250 [Longer runs](3250-longer-runs.md)
- 3340 [The record of 0.2.0](3340-the-record-of-0.2.0.md)
- 3322 [Looking for tests that fail by chance](3322-looking-for-tests-that-fail-by-chance.md)
- 3350 [Old cases, the upgrade, and a newcomer](3350-old-cases-the-upgrade-and-a-newcomer.md)
- 3360 [Three figures that were worse than 0.1.0](3360-three-figures-that-were-worse.md)
- 3380 [Ids under durability remote](3380-ids-under-durability-remote.md)
- 3384 [Two bugs that stay open, and tests for three others](3384-what-stays-open.md)
- 3400 [Lost packets among few](3400-lost-packets-among-few.md)
- 3401 [Link checks of a node that leaves](3401-link-checks-of-a-node-that-leaves.md)
- 3420 [Views of a replica, and fewer circles](3420-views-and-circles.md)
- 3430 [A second reading of the last fixes](3430-a-second-reading-of-the-last-fixes.md)
- 3435 [A second reading of losses, turns and checks](3435-a-second-reading-of-losses-turns-and-checks.md)
- 3440 [The final build, checked again](3440-the-final-build-checked.md)
- 3445 [The old cases and the walls, on 0.2.0](3445-the-walls-on-0.2.0.md)
- 3450 [The remaining targets, measured](3450-the-remaining-targets-measured.md)
- 3599 [Sweeps before the release](3599-sweeps-before-the-release.md)
- 3700 [The worst bugs' fixes, checked](3700-the-fixes-checked.md)
- 3790 [Where the time goes, on one machine](3790-where-the-time-goes-on-one-machine.md)
- 3800 [A zone dies and returns, on twelve servers](3800-a-zone-dies-on-twelve-servers.md)
- 3820 [A takeover beside a starved survivor](3820-a-takeover-beside-a-starved-survivor.md)
- 3840 [Loading at the speed of the disk](3840-loading-at-the-speed-of-the-disk.md)
- 3860 [A node's return, traced](3860-a-nodes-return-traced.md)
- 3880 [Lanes](3880-lanes.md)
- 3881 [One worker beside two loops for clients](3881-one-worker-beside-two-loops.md)
- 3882 [Syncs beyond capacity](3882-syncs-beyond-capacity.md)
- 3900 [Cheaper moves](3900-cheaper-moves.md)
- 3901 [What is left of the million's cycles](3901-what-is-left-of-the-million.md)
- 3930 [Testing lanes](3930-testing-lanes.md)
- 3960 [Testing the quicker start](3960-testing-the-quicker-start.md)
- 3980 [The work on speed, measured](3980-the-work-on-speed-measured.md)

## Bugs

[journal/bugs/](bugs/README.md) has a page for each bug: how it showed, its cause, the fix, the test and the cost.
