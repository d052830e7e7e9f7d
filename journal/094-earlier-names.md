# Earlier names

2027-01-05

The code had about a hundred words of its own, and few of its field's: `AppendEntries`, `RequestVote` and ReadIndex appeared nowhere.
That was the commonest complaint from readers. Nothing had been released, so we renamed in one step, files on disk and JSON keys included,
and kept only [the glossary's](../docs/glossary.md) words. Aliases would have kept two names for everything, so there are none for the
protocol's words. The cost is that today's tools cannot read the status or the placement of an earlier build.

The renames were made by script. For those in `ed-raft`, `edkv-core` and `edkv-cluster`, the simulator printed the same counts before
and after: 1,500 seeds of `raft`, 600 of `node`, 800 of `recovery`, 60 of `cluster`, and five `overload` scenarios.

The journal's older pages keep the words that they were written in. This table translates them.

| Then | Now | Then | Now |
|---|---|---|---|
| append, answer | `AppendEntries`, `AppendResponse` | letter | peer message |
| canvass | `RequestVote` | part (of a snapshot) | chunk |
| offer | `SnapshotMeta` | collect | `poll_ready` |
| pulse | lease probe | stir | schedule |
| probe | health probe | steering | leader transfer |
| farewell | `ShutdownAck` | leave to go, dismissal | `GcRequest`, `GcAck` |
| deserted | quorum leaving | registry | meta group |
| abdicate | step down | charter | the file `cluster_meta` |
| promise (not to vote) | follower lease | reign, news | `LeaderInfo`, `GossipUpdate` |
| roster | membership | order, duty | admin operation, node state |
| ledger | `CommittedMeta`; in a client, `ScopeState` | founding | initial placement |
| standing | `DiskState` | salvage | recovery |
| proved | verified | refound | `force_new_history` |
| stamp | `RoundId` | short-handed | under-replicated |
| witness | freshness marker | remains | orphaned data |
| will, executor | death notice, watchdog | lane | replication worker |
| express | control | steward | reconciler |
| held (a command) | blocked | shortcut | mutant |
| crew, rota | client pool, balancer | stint | poll |
| door, lobby | acceptor, `HandshakeLimiter` | stranger | unauthenticated connection |
| berth | `ReplicaCell` | bell | wakeup |
| question, verdict | `DurabilityQuery`, `DurabilityResult` | inquiry | placement query |
| turn (of a heavy command) | permit | linger | busy poll |
