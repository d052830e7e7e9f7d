# A second reading of durability remote

2027-01-10

This covers [`durability remote`](3080-durability-remote.md), [the planned switchover](3081-a-planned-switchover.md), and [four loose ends](bugs/3001-four-loose-ends-of-standbys-and-repeats.md).

## A record of billing through lost regions

A Python script with its own RESP client, which shares no code with edkv, ran against `edkv dev --standby 30ms --shards 8`. **Both regions had the same clients throughout:** one for plain puts, and one for each of these.

- **14 that confirm:** a put or a read and then a sync, a mark and a sync, a new and an old fate, `DURABLE`, a durable key, a durable user, a script, `MULTI`, `WATCH`, `ED.ONCE` and its repeat, a `DEL` of nothing, and `BLPOP`.
- **6 that read** the latest write, which is usually in flight: a durable key by `GET`, by `MGET`, on a replica and in a replica's script, and a plain key with `DURABLE` and as a durable user.

Each run changes the primary three times. Before each change, one node of each region is killed, stopped or paused. A *forced* run then cuts and heals the link, cuts it again, and promotes. Three seconds later the old primary
follows with `--discard`, once before the new one has reached it. In the last two builds, the third promotion also kills and restarts the whole old region. A *rough* planned run kills `edkv promote`, then fails a node, and runs it again.

Every key is written once, and read back from the last primary. *Lost* counts replies that vouched for anything else. *Late* counts confirmations of requests that were sent to a region after the other's promotion.

| Build | Runs | Successful replies | Lost | Tries in a replaced region | Late |
|---|---|---|---|---|---|
| Before, with `durability region` as a control | 1 forced | 33,230 | 7,100 | 20,223 | 4,308 |
| Before | 2 forced | 32,313 | **2** | 30,176 | 0 |
| Before | 1 planned, 1 rough | 26,728 | 0 | 29,947 | 0 |
| With half of the fix | 2 forced | 38,372 | **2** | 30,371 | 0 |
| With half of the fix | 1 planned, 1 rough | 25,887 | 0 | 28,382 | 0 |
| Fixed | 2 forced | 31,117 | 0 | 27,369 | 0 |
| Fixed | 1 planned | 10,253 | 0 | 12,728 | 0 |

All 64,960 plain puts from the seconds around nine undisturbed switchovers survived.

The control shows that the record catches both faults. The load was 2,000 to 3,000 puts a second, on a machine that was busy with other work. No run had a recovery or a stock library.

## What was wrong

**An old primary released its waiting replies as it discarded their keys.** `edkv follow --discard` sets `region`, which ended every wait for the standby. All four lost replies were a durable user's reads at that moment. There were two ways:

1. The setting held as soon as a node had the placement, and the role only once it had committed. A replica that had missed the stop would even have confirmed writes. Now only the log ends `remote`, and the log has the role first.
2. We took that for the whole cause, and the next record proved us wrong. The stop and the discard have one id, so their receipts show one history, and a read from between them still counted as durable. A stopped shard now refuses such a read.

**A read of a durable key took 2.4 to 5 s on the leader's replica address,** and with ioredis on every replica address. The node took a redirection to its own client address, or an `ASK`, for no progress, and held the command.
0.1.0 does that to writes there, but `remote` made it the path of ordinary reads. The record showed it as 10 replica reads where other clients had made 500.

## What is left

- Readers of a plain key see a write with an id before the standby has it. That is now a known issue. The store would have to hide keys past their commit.
- By reading, a scan that arrives between the stop and the discard can still list a key that was never confirmed.

## Tried in vain

With the link cut, about 50 commands were sent by hand: writes that change nothing, scripts, blocking pops and reads, `WAIT`, scans and counts on two nodes, `FLUSHALL`, and reads after `READONLY`. None confirmed anything.
Forwarding, backups, recoveries, refoundings and `detach` were only read. A restore drops the backup's rule, so it does not inherit `remote`.

## The tests that changed

| Test | Verdict |
|---|---|
| `a_follow_deletes_no_key_of_a_promotion_that_its_placement_has_missed` | Stricter. The old line expected a stopped shard with keys and no copy to be wiped, which was the bug. A real copy still goes on, and the other case is now refused |
| The simulator's `regions` has one fetch at a time once healed | Sound. Only its check of progress is affected. Overlaps remain during the faults, and a real lane begins no snapshot while a request is open |
| It writes nothing around half of its promotions | Sound. That reaches the idle old primary, and the other half are as before |
| Four tests that build a `DurableRule` | They only gain the field |
