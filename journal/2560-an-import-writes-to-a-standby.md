# An import writes to a standby

2027-01-10

## The problem

`edkv import --replace --delete` undoes whatever the application has written since the cut-over. [The record of the cut-over](1240-the-cutover-is-recorded.md) tried to notice such writes: each node kept a note outside Raft,
the nodes exchanged their notes, and the command added a checksum of every key, and probes of its user's rights. That was about 750 lines, and a call on the path of every put. Three tests still failed:
a node that had missed the import's start forgot a write, a user's selector fooled the probes, and a node that was down caused a needless refusal. A user without `EXISTS` could not finish an import at all.

Each was a wrong guess at something that no node had seen. So the operator now states it, and the log orders it.

## The rule

A shard's role is in its log: primary, following, or stopped. Each role has one writer, and `Shard::serve` compares the connection's writer with that: one comparison of two words, for a put and for a get.
The hook that it replaces compared the connection's name, and loaded an atomic. Neither was timed. [`standby/mod.rs`](../crates/edkv-core/src/standby/mod.rs) lists the five rules.

## The choices

Only the chosen option of each was built, since none differs in speed.

**Where the placement keeps the role.** `Placement` and its delta are postcard structs, and 0.1.0 must read both until the upgrade is finalized, so neither can gain a field. The settings are stored by name, and a setting at its default is left out.
So the role is stored among them, and hidden from `edkv config`. A second layout for the placement would have needed a variant in every message that holds one.

**One order for everything.** The placement and the log hold the same `RoleOrder`: a version, a role, and one id, which is the reign's or the link's. Another source is a variant of `Source`, and a primary that has a standby is a variant of `Role`.
Positions and old fates change at other times than the role does, so they should get kinds of effect of their own.

**Stop first, or switch in one step.** For an import, one step would do for a promotion: each shard is safe by itself. The stop was kept for two reasons. A standby of another cluster will need it as its fence.
And it makes `edkv follow` exact: a check for keys before the change can race with a client's synced write, which `--delete` would then remove. After the stop, no write can come between the check and the link.

**The commands keep no state.** `next_step` looks at the placement and at what each leader has committed, and names one operation. Each operation carries the placement version that it was chosen in,
and the meta group refuses it if the role, the slots or a history has changed since. So a killed command needs no cleaning up, and the simulator runs the same decisions.

**Receipts show the reign.** The first idea was to put the reign's id in place of the history. That is wrong after a recovery: the shard has a new log and the same reign, so it would confirm a receipt of the lost log.
The history is now XORed with the difference between the reign's id and the cluster's first id. A shard that was never recovered shows the reign's id, recovered ones stay distinct, and the code for families of shards needed only the one accessor.

**A recovered shard is stopped.** No step of a recovery was changed. The placement's order simply does not hold for a history that is newer than the order, and `order_for` gives such a shard a stop.
`edkv promote` then states the same reign again, so the other shards' receipts stay valid.

One hole is left. If a refounding goes on from a placement that is older than the *first* `edkv follow`, a recovered shard is a primary. It refuses the import, and nothing is lost. A standby of another cluster must close this, by having the seed say that the shard has had a role.

**What a primary takes.**

| Import | Into a primary |
|---|---|
| `--only-missing` | Adds keys, by `SET NX` and `RENAMENX`. |
| No flag, and the cluster was never a standby | The same, so that a script of 0.1.0 still fills a new cluster. Unlike 0.1.0, it can bring back a deleted key, and says so. |
| No flag, after a promotion | Only compares. A script that runs its first step again would otherwise bring back deleted keys. |
| `--replace` or `--delete` | Only compares. A refusal at the start would be quicker, but the list of differing keys is what an operator wants next, and 0.1.0 gave it too. |

**Expiry.** A standby of an import expires keys by its own clock, as its source does. A standby of another cluster must not.

**The old command.** 0.1.0's import takes an unknown `ED.IMPORTED` for a node that keeps no record, and would go on unguarded. It names its connections, so a node bars their writes at `HELLO`, off the put's path.
An old node that asks whether a client has written is always told yes. Both are in files named `old_imports.rs`.

## Released entries of streams

Redis 8.8's `XNACK` leaves an entry pending with no consumer, and an idle time of -1. The copy had a consumer with an empty name, so it never equalled the source, and the import blamed a changing source.
Both sides now count the consumers of pending entries too, and a released entry counts as delivered in 1970, so that it can be claimed at once. The time is a day after zero, since `XCLAIM` takes a negative time for the present, and clocks may differ.

## The tests

The simulator's `standbys` has eleven mutants, and catches each within 18 seeds. Its first run failed by a fault of its own model, which missed that healing had made a new cluster.
Seeds 0 to 399 and 70,000 to 70,499 then passed.

Any code that compares a client's receipt with Raft's history is now wrong, but only after a promotion, where few tests look. So the lab was made, for one run, to start every cluster as a standby and promote it.
Of 141 tests of splits, feeds, replica reads, durable keys, backups and the Rust client, 140 passed. The other recovers a shard and goes on without `edkv promote`. It was still waiting when the run was ended.

A mixed cluster was tried by hand. An import of 0.1.0 was paused, a new node took a synced write, and the lead went back to an old node, which then refused the import's writes.

The end-to-end tests of the record went with the record. Those that state a promise were rewritten to make a standby and promote it, where they had relied on a first write to end the import's rights.
Where a test used `--undo-later-writes` to put keys into the target first, it now writes them as the link. The three expected failures pass under their old names.
Four tests expected a plain import to bring no deleted key back to a cluster that was never a standby. One test replaces them, and expects the key and the warning.
