# A second reading of reboots during an outage

2027-01-10

This reads [3161](3161-two-sound-disks.md), and tries [3160](3160-a-reserve-for-durable-keys.md) on a full cluster. No synced put was lost, and no answer was wrong.

## Found

**Two nodes of five were each told that they might reboot, and then no shard served.** One node was down. Each of the two counted on the other for its majority of three, so nobody was written off.
After both had rebooted, two verified disks were left. The systemd unit would do the same when two machines take an update together.

| Option | Verdict |
|---|---|
| The leader remembers whom it has permitted | That is lost at the handover that the reboot causes |
| Tell operators to reboot one machine at a time | The command's answer would still be false |
| Write off the absent voter in a group of five too | Chosen. It is the rule that a group of three has |

The cost is that the absent voter, if it returns during the reboot, counts only once three others have committed its return. A trusted majority still writes off nobody, and with `write_off_after = "off"` the old rule holds, since nothing better can be done.
The script `a_planned_reboot_writes_off_nobody_needlessly` asserted the old rule, and now asserts it with write-offs off.

The manual said that with the setting any majority serves. A replica that was written off, or has been down since before the setting, does not count, and the manual now says so.

**Left as it is.** Until a cluster is finalized, a follower cannot ask its leader. The unit then delays each reboot by 25 leases, and warns even if every node is up. The same warning comes from the slower of two nodes that stop together.

## Tried in vain

Power cuts here drop what was not flushed. All rows but the last two are with `volume_rollbacks = "never"`.

| Story | Result |
|---|---|
| 321 power cuts, kills and disk errors at random file calls, and 70 damaged files, among splits, moves and wipes. Three and five replicas, with a minority kept down for 7 s | 170,000 synced puts, and every fate right. Shards waited only after a wipe or damage, or with write-offs after 2 s |
| c lags, a is gone, and b has lost its end in one of 12 ways, such as a missing segment together with `confirmed`. Also a wipe after a split | b and c never served. All was there when a returned |
| The same, with b's replaced disk put back, or with a copy from before the trust ended | The same |
| A recovery, and then the node that missed it beside one that did not | They waited. Only the seeded disks were trusted |
| A cluster of 0.1.0, mixed and then upgraded | The setting is refused until it is finalized, and then works |
| One replica, killed or without power ten times under load | It served again in 0.3 to 0.5 s |
| Full memory under load, with two failovers and two rebuilds | Durable keys got no `OOM` until the reserve was used up. The highest resident size seen was 198 MiB of 256 |

## The tests

The change altered two existing tests' lists, and added a setting to the samples of version 4. None is less strict. The simulator withholds hidden losses only while disks are trusted.
The three new real-process tests wait for what they assert, and passed eight times, four at once. The unit's line has still not run under systemd.
