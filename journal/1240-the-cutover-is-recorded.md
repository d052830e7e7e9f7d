# The cutover is recorded

2027-01-09

`edkv import --replace --delete` makes edkv a copy of the source. After the cutover, the same line in a shell's history or a deployment undoes synced writes. Only a warning in the manual stood in the way.

## The options

Nothing was measured.

| Option | Verdict |
|---|---|
| A key that marks the finished import | The target would no longer be an exact copy, and the application would see the key. |
| A setting in the placement | It needs the admin password, where an import needs only the data password, and a new cluster version. |
| Watch the target for a second, and refuse if others write | It misses an application that is idle or stopped. |
| Refuse every run after a finished one | It refuses a plain repeat, although nobody has written to edkv. |
| **Each node keeps a digest of where the logs ended** | Chosen. Earlier builds ignore the file, so no format changes. |

The digest cannot tell a write from an expiry or an election, so those count as use too. A run on a used cluster still compares every key, and succeeds if it would change none.
Only a run with both flags leaves a record, since a first import is meant to be followed by one that overwrites.

## Two other commands that were asked to refuse

**`edkv init` over unmounted volumes.** After a reboot, a node whose volume is not mounted has an empty directory, no member file and no peer with data. So has a new node. An init that refused both
could never make a cluster. It destroys nothing, and a cluster file with the `id` line makes the nodes refuse it.

**`edkv recover` while a disk that holds more is only down.** The running nodes see the same as if that disk had burnt, and to refuse in both cases would leave the shard down for good. The command already names
each such disk, changes nothing until the operator agrees, and has the disk set its keys aside when it returns. It cannot name the puts, since no running node has seen them. We left that as it is.
