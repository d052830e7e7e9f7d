# Bounding the work of a command

2027-01-05

## The problem

A scan of 20 keys of 65,000 bytes, with a pattern that nearly matched everywhere, held its shard's lock for about 2 s. The
express thread and the lanes visit every shard, and waited for that lock. All 8 shards of the node were cut. `HGETALL` of three
million fields did the same. There were three faults, and each has its own remedy.

All figures are from a machine that was very busy: a load of 25 to 80 on 32 cores.

## A command could take any time

| Option | |
|---|---|
| A limit for each command | There were three already, and they missed both cases. A `MULTI` multiplies any of them. |
| A deadline by the clock | A busy machine would refuse what an idle one allows, and the store knows no clock. |
| Read from a snapshot, on another thread | Helps only reads, and not those in a `MULTI`. |
| **One count of work for each transaction** | Built. The others were not. |

A transaction pays for each argument, lookup, change and byte of reply, so a new command is bounded without knowing it. To list a
hash's fields, or to match a pattern, a caller must hand over the count. A refusal uses the undo that other limits already had.

`cargo bench -p edkv-store --bench work` finds the largest size that is allowed, on tables of 850,000 keys and fields:

| | Largest | Longest, refused or not | While a snapshot shares the table |
|---|---|---|---|
| `MGET` | 38,682 | 12 ms | 13 ms |
| `MSET` | 7,871 | 3 ms | 21 ms |
| `HSET` of a huge hash | 5,309 | 13 ms | 13 ms |
| `HMGET` of a packed hash | 15,714 | 19 ms | 18 ms |
| `HGETALL` | over 110,000 | 20 ms | 21 ms |
| `MULTI` of `INCRBYFLOAT`, 390 digits | 866 | 6 ms | 6 ms |
| `HSCAN` with near misses, in a `MULTI` | 43 | 7 ms | 8 ms |

A write costs six times as much while a snapshot shares its leaf. It always pays that price, or a command would be refused only during
checkpoints. Our first prices were lower, and gave 54 ms with the system's allocator. `HRANDFIELD` listed the whole hash, so it would have been refused on
a large one: it now samples.

**A bound on each entry does not bound a follower.** `EXPIRE` of a 4 MB value is an entry of 20 bytes that copies 4 MB, and a follower
applied all that had committed in one call. Followers now apply in slices, at the same prices, and a deposed leader undoes in slices.
A replica serves nobody, and begins no checkpoint, until it has finished.

## Replication waited for the lock

A lane or the express thread now waits 250 µs at most, and then leaves its job for the lock's next holder. That alone would let
clients keep the lane out for ever, by handing the lock to each other. So after 10 ms they let the lane go first. With that
rule removed, the lane in the test had not had its ten turns after a minute.

| The scan above | Shards cut, of 8 | Other shards' clients paused |
|---|---|---|
| Before | 8 | 1.8 s |
| This change alone, with no bound on work | 1 | 2.3 s |
| Both | 0 | 0.02 s |

## A pipeline of allowed commands kept a client thread

We built three remedies, each on top of the first. The longest pause of a put to another shard, with two client threads:

| Load on one shard | Before | Pipelines yield every 2 to 4 ms | Slow connections rest (f3ccec8) | **Heavy commands take turns** |
|---|---|---|---|---|
| 16 pipelines of `HSCAN` at the limit | 3.45 s | 0.21 s | 0.13 s | 0.02 s |
| 8 pipelines of `EXPIRE` of 4 MB | 1.10 s | 0.04 s | 0.03 s | 0.01 s |
| 8 connections, `DEL` with 800,000 arguments | 0.26 s | 0.23 s | 0.11 s | 0.05 s |
| 50 clients that connect anew for each `HSCAN` | not run | not run | 0.35 s | 0.02 s |
| 100 pipelines of commands of about 1 ms | not run | not run | 0.36 s | 0.02 s |
| 300 connections, one `MGET` of 192 MiB each | not run | not run | 3.35 s | 0.03 s |

Each is one run of a few seconds.

**Resting lost.** A connection that had just been slow, by its thread's processor time, slept for as long again. We chose that first because it needed
nothing from the store. But it acts only afterwards, so every member of a crowd ran once, back to back. Torture's `greedy` found that, in one run of
ten. Its first form (3719cb4) also cost a third more processor at Kestrel's load. Each client thread read its processor time every 0.5 ms, which takes only
0.5 µs, yet three nodes used 5.4 to 6.2 cores with the reading and 4.4 to 4.6 without. We suppose that the call let the busy kernel preempt a thread in the
middle of its commands, which then looked slow and brought a second thread to work.

**Turns act beforehand.** A command runs with a thirty-second of the limit. If that is too little it is undone, as a refusal is, and runs again when it has the
node's one turn. After each turn comes a pause as long. The price is that a heavy command's first half millisecond is done twice, and that all heavy
commands share half a core. We did not measure what that does to the throughput of values over 700 kB.

The count of work adds 3% to the instructions of the store's own benchmark (12.67 to 13.04 billion, by cachegrind).

## What is not mended

- Connections that share a thread wait for one command, which may be 20 ms.
- A crowd of commands that are just light is an ordinary overload, of about half a millisecond each.
- A heavy command waits behind all the heavy commands that came first.
- A lease far shorter than the default can be outlasted by one allowed command.
