# The final build, checked again

2027-01-10

After the last fixes, a checker who wrote none of edkv repeated the round's checks on a release build of `58d53b10`, with fresh seeds. No limit, workload or judge was changed, and no failed run was made again.

**No run lost a synced put, brought a lost put back, or charged for a record that vanished. One new bug was found: a forwarded `SPUBLISH` can be lost during a move.**

| Check | Passed | The others |
|---|---|---|
| [The record](3340-the-record-of-0.2.0.md) | 31 of 33 | The lost message, and a forgery that the checker missed |
| [The promise check](../testing/promises/README.md), a whole run | 94 of 95 | A needless `LOST` after a split, which is a known issue |
| `edkv torture --short` | 70 of 70 | |
| The same for the two upgrades, with `--previous` set to 0.1.0 | 4 of 4 | |
| `edkv torture` at full load | 8 of 8 | See [below](#torture) |

All ran on 20 cores of a machine whose other 12 were in other use. The nodes' files were in memory, except in the promise check's and short torture's scenarios about disks.

## What failed

### A sharded message was lost in a move

**The product is at fault, and 0.1.0 did not have the bug.** It is not fixed in `58d53b10`.

In `planned+aside-3`, an `SPUBLISH` succeeded and a subscriber on c0 never got it, although it got the messages before and after. Nothing had failed, and c0 kept its replica. [The manual](../docs/guide/push.md#pubsub) allows no such loss.

The publisher had ioredis's name and was connected to a0, which was being drained and forwarded to the new leader. The command was sent at 0 ms, a0 ended its own subscriptions to the shard at 2.1 ms, and the reply came at 4.5 ms.

The cause was read in the source. A node decides who will publish when it forwards the command, in [`line.rs`](../crates/edkv-session/src/forwarding/line.rs). If it has a replica, the leader hands the message back to it.
If the replica is gone by then, the node shares the slot with no peer, so [`Outlet::wants`](../crates/edkv-push/src/outlet.rs) is false for each, and the message goes nowhere. Forwarded scripts and transactions take the same way, but were not tried.

To repeat it, use one shard and two nodes in its home zone, 4 ms from the rest. Subscribe in another zone. Let eight connections to the leader each publish, wait for the reply and pause for 2 ms, and drain that node.

| Build | The publishers' library name | Acknowledged messages that were missed, in each of three drains |
|---|---|---|
| `58d53b10` | ioredis | 0, 7, 8 |
| `58d53b10` | redis-rs | 3, 7, 8 |
| `58d53b10` | None, so they follow `MOVED` | 0, 0, 0 |
| 0.1.0 | ioredis | 0, 0, 0 |
| 0.1.0 | redis-rs | 0, 0, 0 |

### A needless `LOST` after a split

**This is the first [known issue of splits](../docs/known-issues.md#splits).** `split-mix-3` broke D2 once: a sync got `LOST 0 0`, although nothing had failed since its receipt. That errs on the safe side.

| Second | Event |
|---|---|
| 11.47 | The last fault ends. |
| 11.92 | Shard 11 is split off shard 3, and serves. |
| 11.97 | It gives the receipt. Shard 9, which also descends from shard 3, has no leader yet. |
| 12.09 | The sync is sent. |
| 12.31 | Shard 9 serves again. |
| 12.47 | The cluster is found healthy. |

The judge counts the cluster as healthy from the start of the wait that found it so, which was 11.49. So it does not excuse this case, and other whole runs can fail in the same way. The run counts as failed.
The machine was not starved: the proxy's longest lag was 13 ms.

### A forgery was missed

**The checker's test of itself is the likely cause.** The mixed recorder's true record kept every promise, and its judge noticed 35 of 36 forgeries. It missed "an expired key is shown".

The forgery picks any read of an expired key, but the rule skips keys whose lifetime was renewed. In another run's record, 134 of 1,360 such reads were of renewed keys. There, a forged read of a renewed key was missed, and one of a plain key was noticed.
The first record was not kept, so this is not proved for it. It also shows a gap: in runs that may lose puts, the record does not check that a renewed key expires on its leader. The ledger noticed all its forgeries.

## Every run

### The record

Five lanes of four cores took 310 s. The runs hold 4.99 million requests, 689 faults and orders, 12,767 lost puts, 516,271 charges and 18 promotions. A run's seed is 65474300 plus its number.
They met three documented limits: a sync says nothing of earlier epochs, scans of all masters repeat keys, and node-redis's commands can overtake a refused one. No read got `ERR CLUSTERDOWN` in place of `TIMEOUT`, as seven had before.

| Number | Recorder | Faults and options, and replicas | Requests | Faults | Lost puts | Result |
|---|---|---|---|---|---|---|
| 0 | ledger | `kill+cut+tail+regions+self-test-3` | 164,061 | 27 | 1,386 | Kept |
| 1 | ledger | `kill+cut+tail+crash+split+cold+archive+self-test-3` | 130,296 | 17 | 133 | Kept |
| 2 | mixed | `cut+tail+kill+split-3` | 221,108 | 15 | 616 | Kept, but **a forgery was missed** |
| 3 | ledger | `kill+pause+cut+tail+power+split+move+aside+overlap-5` | 122,712 | 41 | 154 | Kept |
| 4 | ledger | `stop+stopall+home+split+move+aside-3` | 134,503 | 13 | 0 | Kept |
| 5 | ledger | `pause+power+cut+home+regions-5` | 138,297 | 29 | 2,017 | Kept |
| 6 | ledger | `kill+tail+pause+regions+rough-3` | 230,382 | 44 | 2,419 | Kept |
| 7 | ledger | `power+cut+stop+regions+rough-5` | 225,664 | 34 | 4,267 | Kept |
| 8 | ledger | `crash+blackout+power+wipe+cold-5` | 98,542 | 15 | 56 | Kept |
| 9 | mixed | `power+blackout+crash+split+move-5` | 163,929 | 16 | 14 | Kept |
| 10 | mixed | `planned+aside-3` | 233,124 | 13 | 0 | **Broke M2 and M2b** |
| 11 | ledger | `kill+pause+cut+tail+power+split+move+aside+overlap-3` | 139,997 | 36 | 4 | Kept |
| 12 | ledger | `crash+blackout+stop+wipe+overlap+regions-3` | 201,881 | 35 | 1,011 | Kept |
| 13 | mixed | `mixed+overlap-3` | 204,635 | 32 | 291 | Kept |
| 14 | ledger | `kill+pause+tail+blackout+split+move+archive-5` | 114,969 | 25 | 218 | Kept |
| 15 | ledger | `kill+pause+cut+upgrade-5` | 133,765 | 14 | 1 | Kept |
| 16 | ledger | `import-5` | 35,296 | 8 | 0 | Kept |
| 17 | mixed | `disk+disks+clock+kill-3` | 269,872 | 14 | 1 | Kept |
| 18 | ledger | `crash+split+move+cold-3` | 163,968 | 33 | 4 | Kept |
| 19 | mixed | `mixed+bulk+eager-3` | 281,940 | 13 | 116 | Kept |
| 20 | ledger | `stop+home+split+move+aside-5` | 185,593 | 17 | 0 | Kept |
| 21 | mixed | `network+nomajority+tail+tiny-5` | 234,957 | 17 | 36 | Kept |
| 22 | ledger | `cut+deaf+mute+link+reset+nomajority+pause+overlap-3` | 113,594 | 31 | 92 | Kept |
| 23 | mixed | `mixed-5` | 173,907 | 14 | 12 | Kept |
| 24 | ledger | `wipe+old+reboot+killall+tail+cold-3` | 138,609 | 14 | 34 | Kept |
| 25 | mixed | `mixed+model-3` | 71,926 | 16 | 0 | Kept |
| 26 | ledger | `tail+pause+split+overlap-3` | 109,122 | 37 | 78 | Kept |
| 27 | mixed | `cut+tail+pause+split+aside-5` | 200,296 | 12 | 312 | Kept |
| 28 | mixed | `mixed+lulls-3` | 88,858 | 17 | 1 | Kept |
| 29 | ledger | `crash+cut+upgrade+cold-3` | 94,560 | 12 | 46 | Kept |
| 30 | mixed | `planned-5` | 203,523 | 20 | 0 | Kept |
| 31 | mixed | `mixed+odd-3` | 157,744 | 16 | 64 | Kept |
| 32 | ledger | `import-3` | 30,251 | 7 | 0 | Kept |

### The promise check

The seed was 445480. Each scenario of a whole run had its own `run.py`, in five lanes of four cores. They hold 48.2 million calls and 186,152 lost writes, and each of the judge's 85 promises was exercised.
No run was starved: the proxy's longest lag was 18 ms, and the clients' longest stall 110 ms.

`split-mix-3` failed. These passed: `accused-3`, `acl-3`, `backup-3`, `backups-3`, `backups-mix-5`, `bad-disk-3`, `busy-3`, `catch-up-5`, `clock-steps-3`, `clocks-3`, `clocks-in-turn-3`, `clocks-wide-3`, `crowd-3`, `divergent-tail-5`, `divergent-tail-wide-5`, `durable-keys-3`, `durable-keys-5`, `durable-mix-3`, `durable-queues-3`, `few-keys-3`, `flood-3`, `freeze-3`, `freeze-queues-3`, `full-start-3`, `given-up-3`, `idle-3`, `idle-quiet-3`, `idle-restarts-3`, `idle-wide-5`, `kill-3`, `kill-all-5`, `kill-all-wide-5`, `kill-wide-3`, `large-3`, `layouts-3`, `lease-changes-3`, `lease-changes-wide-3`, `long-lease-3`, `long-lease-wide-3`, `minority-down-5`, `minority-sick-5`, `mix-3`, `mix-5`, `mix-moves-3`, `mix-wide-3`, `mix-wide-5`, `moves-3`, `old-members-3`, `partition-3`, `partition-5`, `partition-wide-3`, `partition-wide-5`, `patches-3`, `pause-3`, `pause-wide-3`, `power-cut-3`, `push-3`, `queues-3`, `queues-5`, `queues-mix-3`, `racing-moves-5`, `recover-3`, `recover-interrupted-5`, `recover-needlessly-3`, `recover-twice-3`, `replaced-machines-3`, `replica-reads-3`, `rolling-3`, `rolling-wide-3`, `rolling-wipe-3`, `scan-all-3`, `scripts-3`, `scripts-mix-3`, `sick-disk-3`, `sick-link-3`, `slow-handovers-5`, `slow-homes-5`, `split-3`, `split-aimed-3`, `split-aimed-5`, `split-apart-3`, `split-backups-3`, `split-fourfold-3`, `split-hasty-wipes-3`, `split-power-aimed-3`, `split-recover-aimed-3`, `stacked-moves-3`, `staged-start-5`, `stale-majority-3`, `there-and-back-3`, `window-3`, `window-wide-3`, `write-off-3`, `write-off-5`.

### Torture

With `--short`, each of the 35 scenarios passed with three and with five replicas, on three or four cores. So did `upgrade` and `upgrade-crashes` from the real 0.1.0.

The runs at full load had 16 cores.

| Scenario and replicas | Puts a second | Lost puts | Charges | Result |
|---|---|---|---|---|
| `billing-3` | 148,643 | 10,990 | 51,585 | Passed |
| `sick-zone-3` | 148,362 | 0 | 122,578 | Passed |
| `kill-all-3` | 148,151 | 10,038 | 79,283 | Passed |
| `split-3` | 146,411 | 3,433 | 201,038 | Passed |
| `billing-5` | 148,920 | 11,047 | 85,893 | Passed |
| `sick-zone-5` | 149,033 | 0 | 124,372 | Passed |
| `kill-all-5` | 148,712 | 6,672 | 86,057 | Passed |
| `split-5` | 146,815 | 2,307 | 255,287 | Passed |

## Not run

- The other 31 scenarios of torture at full load, for lack of time.
- The promise check's 161 scenarios that are not in a whole run.
- Torture with `--wire`, so `sick-zone` lost no packets. Torture with `--feed` or `--collections`.
- The simulator, separate machines, and all that [the record does not check](3340-the-record-of-0.2.0.md#not-checked-by-the-record).
