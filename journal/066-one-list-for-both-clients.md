# One list of scenarios for both clients

2027-01-05

## The problem

The Rust and the Python client each had its own fake cluster and its own tests, and they had drifted apart. With 1,024 shards, a Python sync in an outage took 81 s at `timeout=5`.
In a failover each waiting thread fetched the whole map. A sync of two shards raised `RuntimeError` once the main thread had returned. Rust panicked on `Duration::MAX`.

## How Python syncs many shards

The first and third came from one design: a pool of 64 threads, in which each shard's sync was a whole call with a `timeout` of its own.

| Option | Why not |
|---|---|
| Keep a thread for each shard, with one deadline | Still 16 waves when all is well, and 64 connections to one node. |
| No threads: non-blocking sockets | redis-py dials, shakes hands and parses by blocking. We would have to write all three. |
| **One pipeline to each leader, and a thread for each leader** | Taken. A single call is a batch of one, so there is one loop that retries. The calling thread does the work of any thread that cannot start. |

Only the last was built. Three real nodes, 1,024 shards, on a busy machine (load 20 on 32 cores), one run each unless it says otherwise:

| | Before | After |
|---|---|---|
| `mark_all` | 0.86 s | 0.02 s |
| `sync` of every shard | 0.45 s | 0.03 s |
| The same with two nodes dead, at `timeout=5` | 81.1 s | 5.0 s |
| The client's CPU for one put (four runs each, in turn) | 38 to 48 µs | 41 to 56 µs |

The last row is the price: about 10 µs, for treating one call as a batch. A round also lasts as long as its slowest leader, which costs a sync nothing, since it needs them all.

Threads now claim a shard before they ask about it, and ask only for its row. The whole map is fetched once a second at most. Before, 200 threads fetched it 341 times in 8 s.

## The list

`clients/scenarios.txt` is data, and one scripted cluster plays it to both clients. The other way, a player in each language, would have needed no subprocess,
but two fakes can differ just as two clients can. Python's driver does all its work after its main thread has returned, so every scenario covers that.

The list found three more differences, all in Python: a reply of the wrong shape raised `TypeError` where Rust says *unknown*, a silent seed held up the next for a
whole `reply_timeout`, and `math.inf` was no valid time.

What only Rust has, pipelining and dropped futures, keeps tests of its own.
