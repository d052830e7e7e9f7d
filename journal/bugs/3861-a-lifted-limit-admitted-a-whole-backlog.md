# A lifted limit admitted a whole backlog

2027-01-10

The simulator's `catch-up-overloaded` found it with seed 2, once [handovers in turn](../3860-a-nodes-return-traced.md) had changed that run's course. All 64 shards paused for 1.36 s. Nothing was lost.

## The cause

Writers were paced to the follower that was catching up, so the other follower's link had room. One lease in ten is unpaced. At the start of that lease, the tails went from 1.7 MB to 18.8 MB within 0.1 s, on a link of 30 MB a second.

A shard's tail is bounded by what it has lately committed, so that all shards cannot use a large limit at once. But `quorum_limit` left that bound out if the limit had grown so large that it was lifted, although the thread was still overloaded.
The trace shows the tails. That the limit had been lifted follows from reading the code.

## The fix

In an overload, the bound holds with or without a limit. `a_follower_catches_up_although_writers_could_fill_its_link` failed before the fix, and is unchanged.

The first fix also bounded a shard that was sending a snapshot. The snapshot's window is a share of the same limit, so `a_slow_follower_catches_up_while_its_leader_is_short_of_memory` then failed. [A takeover slowed down](../3820-a-takeover-beside-a-starved-survivor.md#beside-the-bound-on-a-lifted-limit) for the same reason.
So the bound now holds for writers alone, and a follower's share comes from the lifted limit.
