# Old cases, the upgrade, and a newcomer

2027-01-10

A tester who wrote none of the code ran the scripts that had shown bugs in 0.1.0, upgraded from 0.1.0 under load, and followed the manual.
Every run had four cores of a machine whose load was 40 to 115. The builds were a release build of `9f4b5171`, and later a test build with this page's fixes. Every run is below.

## The cases of 0.1.0

These scripts are not in the repository. Each starts a real cluster.

| Scripts | `9f4b5171` | The later build |
|---|---|---|
| 20 cases of serving, libraries and the public interface, and 3 variants | All right | All right |
| Automatic pipelining, with ioredis 5.11.1 in place of 6.2 | **Fails,** as [the manual](../docs/guide/redis-clients.md#the-libraries-own-faults) says | **Fails** |
| Stored data of four earlier builds | All open | All open |
| Power cuts at random file calls, with 1, 3 and 5 replicas | **8 of 18 seeds fail.** With a finer message, on the same first seeds, **11 of 17** | **7 of 16 fresh seeds fail** |
| The same, with `ED.MARK key SHARD` | None of 14 fails | None of 14 fails |

The cases at scale need nine idle cores, and were not run.

Three of the 20 cases send a bare `ED.MARK`, which is now refused. Unchanged, one could not take its steps, one failed at that refusal, and one passed without testing anything.
Their copies add the word `SHARD`, and differ in nothing else. The table counts the copies. Each still shows its bug on 0.1.0.
One of them, a paused leader that forwards an old pop, is a race: on 0.1.0 the copy missed it in one run of twelve tries, and showed it in the next. The original showed it in its one run.

## Why the power cuts fail

Every failure was of one rule: no sync may fail across a clean stop of the whole cluster. No put was lost in such a stop, and no synced put at any time.
A copy of the script with the same limits also says what failed. Each time it was only `LOST 0 0`, in a cluster that had been split.

| Four shards from one, and a clean restart | Restarts with a needless `LOST` |
|---|---|
| No earlier crash | 0 of 12 |
| After a crash | 3 of 3 in a run that I cut short, and 12 of 12 |
| After a crash, with a rolling restart | 0 of 9 |
| After a crash, on 0.1.0 | 0 of 12 |

So this is new. [No receipt waits for a relative](2541-no-receipt-waits-for-a-relative.md) any more, and a node keeps its relatives' numbers of cuts only in memory.
After a restart it takes each for 0 until that relative has a leader and has answered. The sync then finds a higher sum, and reports a cut, however old that cut is. It errs on the safe side.

**It is not fixed.** These ways were reasoned, and none was built:

| Option | Why not |
|---|---|
| The first receipts wait for the counts | A put would wait for another shard again, and for long if that is down. |
| Start from the node's own replicas of the relatives | A node may hold none of them. |
| Store the counts | That is the right fix, but needs a new stored format. |

[The known issue](../docs/known-issues.md#splits) now names this trigger. `a_sync_reports_no_old_loss_of_a_relative_after_a_clean_restart` is expected to fail.

## The upgrade from 0.1.0

    edkv torture --short --puts 20000 --charges 400 upgrade upgrade-crashes --previous OLD

All four runs passed on each build, with three and with five replicas. `upgrade` lost nothing, and failed no sync. `upgrade-crashes` lost about 5,000 unsynced puts a run, in spans of at most 120 ms.
I also gave `--feed`, which these scenarios ignore.

A script then took [the manual's steps](../docs/operations/upgrades.md) with `9f4b5171`: upgrade, roll back, upgrade, finalize. While the versions were mixed, an old and a new node in turn had slow links, were starved, paused, cut off and killed.
The load was `edkv torture load` at 3,000 puts a second, and three billing clients: our Python client of each release, and redis-py with durable keys.

| Run | Trips billed | Billed and gone | The record's promises | Longest gap: our clients, redis-py |
|---|---|---|---|---|
| 3 replicas, first try | My script called our client wrongly, so only redis-py billed | Not checked | Kept | None, 2.5 s |
| 3 replicas | 26,949 | 0 | Kept | 0.72 s, 2.5 s |
| 5 replicas | 23,167 | 0 | Kept | 0.52 s, 2.5 s |

No billing client had an error or a lost put in any clean restart, where the longest gap was 0.08 s. Finalizing was refused while a node was old or stopped. Afterwards the old build refused the data directory.

## As a newcomer

`cargo install --locked --git` worked outside the checkout, and so did the README's session. The release's archive was not tried, since it takes another whole build.

| Page | What I did | What was wrong |
|---|---|---|
| Migrating | Followed a cluster of six Redis 8.8 under writes, through a failover on each side, and cut over. All 23,570 keys and their expiries were equal. | [A promotion could overtake the import](bugs/3351-an-empty-standby-was-promoted-while-its-import-attached.md). |
| Regions | Switched over and back, killed the primary, promoted by force, and brought the old primary back. | `edkv status` told the deposed primary's operator to promote it, and left out `--discard`. `edkv promote` spoke of "that id" without having named one. |
| The archive | Restored two moments from a directory, and imported the deleted keys. | The page did not say that the directory must exist, or that a time after the newest moment is refused. `--follow archive` asked for a port, where it needed a slash. |
| Upgrades | See above. | `edkv upgrade` joined ten features with "and". |

All of those are mended. The changed messages have no tests of their own.
