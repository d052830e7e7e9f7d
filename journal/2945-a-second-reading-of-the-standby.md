# A second reading of the standby

2027-01-10

A second reader tried to break [the second region](2820-a-second-region.md), by reading and with real clusters.

## Found and fixed

1. **A promoted standby confirmed a lost put.** We cut the link, sent `SET` to the source, and promoted the standby. `ED.SYNC key WHOLE` there returned a receipt.
   A sync without a receipt looks only for cuts among the shard's own epochs, and a promotion makes none. It now gets `LOST`, as after a recovery, if the placement names an earlier reign or is older than the shard's role.
   The reply is changed only after the census of relatives, since `Query::lost` would count the loss as one of the family's cuts, and so hide a real one.
2. **`edkv follow` without `--discard` could delete a primary's keys.** It took the keys for a copy if the placement had the link when the run began. A promotion may come after that, or a refounding may have lost one.
   It now refuses if a shard with keys has logged the role of a primary.
3. **A shard that was recovered as empty or from a backup became a primary,** under a placement from before the first `follow`. A refounding now gives such a placement a stop, if any running replica has logged a role.

The last two were found by reading, and have only unit tests, which fail without the fixes.

## Open

- If no running node knows of the first role, or the placement is from before cluster version 4, the third fix does not apply.
- A recovered shard does not remember that it was a primary. So `edkv follow SOURCE`, under a placement that has missed the promotion, deletes its keys if no other shard with keys has survived.
- `mend_short_lives` does not look at the role. It might log a deadline behind the entry that discards the keys. This was only read.
- A client with the addresses of both regions and no id refuses both, and its advice to stop one of the clusters does not fit a standby.

## Changed tests

The lists of layers, of commands that are never queued and of the simulator's targets only grew. The recovery tests' helper calls `salvage_for_seed`, as the product does. All are as strict as before.

## Tried in vain

- A first copy under load, with large hashes, sorted sets, lists and streams, while the standby's nodes were killed or stopped five times, twice all together. They restarted from checkpoints that were taken during the copy.
  After the promotion every key matched, and `ED.ONCE` gave its first replies. An increment with staged keys was only read.
- The source's receipts and the standby's own get `ERR` after a promotion, from syncs and fates.
- A standby's replica addresses serve reads and refuse writes. A relayed write breaks a `WATCH`, and idleness does not.
- No password showed in a log, a data directory or a listing of either cluster.
- The alert's test passes.

No recovery was run in the middle of `follow` or `promote`, and the simulator got no new seeds.
