# A second reading of increments

2027-01-10

A second reader tried to make [increments](2800-increments-of-checkpoints.md) lose or revive a key, and failed. No product code has changed.

## Why no change escapes the filter

A table's root is private, and only `set`, `edit`, `large_mut` and `split_off` change its keys. The first three mark the key, and the last ends tracking. A flush, a snapshot, a recovery and a standby's swap each bring another table, which has no filter.
A flush that is undone brings back the old filter, which is still true of the base that it names. Ids, the feed and staged keys are not filtered. The filter is copied after the lock is released, which can only add keys, and the writer and the loader use that same copy.

## What was run

The real nodes kept their data in tmpfs, so these runs say nothing of power cuts.

| Trial | Result |
|---|---|
| Three nodes and a standby of three, with 8,000 to 17,000 keys of six types. Commands renamed, copied, patched and expired keys and members. Each round had one event: undone speculation, a wiped disk, a crash under load, a flush, a backup, or an absent standby. All six nodes were then killed, and each replica's keys were compared with those before | 18 rounds, 14 of them with an increment on some disk. No key differed, and the latest ids gave their first replies |
| The same without a standby, and with splits, two of them during a crash | 12 rounds, all with increments. No key differed |
| An increment that is missing, cut, stale, or wrong by a bit; a base that is missing or wrong by a bit | `edkv inspect` named the file, and the node caught up, in all seven cases |
| `edkv recover` from one disk that had an increment; a backup of that, restored into three shards | No key differed |
| From 0.1.0 and back, after two starts and 480 MB of puts | No increment was written, and no key differed. After finalizing, 0.1.0 refuses the directory |
| Four samples of stored data | All pass |
| The body of the fuzzer `store_increment`, unguided, on random effects of which most were valid | 1,212 inputs, no failure |
| The simulator's `regions`, `repeats` and `recovery`, 400 fresh seeds each | No failure was reported. Three other targets did not finish in their 100 s |

Consumer groups and the feed were not compared on real nodes.

## Two tests were added

- The filter's hash was pinned for one key of eight bytes, and its stored bytes not at all. The sample of version 4 will not help, since its increment has no changed key. A test now holds a stored filter, which must delete the right keys, of many lengths, under two seeds.
- No real node had met a full disk while it had an increment. One now does, and deletes must free it. Its first draft failed because it counted the reserve file as data.

The commits weakened no test. The simulator's `node` understates an increment's size, which makes more of them, and it still writes bases.

## Two other commits

**4af0a2b8, torture's wait: the old test was wrong, and the new one is as strict.** The load files receipts under a tag's first shard number, and the wait took the epoch from whichever shard had that number now. After a split those are two shards, so the wait could hang on a healthy node, or end on another node's put.
Without splits, both versions give the same list. No limit, load or seed has changed. The failed run's record is gone, so this explains that failure without proving its cause. This verdict is from reading alone.

**0d2c39a5, `GEOSEARCH` with `COUNT`: the replies are the same.** 24,000 searches gave the same replies as 0.1.0, with distances and coordinates. They had circles, boxes and polygons, ties, the map's edges, and scores that are no points. No member had an expiry; the commit's own test has those.

## Open

- Defragmenting marks every large collection as changed. That costs a larger increment or a base, and no data.
- With `replicas = 1`, a node that is killed just after a put often serves again only after ten leases. 0.1.0 does the same. The likely cause is that a leader that restarts with a tail leaves elections to the others, even if there are none.
