# No receipt waits for a relative

## The problem

After a split, a receipt holds the number of cuts in its shard's family, and a sync compares that with a census. 0.1.0 counted lazily:
the first `ED.SET` after any relative's change of leader waited for a census. With a round trip of 40 ms, such a put took over 30 ms, and
2 s if the relative was down. A put must return before any round trip.

## What makes a count safe

No member's number falls. So a count that is too old is too low, and a sync from it reports a cut. It never confirms one.
The wait bought only fewer needless `LOST`s.

## The options

| Option | Result |
|---|---|
| A put's receipt covers only its own half | A program that keeps one key for each shard would get a confirmation that misses the other half. Rejected. |
| Never wait, and count when a receipt finds the counts old | The first receipt after each cut, and on each new leader, would be a sure `LOST`, however long ago the cut was. Rejected. |
| Puts never wait, and marks do | My first plan. But a waiting mark suspends its connection, and libraries share one among all callers, so their puts would still wait. Rejected. |
| Count the whole family at each change of leader | Each holder sends a letter to each member. A family of 1,000 shards on 100 nodes makes 100,000 letters for one handover. Rejected. |
| **Nothing waits. Each node that holds a member asks the one shard whose leader has changed.** | Chosen. It is one letter for each holder, and the letter is that of 0.1.0. |

These were reasoned, and only the last was built. Followers count too, so that a new leader has the counts at its first put.

## A trap

The receipt is now stamped after the command, under a second hold of the lock. The shard may have had a cut in between. If the stamp counted
that cut, the sync's `LOST` would add it once more, and the receipt to resume from would skip a relative's next cut. So the stamp counts only
the shard's cuts before the receipt's own epoch.

## What is left

A receipt that is given between a relative's failure and two round trips after its new leader has settled gets a needless `LOST`. 0.1.0 had
that window too, apart from the two round trips. So the known issue of marks of every shard did not go with those marks. It is narrower, and
has a new test.

## Whether the counting slows splits

The promise check's `split-fourfold-3` failed in both of my runs, on four cores of a machine whose load was about 100. `edkv split` ran out of time after 159
and 179 of 192 splits, and the Python feed reader gave no answer. A release build of 0.1.0 made all its splits in one such run, and failed only the second rule.
Mine was a test build. [0.1.0 has failed both rules under such load](2402-the-last-checks.md).

With no clients, in alternating runs on that machine:

| Splits | 0.1.0 | Now |
|---|---|---|
| 64 shards to 128 | 8.2 s, 8.4 s | 8.4 s, 8.3 s |
| 64 shards to 256 | 23.4 s, 34.2 s | 30.5 s, 25.1 s |

That shows no cost above the noise. The scenario has yet to be run with a release build on a quiet machine.
