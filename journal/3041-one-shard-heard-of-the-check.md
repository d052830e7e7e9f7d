# Only one shard heard of the check

2027-01-10

## The problem

A crash left a gap of 75 ms, where 0.1.0 had 50. [The check before every new leader](2761-a-check-before-every-new-leader.md) explained one round trip of that, which is 4 to 8 ms.

The figures are longest gaps in ms, from `edkv bench --start --event kill` on an idle AMD EPYC, in runs of 2 or 3 s.

## Two wrong guesses

| Guess | With the change | Without |
|---|---|---|
| Followers first apply what they had deferred. Deferring was switched off, on a busy Intel machine | 69, 73, 77 | 72, 82, 76 |
| The check's 32 KiB turn on the pacer, whose first window is 16 KiB. `ce98cf9c` left the check unpaced | 74, 81, 72 | 73 |
| The same, after the fix below | 58, 54, 57 | 57, 61, 52 |

Neither is kept.

## The cause

All of a node's shards share one check of each link, but only the shard that sent it hears the answer. The others had put off their campaigns by the usual turn of a replica that is not the home: 19 to 31 ms.

## The fix

After a death notice, a follower that waits for the check looks again after 3 ms, or after a quarter of the time that it has waited so far. It never waits longer than it did before, and a node that has stepped aside keeps its later turn.
Waking the waiting shards when the check passes would be exact. It needs a new call from the shared checks to every worker, in the server and in each simulator, and was not built.

| | 0.1.0 | Before | Now |
|---|---|---|---|
| Longest gap | 42, 44, 41 | 69, 73 | 52, 54, 54 |

What is left is about the check's round trip and one look. Each look takes one of the node's turns at retrying, of which there are 5,000 a second. A node with hundreds of leaderless shards therefore gains less, which was not measured.
