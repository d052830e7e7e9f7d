# A snapshot beside a checkpoint passed `max_memory`

2027-01-05

## How it showed

At `f3d4f656`, on a busy machine, `full_memory::a_snapshot_of_the_largest_values` failed: a follower that was catching up held 280 MiB, of 256 allowed.

## The cause

A checkpoint keeps the keys alive as they were at its start, even after a snapshot has replaced the store. Nothing counted that copy, so the follower could accept a
snapshot as a third. We found this by reading, and it is not shown to be what happened in that run.

## The fix

A checkpoint that is being written counts as another snapshot, when a follower decides whether it has room for one.

## The test

`checkpoints::a_follower_that_is_short_of_memory_takes_no_snapshot_during_a_checkpoint`.

## The cost

On a nearly full node, a snapshot waits for a checkpoint to end.

## What is left

The end-to-end test still fails now and then, by under 1 MiB, when 16 to 20 copies of it run at once. That is not explained, and is a known issue. Its bound is unchanged.

| Build | Failed | Highest peak |
|---|---|---|
| `89a44e3` | 7 of 64 | 263 MiB |
| Before this fix | 2 of 48 | 260 MiB |
| After it | 2 of 80 | 256 MiB |
