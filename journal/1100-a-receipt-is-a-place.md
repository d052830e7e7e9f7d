# A receipt is a place

2027-01-09

Superseded in part by [1500](1500-what-a-key-stands-for.md): what a put's receipt and a released client's mark cover.

After a split, a sync could succeed over a lost put in three ways ([1101](bugs/1101-a-scope-confirmed-its-own-lost-put.md), [1102](bugs/1102-a-sync-skipped-its-keys-shard.md), [1103](bugs/1103-a-fixed-key-covered-one-half.md)).
A receipt has to say two things: a place in a log, and which shards it covers, with the cuts that are behind it. [The first design](1025-what-clients-see-of-a-split.md) gave up the place.

## Where the family goes

Only the last option was built, and nothing was measured.

| Option | Why not |
|---|---|
| Keep the count in the index, and mend each comparison | Users' programs compare indexes too, as the feed's guide tells them to. |
| A fifth field | Every released parser rejects it. |
| The high bits of the epoch or of the shard | Programs order receipts by the one, and route by the other. |
| Log the relatives' cuts in each shard | A new stored format. Every sync would then need every relative, even the sync of one put. |
| Refuse a mark on a split shard | A split would end every program that marks, reads and syncs. |
| **Fold the family and the count into the history** | Chosen. Receipts of two histories were never comparable, so careful code already keeps them apart. |

The count has 28 bits. A receipt of another history passes for one of a shard's families with a chance of 2^-35 for each family. A recovery adds its random id to the count, and goes unnoticed by a mark's sync with a chance of 2^-28.

## What a mark covers

A mark needs its relatives' counts. A census for each mark would hold a pipeline for round trips, and stop it while a relative is down. But a count that is too low can only fail a sync. So a node keeps the last counts, and renews them when it hears of a new leader.

A put's receipt, and a mark in a `MULTI`, cannot wait, and cover only their own shard.

## Wrong guesses

The first form took a shard's relatives from the placement alone. The simulator's `split-syncs` found a mark that a parent gave before its child was listed.

It also named the exact epoch in `LOST` whenever the cut was in the receipt's own shard. Torture then caught a scope whose marked key had gone to the child, and which was told of the parent's epoch. So one bit says that a receipt has crossed a split, and its `LOST` has epoch 0.

We took the history to be opaque to released clients, apart from their scopes. In fact both take a shard's second history for a recovery, and then refuse all of its ordinary answers. The new tests showed that at once.
Our clients now learn of no recovery from a mark or a sync, and say so with `ED.FAMILIES`. A released client is shown only the shard's own history: its marks cover one shard, and its sync across a split returns the split's place.
