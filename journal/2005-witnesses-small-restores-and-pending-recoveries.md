# Witnesses, small restores and pending recoveries

2027-01-09

We looked again at four faults, and fixed none. A second reader found that the argument for a mistaken recovery holds. The one for a small restore justifies only an allowance for rate, and not the fixed half second, so that stays a known issue.

## Witnesses lag by three seconds

The commit "witnesses: attempt to hold each flush until the witnesses have noted it" reports every flush at once, on a connection of its own. The flush counts once each connected witness has answered, or after half a lease. Later flushes go on meanwhile.

`edkv bench --start --shards 8 --lease 2s --keys 1000 --puts 3000 --gets 1000 --syncs 200 --duration 2s --warm-up 1s`, with development builds in turn, on a very busy machine:

| Sync, in ms | Without | With the attempt |
|---|---|---|
| Median | 12.6, 9.3, 11.2 | 16.6, 15.2, 21.1 |
| p99 | 34.0, 30.8, 24.2 | 25.0, 22.4, 45.6 |

The p99 is noise. We removed the attempt, and never ran it against old disks:

- It needs a new kind of connection, which version 3 cannot gain.
- A sync takes two round trips, and the second goes to the farthest witness. With zones 8 ms apart, that leaves 4 ms of the required p99 of 20 ms for two flushes and all queues.
- The witness answers from memory. To roll disks back, an operator often stops every machine, and a witness that loses power still forgets 2 s. To save first would add another flush to each sync.

That is no proof, so this stays a known issue.

## A restore that loses little time

Run 1: a is dead, and b's clock runs slower than c's, within the tenth that leases allow. Run 2: a and b sync a put while c is cut off, a dies, and b is restored, and loses as much time as the slow clock did. b and c read the same clocks in both.
To count b as rebooted in both would stop a sound majority. So some allowance must remain, and 0.4 s in the 4 s between two comparisons is such a rate.

That does not cover a peer that has rebooted since the last comparison, or one of `8d601802`. We made no attempt at those.

## A mistaken recovery stops the sound cluster

Run 1: b and c are cut off. The operator recovers from a by mistake, and no client uses the result. Run 2: the same recovery is meant, and clients sync puts there later. When b and c reach the recovered nodes, they get the same messages in both.
To serve in both would confirm syncs in a history that was given up. So they stop, and [lose no synced put](../docs/operations/recovery.md#a-mistaken-recovery).

## A pending recovery keeps a shard down

Cancelling a recovery was built, as [fences](069-fencing-a-recovery.md), and `fa4d362c` removed it. A cancelled recovery [took effect](bugs/143-a-cancelled-recovery-took-effect.md), or [came back](bugs/218-an-old-fence-brought-back-a-cancelled-recovery.md), after each of several fixes.
We have not tried again on [the present design](420-a-recovery-is-a-change-of-placement.md), where the meta group could reopen the shard. The stop gives no wrong answer, and stays a known issue.
