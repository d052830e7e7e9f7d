# Scans that no node can mend

2027-01-09

Three known issues of `SCAN` were read again, to see whether waiting or refusing would end them. Nothing was built or measured.
Waiting helps in none, since nothing more arrives that would tell the runs apart.

## Repeats after a failover

Restart `a`, `b` and `c` in turn. The true lists of masters are `b c`, `a c`, `a b`, and then `a b c`. Much later, a program with one of the four lists opens new connections, and sends `SCAN 0` to each of its masters in turn.

Compare the list `a b` with `a b c`. Until `b` has ended its scan, every node has got the same bytes in both runs. By then `a` and `b` must have listed every key or refused, or the first run misses keys in silence.
A refusal would also fail the second run, and so every scan of a healthy cluster after its first restart. So `c` repeats any key that it lists.
The same holds for every pair, so each key is listed by two nodes. No node can leave out what the others have just listed, since those scans may have been another program's.

So a design repeats keys, misses keys, or stops ordinary scans for good. Redis's `SCAN` is documented to repeat keys, and never to miss one.

This assumes that a node has one client address. [A second port](700-any-list-of-masters.md#the-options) for the lists of a failover would tell the runs apart, and would break failovers wherever only today's port is open.

## A list from before a restore

Take a backup. In one run, nothing more happens to the source. In the other, `b` then leads every shard, and a program reads the list `b`. Restore the backup on wiped disks at the same addresses.
The restored clusters are identical. In the first run a new program begins its scan of `a b c` at `b`, and in the second the old program scans `b` alone.

So `b` must list every key, or refuse, in both runs or in neither. Refusing stops every scan of every restored cluster for good.
Listing every key is possible, but then each scan of a restored cluster that has never failed gives each key once for each node, for ever. That turns a rare wrong answer into the certain one of the last section, so we did not build it.
`KEYS` and `DBSIZE` may not repeat, so for them there is no such choice.

## A cursor from before a restore

A cursor has 53 bits, since some libraries keep it in a double. Clusters that are restored from one backup share nothing but that backup, and each may be followed by another at the same addresses.
Such a cluster cannot know which cursors the others have given. So whatever it draws, some chance remains that it gives a cursor which an earlier one gave, for another position among other keys.
It then gets the same bytes from its own scan as from the old one, and refusing both would fail every scan of more than one step. Binding a cursor to its connection would fail every library that has a pool.

This shows only that the chance is above zero. Today's one in half a million comes from the 20 bits that name the order, and more bits there would leave fewer for the position.
