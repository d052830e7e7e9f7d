# Durability remote

2027-01-10

## The problem

[A second region](2820-a-second-region.md) lost the last 100 ms of synced writes with its source, and a cut-off old primary went on confirming. Billing had to survive both without a change of code.
[`standby/mod.rs`](../crates/edkv-core/src/standby/mod.rs) lists the rules. Only the way of asking was built in two forms.

## What confirms

Every wait for durability already went through `Shard::ask`, so that is where the standby is awaited. Each `Wait` names the *proof* that it needs, and the default is the strictest.

| Proof | Who needs it |
|---|---|
| A round and a position | Syncs, fates, a family's census, `DURABLE` writes, writes to durable keys, `ED.ONCE` and its repeats |
| A position | `DURABLE` reads, reads of durable keys, and scans if there are any durable keys |
| Nothing | Backup points, watches, oversized plain puts, the counts in new receipts, and replicas' reads of plain keys |

Reading the paths found four that the design had missed:

1. **A write that changes nothing** logs nothing, so its position was acked long ago. An idle old primary would have confirmed `DEL` of a missing key, or a repeat, for ever. Every write now needs a round.
   That costs a real write nothing, since the round travels with its entry. Logging a filler would also have worked, but can fail after the command has run.
2. **A sync's receipt** was the end of the committed log, which moves on while the sync waits. Clients take all before it as confirmed, so it now ends at the ack.
3. **A replica's read of a durable key** would have shown a value that a promotion loses. The design allowed that, but a library may send every read to a replica. It now goes to the leader.
4. **`READONLY`** was treated as a durable user, which would have made plain reads fail with the standby. It now waits only for its region.

## The choices

**Rounds only on demand.** A barrier for each shard and request would keep 2,048 idle shards awake. A leader sends a round only while a client waits, or until its term and its rule have been acked once.

**Acks have their own connection.** On the next request, an ack would wait for a whole round trip, or hold that request up for the slowest shard's barrier.

**A lane asks ahead while clients wait.** With one request at a time (`fee6b732`), an entry first waited up to a round trip for the next request. A lane that has caught up now sends one every 8 ms,
and the leader answers from where its last answer ended. The standby takes only what continues its position, as before, and after any gap goes back to one request at a time.

**A new leader passes on one ack,** its first. That covers every earlier leader's writes, and it says as much as a round, since the entry was made after them. A node that stops waits for it.

**The setting is a third line of the logged rule for durable keys,** so a leader with an old placement has it. Such a leader counts no ack, since its link may be one that has been given up.

**An ack names the rule that the standby has copied.** Otherwise `edkv config set durable_keys` could succeed, and a promotion a moment later would leave billing's keys plain.
A standby without the users does not ack at all, since it could not be promoted.

**A recovered source stalls.** Its standby has diverged and may hold confirmed writes that it lacks, so only the operator can choose between them.

## What was measured

These are runs of 10 s with a test build, under `edkv dev --standby 30ms` with 64 shards: 50,000 puts, as many gets, and 1,000 syncs a second. Other programs took up to 4 of the 16 cores, and the forms did not take turns.

| Form | Between zones | Sync p50 | Sync p99 |
|---|---|---|---|
| `region` | 6 ms | 10.5, 11.1 | 16.3, 17.9 |
| One request at a time | 6 ms | 67.1 | 84.5 |
| Ahead | 6 ms | 56.8 to 60.4 | 67.6, 69.6, 71.2, 71.7, 73.2 |
| One request at a time | 1 ms | 55.3 | 73.2 |
| Ahead | 1 ms | 48.1 | 59.1 |

The target was 70 ms, so with zones 6 ms apart it is missed in three runs of five. The floor there is 42 ms. Put p99 was 4.2 and 4.1 ms under `region`, and 4.5 and 3.8 under `remote`, in turn.
Asking ahead locks every shard of a lane over three times as often, which was not measured at 2,048 shards.

## What is left

- A write under a stock library's `ED.ONCE` is hidden from readers of plain keys only until it commits in its region. If the region is then lost, a repeat applies it again after such a reader has seen it.
- A change of users that are not durable does not wait for the standby.
- A durable user's read of a busy shard always crosses to the standby, and holds up its connection's later commands meanwhile. A key's last write is forgotten once it commits.
- A sync in a shard that has been split crosses twice, since the census follows it.

## The tests

The simulator's `regions` now sends ten kinds of confirming command to both regions, and compares each reply with what the standby has committed. Half of its promotions meet an idle primary that is not told.
Its first failures were the harness's own. It knew only the positions of leaders that serve, and a leader that is about to stop still acks.
And once the faults were over it still sent overlapping requests, each of which begins a snapshot again, so a copy with a few more keys never ended. A real lane has one request at a time, and now the healed relay has too.
