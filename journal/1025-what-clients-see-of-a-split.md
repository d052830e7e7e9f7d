# What clients see of a split

> **Superseded in part** by [A receipt is a place](1100-a-receipt-is-a-place.md): where a receipt keeps its number of cuts.

A client takes a receipt, a mark, a stream or a cursor for a whole shard. After a split each of those could cover half as much, with no error. That would be a charge for a record that vanishes.
The options below were reasoned about, and only those chosen were built, unless it says otherwise.

## When the placement gives the child its slots

The first form gave them at once, so that no split was ever cancelled ("cluster: record a shard's split in the placement"). It lasted one commit. A split that cannot be declined either waits for a dead voter,
whose repair waits for the split, or bears a child on one disk. Every whole-shard command also had to know of unborn shards. Now the slots change at the end. The price is that the child's half serves nobody until the meta group has committed.

## A sync from before the split

| Option | Why not |
|---|---|
| An error that lists both halves | Fails syncs of every program that uses a Redis library. |
| The client asks each half | The same, and it would be written twice. |
| **The node asks each descendant** | Chosen. It takes a round trip for each generation. |

The hard part was the receipt that such a sync returns. It must stand for every descendant, skip the cuts that were reported, and have four numbers. One epoch cannot do that, since each descendant has its own.
But each descendant's *number of cuts* only rises. So their sum says whether any has changed, and fits in the index: a split ends its epoch, which leaves the later indexes of that epoch free.
`LOST` then cannot say which index survived, and says epoch 0. `ED.FATE` is still exact.

## The feed

A stream's name routes by a key, which may fall in either half. A change `op split` in the parent's stream would be ignored by any consumer that skips unknown kinds, and the name might not lead to the parent at all.
So a split ends the stream with an error, which no consumer can take for data, and each half gets a new name. Both halves keep the old changes, so the old name can be read to its end wherever it leads.

## Every shard

No list of shards is sure to be current, not even that of the node that has just answered: a new leader can learn of a split from its log before it has the placement. `ED.SLOTS` asks the leader itself, *after* the mark.
Slots only shrink, so no lock has to cover both.

## Found on the way

- The Rust client took on a new shard only when the parent's queues were empty, which under load is never. It now stops those queues for one round trip, and moves their calls.
- A refusal stood for a shard's number. A write for the child could then overtake one that the parent had refused, and a client with an old map could never resume the child. A refusal now stands for slots.
- Gossip paused 50 ms after each update, and the planner looked every 50 ms. Both are in the pause of a split, and now hurry during one.
