# What a key stands for

2027-01-09

[A mark covered its family](1100-a-receipt-is-a-place.md), but a put's receipt, a scan and a feed did not, and only two libraries' prefixes were guarded. Only the chosen options were built, and nothing was timed.

## A command's receipt

| Option | Verdict |
|---|---|
| The leader remembers which relatives' cuts lie before each index | No receipt would change. But reads do not advance the index, and a handover or a restart would forget it all, and so fail syncs in planned work. |
| Log those cuts | A new stored format, which a cluster at version 3 would lack. |
| **The receipt names the family, as a mark does** | Chosen. One more bit says that it is a command's, so that `ED.AFTER` can still use a replica. |

Our own clients' puts and gets keep plain receipts. They have shown that they follow splits, they sync a receipt's shard and no key's, and their marks cover the family.

## Clients of `8d601802`

They take a second history for a recovery, and their scopes keep the receipt with the lowest epoch. So the history and the epoch must be true, and the family goes in the index's high bits. The count has 14 bits there.
The first split's place would do as a mark, but its fate would be wrong, and one cut would fail every later sync.

Such a scope discards a mark if it has a receipt of the same epoch. The node sees a mark and a put's sync, as from two unrelated tasks. Refusing the marks would end `mark_all` and `durably` in programs that follow that release's documents.

## Prefixes

A prefixed read goes to another node, which may crash before it has told anyone. So no node can learn that a prefix *is* in use. A node can learn that none is: the connection names the marked key in a plain command, or the bare key is stored.
A mark comes before that evidence. So it covers every shard, and its sync covers only one if the evidence has come by then.

A common prefix of a connection's keys was our first idea. A process that connects for each request has shown no keys when it marks.

**The proof for what is left.** Key `k` is stored in shard 0. In one run, billing marks `k` and syncs, to cover another service's put. In the other, a library with no name marks `k`, reads `app:k` on shard 1's leader, and syncs. That leader crashes in both.
The survivors have seen the same. To fail both would make every sync of an unnamed client depend on all 64 shards. The brief's promises are per shard, and such syncs had a p99 of 34 to 88 ms against its 20.

**A second reader:** the proof stands, but holds as well if `k` is not stored. So the rule failed plain clients' syncs, and [was replaced](bugs/1770-a-plain-sync-needed-every-shard.md).

## Scans and feeds

The first form, in `f18d5741`, refused both commands unless the caller said `SHARD`. That stopped two programs that visit every shard as `8d601802`'s documents say.

So `ED.SCAN key` now covers the family. Such a visitor gets each key several times, as a scan may give, until it says `SHARD`.

A stream is of one shard, so `ED.FEED key` still refuses. A caller shows that it knows of the split by `SHARD`, by the present stream's name, by `ED.SLOTS` on that connection, or by having scanned through a key of each relative on it.

A consumer that reads past a split may have to begin again at once, on a new connection. So one `ED.FEED` is also served for a slot that was given the earlier stream, within 10 s of the first read of the new stream by a Redis library.
A second consumer with the same key could take that turn. This is a choice, and not a proof: `has_just_followed` is the whole of it.

**A second reader:** the refusal of `ED.FEED` broke the documented steps of `8d601802`, and [is gone](bugs/1771-a-split-shard-refused-its-feed.md). So is [the scan of a family](bugs/1773-the-scans-of-all-shards-repeated-keys.md).
