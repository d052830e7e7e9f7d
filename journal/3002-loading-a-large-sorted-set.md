# Loading a large sorted set

2027-01-10

## The problem

A set of 4 million drivers led again 8 s after a crash, against a target of 2. One shard is loaded by one core. A snapshot held the members in the order of their hashes, so each went to a random leaf of the tree.

## What was tried

A program added 4 million members, wrote a snapshot, and loaded it into a new store. It had thin LTO, and ran beside the old build on a very busy Intel machine, where everything took about twice its usual time.

| Build | Loading, s | Bytes for a member afterwards |
|---|---|---|
| As before | 7.8, 8.4, 8.8, 9.0 | 93 |
| The snapshot is in the order of the scores | 6.3 | 109 |
| And the names are prefetched, 32 at a time | 5.6 | 109 |
| **And members that rise are added 28 at a time, as one leaf** | **3.5, 3.7, 3.8** | 94 |

We had guessed that the order alone would do, since the last leaf stays in the cache. But the tree then still took over a third of the time, in descents, and in growing and splitting each leaf. And it left every leaf half full.
Prefetching the way down the tree for members in any order gained a tenth in replaying the log, and was dropped.

The format is unchanged. Old checkpoints load as before, and old builds load the new ones. Writing a snapshot takes as long as it did, 0.3 s. It now shares the tree with the set, in place of the table of names, and lets go of each leaf as it passes.

## What is left

- Most of the remaining time is in the table of names, whose segments split as it grows.
- Members that are only in the log are applied one by one, at about 2.5 µs each on that machine. No whole node was timed.
- A member still takes 93 bytes, against Valkey's 73. The tree's copy has 24 bytes for the name, and 8 for an expiry that most sets lack. Removing those needs a second kind of tree.
