# Writes that are safe to repeat

2027-01-10

## The problem

A dispatch service on stock libraries counted durable fares twice: in five crashes, go-redis did so 5 times, Jedis 8 and Lettuce 12. A library sends an unanswered write again, and no node can tell that from a new call.
The recipes kept a copy of each popped job for the same reason, and our own clients could only say `Unknown`.

## The form

| Form | For | Against |
|---|---|---|
| `MULTI`, `ED.ONCE key id`, commands, `EXEC` | The library routes and prefixes the real commands. The id takes their slot, and its own key only steers the library, so a forgotten prefix is harmless | Nothing blocks in a transaction. phpredis can send a command outside its transaction |
| `ED.ONCE key id command` | One request, which can block | No library adds its prefix inside, and no node can see that one is missing |
| A script with a key for the id | Needs nothing of the node | The id is a key, so `FLUSHALL` deletes it. It cannot block, and hides nothing from readers |

Both of the first two are kept. The second has the rule of a mark: it needs `WHOLE`, unless the library is known to have no prefix.
A transaction with an id cannot have a watch. Its nil would either use the id up, so that the program's retry fails for good, or leave the id free for a late copy that has no watch.

## Promise 3

A lost write takes its id with it, so its repeat applies it afresh. If somebody read the value in between, a lost put has come back.

| Rule | Why not, or where |
|---|---|
| Allow ids only on durable keys | The smallest, but the recipes pop any key, and the rule can change between a write and its repeat |
| Withhold every read that depends on an entry after the oldest speculative id | Every get of a busy key would wait |
| **Hide the write's own keys until it commits** | Kept for libraries, which cannot tell a first try from a repeat. A transaction that reads a hidden key hides what it writes, but only until the first entry commits. Otherwise a busy key would stay hidden for ever |
| A repeat names a receipt, and runs if no cut has come since | Built first, and never committed. A repeat that runs can overtake the client's later calls |
| **A repeat only asks** | Kept for our clients. Hiding their durable puts would suspend gets on the connections that carry fast puts. The answer is logged under the id, so no late copy lands. The receipt only tells `Lost` from `Unavailable` |

A repeat must wait for its own id's entry, and not for the log's end. The first draft took the end, and a loss of some later put would then have been reported for a durable write.

## What it costs

Ids are in a second table of the store, with its own undo log. A plain put gains a few comparisons, and reads no further pointer. That was not timed.

| | Bytes | At 30,000 durable puts a second |
|---|---|---|
| Memory, measured by `INFO memory` with 30,000 ids on 64 shards | 68 for an id | 21 MB a replica at our clients' 10 s, or 1.2 GB at the default of 10 minutes |
| Log, computed from the format | 48 to store the id of a put, and 24 to delete it | 2.2 MB a second |

A client id with sequence numbers was weighed, and not built. Its state must go with a slot, so it is one record for each client and slot: 1,000 clients have 16 million, against 300,000 ids that live for 10 s.
Telling the node that a reply has come would save those 21 MB, and cost a message and an entry. Deadlines are rounded up to a second, so that one entry deletes many ids.

Ids count towards `max_memory`. A full shard still takes small ones up to a 64th of its size, or else no durable delete could make room.

## The check

Seven libraries each added one to a fare, pushed a job and popped it with `BLPOP`, in a loop, and sent each write until it was answered. Every reply was compared with the only right one.
One shard on three nodes had 100 faults in 11 minutes: 50 crashes of its leader, 25 stalls of every disk for 2.6 or 6.5 s that ended with the leader's connections broken, and 25 pauses of the leader for 2.6 s.
The machine was busy. `cargo xtask measure measure_repeats` repeats the run.

| Library | The fare's form | Rounds | Errors that reached the program | Fares counted twice, or jobs lost |
|---|---|---|---|---|
| redis-py | Transaction | 11,215 | 44 | 0 |
| ioredis, with a prefix that `ED.ONCE` lacked | Transaction | 12,677 | 79 | 0 |
| node-redis, the same | Transaction | 11,947 | 118 | 0 |
| redis-rs | Transaction | 12,706 | 28 | 0 |
| valkey-glide | Transaction | 12,434 | 1,015 | 0 |
| fred, with a `ReconnectPolicy` | Transaction | 12,313 | 44 | 0 |
| phpredis | Short | 13,524 | 2,363 | 0 |

No Go or Java library was run. The simulator's target `repeats` catches each of its six mutants within four seeds.

## What went wrong

- A recipe's waiting pop polled every 50 ms, and each empty pop logs its id. It now waits with `EXISTS`.
- Two tests waited for a recipe's pop by reading its queue during a stall. That read is now withheld, as it should be.
