# Wipes that interrupt rebuilds

2027-01-10. **No bug showed, and the one run stays unexplained.**

[A restore of five replicas](3488-a-restore-in-torture-kept-a-quorum.md) once began no history while no shard served. That left three leads, and no test in which a wipe interrupts a rebuild.

`every_shard_serves_or_can_be_recovered_after_wipes_that_interrupt_rebuilds` wipes four nodes of five in turn, and then runs `edkv recover` until every shard serves. It checks every synced record. For the leads it ran 90 rounds on a crowded machine, with the usual lease and random pauses of up to 30, 100, 300 and 600 ms.

| What a run of the command did | Runs |
|---|---|
| Succeeded | 76 |
| Said that no shard had lost its quorum, while all six served | 15 |
| Said the same while five served. The sixth served after the next run | 1 |
| Named the last node as down, which had only just been started. The next run went on | 1 |

No run ended in `Changed`, `MetaGroupUnsettled` or `HasQuorum`, and no round was left with a shard that neither served nor could be recovered. Another 24 rounds with a lease of 1.5 s each needed one run.

The test names no shards and no backup, unlike the scenario, whose `--shards` is refused as a whole if one of them keeps its quorum. It guards against a permanent refusal, and has not been seen to fail.
