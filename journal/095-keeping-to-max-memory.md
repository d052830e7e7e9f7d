# Keeping to `max_memory`

2027-01-05

## The problem

[The shares](067-one-budget-for-memory.md) were enforced late, and the tests allowed half as much again. Torture had seen 282 and 303 MiB of 256. We wrote tests that fill the keys' share, then attack
the node, and allow nothing on top. Six of the first nine failed, for these reasons.

| Cause | What replaces it |
|---|---|
| Only a monitor thread released freed memory. | Each allocation is taken from the headroom that the kernel last reported. The thread that uses it up asks again, and releases at the ceiling. |
| With values of 128 KiB, 60 to 85 MiB stayed resident after a release. mimalloc keeps a run of up to 4 MiB for each thread and size. | Blocks of 16 to 512 KiB are whole pages, on lists that all threads share. Each can be released alone. |
| A follower held its old keys beside a snapshot. Any number could begin at once, since each counted as empty at first. | The sixteenth of slack is now room for a second copy, and a larger replica takes the rest from the keys. A snapshot is counted in full from its start, and waits for room. |
| The entries after a snapshot were exempt from their limit: 74 MiB of 16. | The exemption ends when the heap is well over its shares. |
| The commit index was stored only with the next entries. After a restart, every quiet shard held its last values as uncommitted, beside those that they replaced. | It gets a write of its own once it lags by 32 KiB. |
| The heap's threshold included the connections' share, though their memory had been subtracted. | It no longer does. |

## The options for the second copy

- **Drop the old keys first.** It costs no capacity. But if the transfer fails, the replica can neither apply entries nor lead until it has read its keys from disk again, and it may be the only
  one that can be elected. That needs a way to read a live log, and one more state for every rule to meet. Not built.
- **Take a snapshot only if there happens to be room.** A full cluster could then never mend a follower.
- **Keep room for it.** Chosen. With nine or more equal shards on a node it costs nothing. With six it costs 5% of the keys' share, and with one 44%.

That cost proved too high: one shard got `OOM` at 142 values of 1 MiB under a `max_memory` of 512 MiB, which had held 200 before. So the room is now borrowed while a snapshot arrives. The shares
that hold no keys lend two thirds of themselves, and a value of 1 MiB or more is charged a twelfth extra instead of an eighth. Lending a half gave 185 values. Charging only 64 KiB extra, and
lending for replicas of any size, took a slow follower with values of 4 MiB to 259 MiB of 256. The price is less slack during such a
snapshot: connections may be evicted, and the program keeps only a sixteenth. The table below is from before this change.

A node whose keys cannot fit at all now stays behind and says so, where it used to grow. We prefer that to a process that the kernel kills at every start.

## Measured

    cargo test -p edkv --test e2e full_memory -- --ignored

The highest peak of any node, in MiB of 256, from one run each: dev build, eight threads, a load average of 30 to 80 on 32 cores.

| With the keys' share full | Before | After |
|---|---|---|
| 1,320 connections with half-sent requests or unread replies | 264 | 222 |
| Overwrites of 4 MiB, and a follower with a slow disk | 348 | 230 |
| A follower takes snapshots of 1, 6 and 64 shards | 289, 293, 242 | 194, 215, 218 |
| Checkpoints and backups under writes | 271 | 212 |
| A start, with values of 4 MiB | 272 | 163 |
| A huge hash is deleted, and the room refilled at once | 244 | 211 |
| Seven keys in eight deleted, and refilled with larger values | 236 | 221 |
| A follower of two leaders that filled up while it was down | not run | 210 |
| A restore | not run | 215 |

The short form of `greedy` peaked at 214 and 206 MiB, at a load average of 125. **The full form still fails on a starved machine.** Its one run, with 3 replicas in a release build, met a load average
that rose from 70 to over 500. It kept the five promises and `max_memory` (2,793 MiB of 4,096), but had elections, lost 74 unsynced writes, and failed 14% of the ordinary calls. The first of those was sent
at 7 s, before any greedy command. The run stopped before it filled the memory, so the failures that were once seen in that phase remain unexplained. It has not been run on a quiet machine.

**The put path,** in release builds, with the old and the new cluster side by side on the same six cores:

    EDKV_BUSY_POLL=0s edkv bench --start --server EDKV --puts 60000 --gets 0 --large 100 --lease 2s --threads 1 --duration 8s --warm-up 2s

| Turn | Put p50, ms: before, after | p99 | Processor, µs a request | Resident, three nodes, MiB |
|---|---|---|---|---|
| 1 | 9.3, 8.4 | 395, 369 | 11.4, 12.2 | 583, 553 |
| 2 | 459, 7.1 | 815, 195 | 13.2, 15.3 | 612, 537 |
| 3 | 0.31, 0.31 | 1.5, 1.3 | 26.1, 26.4 | 561, 520 |

Other programs were using those cores in the first two turns, and in three earlier turns whose p99 ranged from 4.5 to 782 ms before and from 6.2 to 496 after. Only the last turn says much, and it cannot exclude a
cost of a few percent. Puts on a node at its ceiling were not timed.

## Wrong guesses

- **That releasing in time would be enough.** With only that, the crowd of connections peaked at 255 MiB, and the stranded runs made a node refuse keys at 99 MiB of 144.
- **That the start's peak was the allocator's too.** It stayed at 289 until the commit index was stored.
- **That a follower would catch up under a flood once it had its snapshots.** It stayed hundreds of entries behind for 90 s, with no limit on the writer. That is
  [flow control's](../docs/internals/flow-control.md) business, so these tests flood only until the snapshots are installed.

[The sizing page](../docs/operations/sizing.md#memory) lists the cases that are still not refused. The simulator still gives its replicas no budget.
