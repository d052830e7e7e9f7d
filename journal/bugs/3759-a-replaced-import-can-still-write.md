# A replaced import can still write

2027-01-10. **This bug is open.** Nothing was built.

[An earlier page](../3384-what-stays-open.md) has five options. These three were weighed since, from the source.

| Option | Why not |
|---|---|
| `edkv promote` refuses, as [after a recovery](3750-a-promotion-took-a-recovered-standby-for-whole.md) | A recovery leaves a trace in the placement. A frozen import leaves the same traces as a killed one, whose documented remedy would then always need `--force` |
| The import writes only while its last reading of the note is fresh, and its successor waits for that and for the import's `--timeout` | A freeze between the check and the call gives the call a whole new timeout. A busy import is there for a good part of its time |
| The client caps each `ED.DEADLINE` at the end of such a lease | The nodes would then refuse a frozen import's writes, so this is the one to try. It needs no format |

The last has four costs to measure first. The note needs a client of its own, or its reading waits behind the writes that it must allow. No shard takes the import's writes while shard 0 is down. A write that needs longer than the lease to arrive never lands. And a second import waits for a lease while the source's writers are stopped.
It would not cover an import of an earlier build, or a machine that is paused with its clocks. Those need each shard to log which imports it takes.

**The test** is `an_import_whose_place_was_taken_changes_no_key`, which is expected to fail.
