# A start loaded the whole parent once for each child

2027-01-09

Found by independent testing of splits.

## How it showed

A node with 460 MiB, restarted just after four splits, took 1,600 MiB of a `max_memory` of 1,024.

## The cause

Each child that still borrowed its parent's files replayed all of them by itself, and those replays ran side by side.

## The fix

The parent's replay bears each child anyway, and used to drop the child's keys. It now leaves those keys for a child that borrows. The borrowers start last, parents before children.
Replaying the borrowers one at a time would still have needed nearly two copies.

## The tests

`a_start_after_splits_loads_the_parent_only_once`.

## The cost

The borrowers' own records are replayed on one thread.
