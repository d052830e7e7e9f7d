# The main job, recorded through the upgrade to 0.2.0

2027-01-10

A second reader who wrote none of this release listed its promises, recorded the main job under faults, and judged the record. No promise was found broken.

## What is promised

| Promise | In 0.2.0 | Checked here |
|---|---|---|
| What was synced or read before a sync survives | Unchanged | Yes |
| Losses form a suffix, within the window | Unchanged | Yes |
| A lost put never reappears | Unchanged | Yes |
| One history; a sync over a lost put fails; a refused put never applies | Unchanged | Yes |
| No false confirmation without a majority | Unchanged | With leaders that were cut off |
| Durable keys show only durable writes; our clients never send a write twice | Unchanged | Yes |
| Planned work loses no put | **Stronger:** nor do slow links | Not the slow links |
| A rolling upgrade from 0.1.0, with a way back until it is finalized; 0.1.0's clients go on working | **New** | Yes |
| A mark whose key may lack a prefix is refused; `WHOLE` says that it lacks none | **Changed** | Yes |
| A split keeps every receipt valid, and no put waits for another shard | **Changed** | Receipts, and a saved case |
| After a split, a scan or feed names its slots, or fails | **Changed** | By the older checker |
| A node answers before a library's timeout; a forwarded write runs once, and no pop is forwarded | **New** | Once-only writes, and saved cases |
| Every revocation list counts; a full node can be drained; slow clients get in | **New** | Saved cases |
| No import overwrites an application's write; a recovery merges no users; a pause shortens no lifetime | **New** | No |
| Puts under 1 ms, and syncs under 20 ms, at the brief's load | Unchanged | No |

## The record

Each run began on 0.1.0 with three shards and a round trip of 4 ms. It upgraded node by node, rolled one node back and forward, finalized, and split to nine shards.
Between those steps came handovers, and faults of a minority that held a busy shard's leader: kills, cuts, cuts that ended in a kill, and pauses of up to 2.5 s. A run had 43 or 45 such events in 46 to 97 s.

The clients were our Python client of both releases, redis-py, and ioredis with a key prefix that decides the slot. They put positions and trips on skewed keys, and charged for the newest trips in every way that they have:
`durably`, a scope, a mark and a sync, a durable get, a mark in a transaction, `WHOLE`, and durable keys. From the third run on, 40,000 to 57,000 more puts a second went unrecorded.
The feed gave the surviving history, and every replica's last values were compared with it. The runs shared four cores with other tests, at a load average of 40 to 140.

| Seed | Build | Replicas | Calls | Charges | Lost puts | Resent by a library | Broken promises |
|---|---|---|---|---|---|---|---|
| 2700101 | `e148d6b4` | 3 | 171,983 | 16,481 | 1,627 | 42 | 0 |
| 2700102 | `e148d6b4` | 5 | 141,340 | 11,141 | 1,954 | 46 | 0 |
| 2700103, only planned work | `e148d6b4` | 3 | 178,714 | 17,960 | 0 | 0 | 0 |
| 2700104 | `cb5c1c34` | 5 | 180,103 | 13,696 | 1,847 | 40 | 0 |
| 2700105 | `cb5c1c34` | 3 | 190,695 | 16,597 | 2,302 | 38 | 0 |
| 2700106 | `080769d2` | 3 | 152,559 | 12,853 | 1,634 | 36 | 0 |
| 2700107 | `080769d2` | 5 | 149,946 | 9,814 | 1,588 | 32 | 0 |
| 2700108, only planned work | `080769d2` | 5 | 177,499 | 16,356 | 0 | 0 | 0 |
| 2700109 | `13e20978` | 3 | 147,356 | 11,763 | 2,114 | 40 | 0 |
| 2700110 | `13e20978` | 5 | 131,526 | 9,055 | 2,104 | 38 | 0 |

Two earlier starts made no record, by the checker's own mistakes: 2700101 began before its build had ended, and 2700103 had a bad `feed_keys`.

- **No charge lacked its trip.** Gets saw a put that was then lost 1,636 times, and never after the loss had shown. No sync that forgot its prefix in the mark succeeded.
- **Stock libraries did apply 312 writes twice,** as [the manual says](../docs/guide/redis-clients.md#what-a-failover-looks-like) they may. Each time a connection of that client had broken, in a crash or a pause. The watchdog resets a frozen node's connections after a second.
  Most were writes to durable keys, which wait longest for their replies. Our clients applied none twice, and nor did any client in the runs with only planned work.
- **The checker can fail.** Ten corruptions of the first record were each noticed by the right rule: a charged trip removed, a hole before surviving puts (by index, and by time), a lost put read again, a write doubled,
  a stale read, a durable key lost, a sync over a lost put, a false fate, and a refused put applied.

[The older checker](2521-recorded-load-with-libraries.md), with its wider load, passed all six of its runs, and counted only documented limits.
Seed 2700201 on `cb5c1c34` had all faults with 3 and 5 replicas, planned work with 3, and overlapping faults with 5. Seed 2700202 on `080769d2` repeated the first and the last, and completed no split.

## Saved cases and stored data

Each of the four builds opened all four samples of stored data, and gave the same verdicts on the 16 cases of wrong answers, of stoppages, and of Jedis's pipelines. Thirteen are right as they stand.
Three take a bare `ED.MARK`, which is now refused. Their copies differ only by the word `WHOLE`, so they are as strict, and each copy is right on each build.

| Case | As it stands | The copy |
|---|---|---|
| `paused_leader_forwards_a_recipes_old_pop` | Cannot run | Loses no job in twelve tries |
| `sync_of_ioredis_gets_no_timeout` | Fails, since it passes the refusal as a receipt | `TIMEOUT` after 2.0 s |
| `forwarded_sync_outlasts_its_timeout` | **Passes without testing anything,** since any quick error satisfies it | `TIMEOUT` after 0.3 s |

`sync_of_redis_py_narrows_a_wide_mark` is right because its mark is refused, which is the fix.

## Found and fixed

After a split, a failover of the other half gives `LOST` with epoch 0. The Python client and the command line then said that the shard "was restored from a backup", or had forgotten an epoch. Both now name the other halves too, as the node does.

## The tests that [a second reading](2660-a-second-reading-of-users-and-ci.md#tests-that-were-wrong) rewrote

- **`a_node_that_has_taken_a_put_names_itself_in_every_later_list` is as strict.** The lists are still read on connections that had read the old ones, with no wait after the put. They must now reflect another connection's put.
- **The uncopied pops are as strict.** Larger jobs could have made the plain pop fail too, and then any recipe would pass. They do not: 0.1.0's recipe for redis-py takes all 20,000 jobs of either size, and so fails the test. The new recipe leaves them all.
- **`a_watchword_does_not_outlive_the_revocation_of_a_key_that_could_read_it` is as strict.** The same bytes must be heard before the revocation, and not after it.
  Its neighbour `call_as_b0` took any line that began with "welcome", so a death notice's welcome had passed for a member's. It no longer does.
