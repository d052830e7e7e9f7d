# A second reading of the archive

2027-01-10

[The archive](3100-the-archive.md) restored no wrong key. The worst find was beside it, in the relay.

## What was found

1. **A large shard's snapshot never ended under `durability remote`.** The simulator's healed relay sends one fetch at a time, "as a real lane has". That was true until [lanes asked ahead](3080-durability-remote.md).
   A shard that is busy with 2 MiB of chunks is left out of a request. The other shards are current, so the lane asks ahead, and its next two requests have the same ask for that shard. The second ends the snapshot.
   We cut off a standby 30 ms away, wrote 100 MB to one of twelve shards, restarted the source, and healed the link while durable writes went on. For all the 18 s that we watched, the staged copy stayed between 2 and 5 MB.
   A request that is sent ahead now touches no snapshot, and the same trial was whole in 4.5 s.
   Our first test had the healed relay ask ahead, and 360 seeds passed without the fix. The simulator now repeats a request ahead amid a snapshot, and checks that the snapshot goes on.
2. **Half of a source of credentials led to the metadata service.** `object_store` falls back to it if it has `AWS_WEB_IDENTITY_TOKEN_FILE` without `AWS_ROLE_ARN`, or a container's full URI without its token's file. Our check accepted either half. This was found by reading, and its test opens no connection.
3. **A killed node's half-written file kept its volume's folder for ever.** The test of chains kills a node just as it uploads, and then waits for such a folder to go, so it could have failed by chance. Pruning now removes the whole folder. Such a file among the moments still stays.
4. **`edkv recover --from s3://...` said "No such file",** and quoted the URL. It now reads S3, as `edkv init --from` does.

## What was tried in vain

Four clients recorded chains of durable writes to strings, hashes and sorted sets, some with deadlines. A restored moment had to be exactly a prefix of each chain, with nothing that was sent after its time. The bucket was MinIO.

| Trial | Moments checked |
|---|---|
| 8,000 puts a second beside the chains; kills, a pause, a partition, a split with a kill, a frozen bucket, and a crash of all nodes | 14 |
| `durability remote`, with a kill | 8 |
| The same with both regions on one prefix: three switchovers, a forced promotion and a failback | 24 |

All were right. In three of the 14, our check first stumbled on a key that had just expired: `SCAN` lists it, as the manual says, and `GET` rightly does not find it.
Users, fields' deadlines, a stream's group, and going back and forth in a directory were right too. No key or secret was in a log or in the bucket.

## Left open

- An `--until` within a gap gets the moment before the gap, however old, and only the printed time shows that. After a switchover each region's archive has such a gap.
- No trial had two living clusters with one first id, as rival recoveries leave. They would share a folder.

## Verdicts on the tests

- The archive's changes to `one_moment.rs`, `layers.rs`, `every_command.rs` and the simulator's `backups.rs` are as strict as before.
- Only the test of S3 opens a bucket, and gives every program that does so fixed keys, which the library prefers to all else. CI's command installed MinIO in a second. Its version is not pinned.
- In the `regions` harness, one fetch at a time was right when it was written, and then did not model asking ahead. The switchover's exceptions for a reign's start are needed, and narrow.
- That rule also let a fetch that the faults had delayed by 3 s hold the healed relay up. In two seeds of 400, writes to a shard that was not being handed over then timed out, and broke `RemoteHandover`. Late fetches still arrive, but now hold nothing up. No check or limit changed.
