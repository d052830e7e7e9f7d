# A backup passed for an older one

**Found by** a review of the known issues.

**How it showed.** On nodes without passwords, a backup of `8d601802` that had lost its manifest was [restored without its users](1971-a-backup-in-doubt-lost-its-users.md), with only a warning.

**The cause.** It was taken for one of `5e345bc4`, which had no users and no manifest.

**The attempt.** The restore needs `--allow-missing-users` if two files have the same time. `5e345bc4` copied the shards in turn, and flushed each file. `8d601802` copies them side by side, and gives the backup's own time to each shard that was written to meanwhile.
We took 40 backups of each idle cluster, half of them to a disk and half to memory, and counted those with two equal times:

| Shards | `5e345bc4` | `8d601802` |
|---|---|---|
| 2 | 1, in memory | 32 |
| 4 | 0 | 40 |
| 16 | 0 | 40 |

**The cost.** A backup of `5e345bc4` needs the flag if it copied a shard within a millisecond.

**What is left.** A backup whose times all differ, such as any of one shard, can have the same bytes from either build. To refuse it in both cases breaks the promise that [old backups are restored as they are](../../docs/operations/upgrades.md#upgrading).

**Undone.** Independent testing wrote backups of `5e345bc4` to memory, and the restore refused 5 of 14 with 64 shards, and all 6 with 256. A guess from the files' times breaks that same promise.
So we removed "restore: ask for a flag if a backup without a manifest was made side by side", with its test, and the bug is open.
