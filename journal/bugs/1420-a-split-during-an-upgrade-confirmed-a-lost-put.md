# A split during an upgrade let a sync confirm a lost put

2027-01-09

Found by independent testing of [marks that cover a family](../1100-a-receipt-is-a-place.md), before their release. An upgraded leader gave a mark, and its shard was then split. A node of `8d601802` led the child, and lost a put. The sync from the mark succeeded. With every node at `8d601802` it gave `LOST`.

## The cause

Such a node cannot count its shard's cuts from birth, and a census takes that for no cuts. For a relative that is no worse than before the upgrade. But the child had some of the mark's own slots.

## The fix

A census notes that it is partial. A sync then succeeds only if its key's shard still has every slot of the receipt's place, and has had no cut. Otherwise it gives `LOST` with epoch 0.

`a_sync_across_a_split_needs_every_members_count` tests the rule. CI has no test with a real node of `8d601802`.

## What it costs

Until the upgrade ends, such a sync can report a loss where there was none. A new mark works.
