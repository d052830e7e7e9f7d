# A simulated node committed a log that parts from the committed one

2027-01-06

Found by the simulator, with a seed that CI drew from `a2883314`.

## How it shows

Seed 61699827995550 of `rewind` breaks the rule that what is committed stays: "n0 committed 5.84, in a log that parts from the one committed to 5.249". The run has two recoveries after losses of most disks.
Between them, that node is given an old copy of its disk.

## Why it is open

It has not been traced, and no fix has been tried. It may be [the old disk of a recovery's voter](272-a-learners-old-disk-brought-back-its-recovery.md#what-is-left), a new bug, or a fault of the check. Until that is known, take it that synced puts can be lost.
Whether a recent fix caused it is not known either. A sweep of 1,200 other seeds at `1fed1bf0` found nothing.

Later commits draw other seeds, so their passing says nothing about this one.

## The test

`a_seed_of_rewind_that_commits_two_logs_passes` is expected to fail. A change to the code may shift the seed, so trace it before taking a pass for a fix.
