# A second reading of five changes for speed

2027-01-10

This was mostly a reading. Only the sorted sets were tried on a real cluster, and the changes' own tests were not run. No wrong answer was found, and no code changed.

## Sorted sets in the order of their scores (f38347a9)

A snapshot now reads the tree, where it used to read the table of names. So the tree's copy of each score and expiry must be exact.

- Every edit replaces the tree's member, even if only the expiry changes, or 0 becomes -0.
- A leaf is appended only if it sorts strictly after the whole tree. So the old score of a name, even one from the same leaf, is another key, and is removed afterwards.
- An append copies shared branches, as other edits do. Relocation stops at a shared node of the tree, although the table is no longer shared.
- The accounts of names and long names are kept in one function for both paths. The estimate of what an edit copies takes every node to be shared.
- Checkpoints, backups and standbys use the one writer, and the format is the same. Backups and standbys were not run.

A script with its own client and model edited one set of about 50,000 members on three nodes. It used rising scores in batches of 27, 28, 56 and 300, names that repeat within a batch, names of up to 300 bytes, ties, removals and expiries.
It wiped each node in turn while the edits went on, and then killed two leaders. All seven comparisons of the order, the count and 2,000 scores matched. Another 600 members survived a wipe of the leader, and then expired.

The first run showed little, since its log was short enough to be sent whole. The second wrote 80 MB first, and each wiped node was ready with 26 MB of log.

## A queue that drains, and a core for the log (f10c3838)

The puts at risk cannot pass the window. `ed-raft` refuses a write at the window's age, entries or bytes, whatever flow control's limit is. The window bounds the tail's memory too.

A queue escapes a limit only while it is a quarter below its peak at each review, and each escape lowers the peak to the present queue. A queue that swings may therefore get its limit some intervals late, which costs syncs time.

The log's thread keeps its seat however long it waits there. If it is starved, its share falls below 0.3 and it leaves.

## The look after a death notice (bdd82d70)

Only the time of the next look changes. Each look asks for the same pass as before, and the pause between checks on the wire is the same. The pause between looks has a floor, and grows with the trial's age.

## The generator that skips (3246391a)

A skipped request is recorded as a miss in the second in which it was due, with its lateness. So the rows of puts, gets and syncs are not flattered.

The row `a sync without its get` leaves out a sync whose get was skipped or failed. It did so before. It can now look good in a run that skips, so the benchmark's README says to read it with the row `sync`. The change has no test.

## Stragglers (a0ae511a)

The flag that is cleared sooner decides only when leaders try to hand over, and how a node schedules its work. A handover still needs a successor that is fit in that shard, and readiness for a restart does not read the flag.
Heavy writers stop for a home only after a change of home, so a plain return holds none.

## Tests

The five commits alter or remove no test, and add none that uses real processes.
