# A forgotten shard's number was given out again

2027-01-10. Fixed in [3500](3500-a-forgotten-shards-receipt-was-confirmed.md), which also replaces the test.

**Found by** the simulator's drawn seeds: `splits`, seed 237818964410371, broke the rule that a durable entry is never replaced. The cluster has one replica of each shard.

1. Node a0 is cut off, and splits shard 0 into shards 0 and 4. It holds both, and the meta group.
2. It loses its disk. No other node has heard of the split.
3. The operator recovers the meta group from an older placement. The other shards keep their history.
4. Shard 1 is split. Its child takes the next number, which is 4, and its parent's history.

So two logs have had one history and one number. No data is lost beyond a0's disk.
But a receipt names only a history, a number, an epoch and an index. By the code, the new shard 4 takes a receipt of the old one for its own, and can call it durable. That was not tried on real nodes.
Our clients and `edkv fate` route by the receipt's number, so they would ask it. A command that names the put's own key goes to shard 0, whose history is new.

With three replicas, the same needs a split that no surviving node has heard of. 0.1.0 numbers shards in the same way.

| Option | Why it was not built |
|---|---|
| A child refuses receipts from before its birth | It would mend this seed, since the new child was born in epoch 8. But two children that are born in the same epoch stay alike. |
| A refounding reserves numbers, as it does for nodes | Nobody knows how many splits were forgotten, and shards are numbered without gaps. |
| A child that is born after a refounding gets a history of its own | This is the one to try. It changes what a split logs, and how receipts pass from parent to child. |

**The test** is `a_split_after_a_refounding_takes_no_forgotten_shards_number`, which is expected to fail. The present sources draw other seeds, which pass.
