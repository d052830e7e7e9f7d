# The record of 0.2.0

2027-01-10

A checker who wrote none of edkv listed the promises, recorded what clients sent and got back while real nodes failed under load, and judged each record.

**On `4ec98c9b`, 33 runs of 33 kept every promise that they check, within the documented limits.** They hold 3.55 million requests, 656 faults and orders, 7,657 lost puts and 314,349 charges. No charge was for a record that vanished.
On `9f4b5171` the record showed one real loss, which was a known issue then, and which `4ec98c9b` no longer has.

## The method

There are two recorders, in Python and outside this repository. Both run release builds on one machine, with a round trip of 4 ms between zones.

- **Mixed** is the recorder that checked 0.1.0. It sends every kind of command, under the names of five libraries, or of none. It takes the final feed as the history, once that agrees with every replica, receipt and reply.
- **The ledger** is new. Most of its keys are written once, so a key is there in the end or not. Its billers put or read a trip, confirm it in each documented way, and charge. Others count, push and pop with `ED.ONCE`, hang up early, and repeat old ids on other connections.
  Real redis-py, ioredis, node-redis and our Python client run beside them, with about 15,000 unchecked puts a second. In the end every replica is read, all nodes are killed, and everything is read again.

A power cut undoes unflushed writes and renames, or a random part of them, through a preloaded library. `crash` kills nodes at a random call on a file. `cold` adds 24 MB of keys that seldom change, so that checkpoints are increments.
A `regions` run sets `durability remote`, and loses the primary twice: once by a power cut, and once by cutting it off while some clients stay with it. Each loss is followed by `promote --force` and `follow --discard`, and there are one or two planned switchovers.
`rough` also fails nodes during those commands, and kills and repeats the commands.

**Both checkers can fail.** Each forgery changes one thing in a true record, such as a charged trip that is missing, or an old primary that confirms a sync. Mixed noticed 36 of 36, and the ledger 20 of 20 with regions, and 19 of 19 with an archive.

## The promises

The verdicts are for `4ec98c9b`. "Held" means that no record contradicts the promise. Older ids are those of the list that was made for 0.1.0.

### The brief

| Id | Promise | Verdict |
|---|---|---|
| CHARGE | No rider is charged for a record that vanishes. | Held |
| B1 | What was put or read before a successful sync survives, even the loss of all power, or a minority's disks. | Held in part. As documented, a sync says nothing of epochs before its receipt. The brief says "every put acknowledged before it". |
| B2 | Losses form a suffix. | Held |
| B3 | A lost put never reappears, even from an old leader's disk. | Held |
| B4, B5 | Gets show one history. A sync that covers a lost put fails, and fails again. | Held |
| B6 | Nothing is falsely confirmed without a majority. | Held |
| B7, B8 | The window bounds a loss, and one failure settles all speculation. | Held |
| B9, B10, B11 | Puts take 1 ms and syncs 20 ms at full load, on up to 1,000 machines. | Not checked by the record |

### One cluster

| Id | Promise | Verdict |
|---|---|---|
| D1, D2, D17, D31 | `DURABLE`, fates and `LOST` are exact. A forged receipt is never confirmed. | Held |
| D3, D7, D20, D41, D42 | A refused or abandoned write never lands, and an unanswered one lands at most once. | Held |
| D4, E1, E2 | A transaction or a script survives whole, or not at all. | Held |
| D5, V6, O2 | Stops, moves, splits, changes of home and stepping aside lose no put. | Held |
| D12, D22, D39 | Conditions and `WATCH` are atomic, and a lost watch aborts. | Held |
| D18, D24, D37 | Replicas agree, and every type replies as Valkey does. | Held |
| D8, D29, D38 | Nothing expires early, or is shown after it has expired. | Held. With a wrong clock, one reply was late by less than the documented 150 ms. |
| D14, D26, V4 | A scan misses no key. | Held. Scans of all masters repeated keys, as documented. |
| V1 to V5, N15 | Receipts, marks and feeds cover both halves of a split. | Held |
| A1, A3, A4, A5, R2 | A majority serves, nodes heal by themselves from empty or old disks, and none crashes or hangs. | Held |
| I1 | A start from a base and an increment has every change and every delete. | Held, in 10 crashes or power cuts that found an increment on the disk |
| K1 to K6, U4 | Nobody is told of a write to a durable key unless it is durable. | Held |
| ON1, ON2 | `ED.ONCE` applies a write once, and each repeat gets the first reply. | Held, through 111,746 repeats |
| ON3 | A pop with an id loses no job, and repeats none. | Held |
| ON4 | Nobody sees a write with an id that is then lost. | Held. **Broken on `9f4b5171`:** see below. |
| Q1 to Q9 | Queues keep synced jobs, their order and their ids. | Held |
| F1 to F6, N43 | The feed has each durable change once and in order, and nil means caught up. | Held |
| Z1, Z2, Z3, Z5 | A replica shows only durable state, at most 500 ms old, and follows `ED.AFTER`. | Held |
| M1 to M5, M7 | Messages come at most once and in order, events are durable, and caches are invalidated. | Held |
| LIB1 | Durable keys and `ED.ONCE` work through redis-py, ioredis and node-redis with default settings, and the first two recipes' `durably` is durable. | Held |
| N11, D15 | No command overtakes a refused one. | Held, except under node-redis's name, as documented |
| N12 | Held commands get only the listed errors, and reads get `TIMEOUT` in place of `ERR CLUSTERDOWN`. | Held in part: see below. |
| C1b, C2, C6 | Our Python client's scopes, durable puts and certain failures are true, and it follows a promotion. | Held |

### Standbys, archives and upgrades

| Id | Promise | Verdict |
|---|---|---|
| SB1 | Under `remote`, whatever was confirmed survives the loss of either region. | Held, in 10 losses |
| SB2 | A planned promotion loses no put. | Held, in 7 |
| SB3 | A forced promotion loses a suffix, which never returns, even after a failback. | Held. The suffix was checked within each epoch. |
| SB4 | Old receipts keep exact fates for eight reigns. | Not built, and the manual does not promise it: old receipts get `ERR`. No lost put was confirmed. |
| SB5 | After a promotion, the old primary confirms nothing new. | Held |
| SB6 | A standby shows a prefix of each shard, with whole transactions. | Held |
| SB7, AR1 | A restore from an archive or a backup is one moment. It has what was confirmed before, and no lost put. | Held, in 18 moments and 4 backups, into another number of shards |
| SB8 | A dead standby or archive delays no plain put, and takes no disk. | Held for puts while the standby was cut off. The disk and a dead archive were not checked. |
| SB9 | After `promote --stop-source`, edkv durably has Redis's keys, and no import changes one. | Held, for strings, hashes, lists, sorted sets and expiries |
| SB10 | Under `remote`, nothing is confirmed without the standby. | Held |
| UP1 | A rolling upgrade from 0.1.0, a rollback and finalizing lose no put. | Held |

### Not checked by the record

- Security, users' rights and TLS. Limits of memory and disk. `edkv recover`. Adding and removing nodes. Metrics, alerts and exit codes.
- The Rust client, the clients' feed readers, the feed's snapshots and `STALE`, and libraries other than the three above.
- An archive in S3, or its pruning. A lost region without `durability remote`. The expiry of ids.
- Real machines, real disks, lost packets, and paused or restored virtual machines. The nodes' files were in memory.

## What failed

**The product, on `9f4b5171`.** Under `durability remote`, a reader of a plain key saw a write of `ED.ONCE` before the standby had it, charged for it, and the region was lost. That gave 42, 41 and 62 false charges in three runs.
It was a known issue. The first four `regions` runs missed it, so I added a client that reads a write while its writer still waits. `4ec98c9b` refuses such a write, and five runs with that client found nothing.

**An inexact page.** Seven reads or marks under the names of ioredis or fred got `ERR CLUSTERDOWN`, where [the rules for a connection](../docs/internals/connections.md#held-commands) say `TIMEOUT`.
The samples that I read, on `9f4b5171`, came after about 0.25 s and not 5 s, and one put got that error during planned moves. None was applied. Forwarding is the likely cause, which I did not trace. The record counts these, and does not fail for them.

**The checkers.** These were my faults, or rules that the manual has changed:

| Run on `9f4b5171` | What happened | What changed |
|---|---|---|
| Mixed, seed 81001: `mixed-3`, `planned-3`, `power+blackout+crash+split-3` | The old checker failed `TRYAGAIN` and `ERR CLUSTERDOWN`. Both are documented now. | The first passes only for fred, and the second only for a named library. |
| `kill+cut+regions-3`, 81003 | After a promotion, a connection's first transaction on a slot gets `EXECABORT`. That is designed, but the manual did not say so. | The manual says so. The error passes only after a promotion. |
| `kill+cut+split+archive-3`, 81004 | No run, since I had not made the archive's directory. | The recorder makes it. |
| `kill+cut+tail+regions+self-test-3`, 88530800 | One forgery could not be made. Under `remote` a replica redirects reads of durable keys, so my comparison of replicas had compared nothing, in silence. | The run ends under `region`, and fails if any replica is unread. |
| `crash+cut+upgrade+cold-3`, 88530827, twice | No run. My setup sent `WHOLE` to 0.1.0, and then my last read did not follow a `MOVED`. | Both are mended, and the same seed then passed. |

Mixed also became stricter. Overtaking a refused write, a loss in the other half of a split, and an early nil from the feed used to count as limits, and now fail a run.

## Every run

The two full rounds ran on four cores: the first one run at a time, and the second two at a time. Their seeds are 88530800 and 87254400, plus the number before the colon.
The figures are requests, faults and orders, lost puts, and charges. The first round's `regions` runs lacked the client that found the loss.

| Recorder | Faults and options, and replicas | `9f4b5171` | `4ec98c9b` |
|---|---|---|---|
| ledger | `kill+cut+tail+regions+self-test-3` | 0: 147k, 27, 1357, 25,648 | 0: 111k, 30, 949, 16,958 |
| ledger | `kill+cut+tail+crash+split+cold+archive+self-test-3` | 1: 97k, 20, 116, 18,992 | 1: 64k, 15, 201, 11,403 |
| mixed | `cut+tail+kill+split-3` | 2: 187k, 22, 554 | 2: 124k, 12, 466 |
| ledger | `kill+pause+cut+tail+power+split+move+aside+overlap-5` | 3: 105k, 32, 67, 20,702 | 3: 81k, 24, 82, 13,948 |
| ledger | `stop+stopall+home+split+move+aside-3` | 4: 164k, 14, 0, 36,338 | 4: 108k, 23, 0, 22,932 |
| ledger | `pause+power+cut+home+regions-5` | 5: 139k, 27, 1464, 23,894 | 5: 125k, 24, 1000, 21,146 |
| ledger | `kill+tail+pause+regions+rough-3` |  | 6: 101k, 38, 1439, 15,804 |
| ledger | `power+cut+stop+regions+rough-5` |  | 7: 144k, 34, 976, 22,738 |
| ledger | `crash+blackout+power+wipe+cold-5` | 6: 119k, 13, 9, 23,068 | 8: 82k, 9, 3, 14,139 |
| mixed | `power+blackout+crash+split+move-5` | 7: 221k, 16, 12 | 9: 112k, 19, 19 |
| mixed | `planned+aside-3` | 8: 125k, 9, 0 | 10: 133k, 8, 0 |
| ledger | `kill+pause+cut+tail+power+split+move+aside+overlap-3` | 9: 109k, 43, 57, 21,537 | 11: 105k, 26, 34, 20,192 |
| ledger | `crash+blackout+stop+wipe+overlap+regions-3` | 10: 144k, 32, 1494, 22,928 | 12: 130k, 31, 1016, 21,905 |
| mixed | `mixed+overlap-3` | 11: 155k, 21, 0 | 13: 120k, 29, 92 |
| ledger | `kill+pause+tail+blackout+split+move+archive-5` | 12: 81k, 21, 80, 16,813 | 14: 65k, 18, 106, 11,439 |
| ledger | `kill+pause+cut+upgrade-5` | 13: 86k, 17, 0, 19,001 | 15: 91k, 15, 11, 16,018 |
| ledger | `import-5` | 14: 24k, 5 | 16: 35k, 8 |
| mixed | `disk+disks+clock+kill-3` | 15: 203k, 9, 7 | 17: 225k, 14, 0 |
| ledger | `crash+split+move+cold-3` | 16: 77k, 35, 16, 14,165 | 18: 124k, 38, 13, 22,921 |
| mixed | `mixed+bulk+eager-3` | 17: 161k, 9, 5 | 19: 164k, 10, 42 |
| ledger | `stop+home+split+move+aside-5` | 18: 129k, 21, 0, 26,504 | 20: 101k, 15, 0, 21,821 |
| mixed | `network+nomajority+tail+tiny-5` | 19: 204k, 17, 107 | 21: 155k, 18, 28 |
| ledger | `cut+deaf+mute+link+reset+nomajority+pause+overlap-3` | 20: 84k, 42, 55, 17,904 | 22: 73k, 40, 272, 14,606 |
| mixed | `mixed-5` | 21: 174k, 17, 119 | 23: 117k, 16, 9 |
| ledger | `wipe+old+reboot+killall+tail+cold-3` | 22: 143k, 9, 2, 31,363 | 24: 101k, 9, 5, 19,890 |
| mixed | `mixed+model-3` | 23: 58k, 21, 0 | 25: 45k, 13, 1 |
| ledger | `tail+pause+split+overlap-3` | 24: 79k, 31, 242, 16,856 | 26: 75k, 34, 390, 14,796 |
| mixed | `cut+tail+pause+split+aside-5` | 25: 187k, 10, 75 | 27: 187k, 12, 264 |
| mixed | `mixed+lulls-3` | 26: 73k, 12, 0 | 28: 57k, 12, 0 |
| ledger | `crash+cut+upgrade+cold-3` | 27: no run | 29: 69k, 11, 90, 11,693 |
| mixed | `planned-5` | 28: 157k, 16, 0 | 30: 92k, 20, 0 |
| mixed | `mixed+odd-3` |  | 31: 202k, 21, 149 |
| ledger | `import-3` | 29: 32k, 7 | 32: 34k, 10 |

The other runs were on `9f4b5171`. Those of the table of failures are left out.

| Result | Runs |
|---|---|
| Broke ON4 | `kill+regions-3` (81008), `kill+tail+pause+regions+rough-3` (81009), `power+cut+stop+regions+rough-5` (81010) |
| Kept, mixed | `mixed+overlap-5`, `cut+tail+kill+split-3`, `planned+aside-5` (all 81006), `mixed+odd-3` (81011) |
| Kept, the ledger | `kill+pause+cut+tail+split+aside+power-3` (81002), `crash+blackout+power+cold-3` and `kill+cut+upgrade-3` (81004), `kill+cut+split+archive-3` (81005), `import-3` (81007), `kill+cut+tail+crash+split+cold+archive+self-test-3` (90417701), `kill+pause+cut+tail+power+split+move+aside+overlap-5` (90417703) |
