# A second reading of following a Redis

2027-01-10

A second reader tried to make [`edkv promote`](2910-following-a-redis.md) exit with 0 while a key differed. Each way below was found by reading.

| The way | Now |
|---|---|
| `promote` dies after edkv has stopped, Redis is reopened, and `promote` is run again | It refuses until `--force`. The import cannot answer through a stopped shard, so nobody knows what Redis has taken. The stop has the request's id, so the note of an old cut-over hinders no later stop |
| Without `--stop-source`, a writer only deletes | The keys that changed in the quiet second are compared with edkv's, which expire by themselves. Counting every delete would have refused any team whose keys expire |
| `--stop-source` at a primary, as with a wrong `--addr`, stopped nothing | It refuses, unless the note shows a cut-over that stopped its source |
| An import went on writing after a later one had taken its place | It looks four times a second, and the later one waits for a second |
| Another import wrote the keys of one that followed | It is refused if the patterns are equal, or one is `*` |

A split under load made a following import panic, since a key changed its shard while it was being copied. That now starts another pass.

Tried by hand, with no wrong answer: a slow rehearsal (refused, and Redis took writes), a killed node under load, and full memory (the import stops, and `promote` refuses).

## Open

- A frozen import can still write after it has been replaced. That is a known issue. A cure needs a link for each import, which only an admin can make today.
- Two different patterns may overlap, and nothing notices.
- Redis counts the import for `min-replicas-to-write`, as the manual says. A master drops a replica that never acknowledges.
- No test fills edkv's memory while an import follows, or has a slow rehearsal.

## The changed tests

- `faults.rs` is as strict. The leader is still cut off before the first key, and the tests now assert that.
- `cutover.rs` is as strict. It waits for a `GET` since strings need no `TYPE`, and needs `--force` to promote across a running import. Another test covers the refusal.
- `queues.rs` leaves out only counters that edkv lacks, and `redis.rs` only says more when it fails.
