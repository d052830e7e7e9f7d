# When no majority of clocks is right

2027-01-05

Found by the author of [the list of promises](../testing/promises/PROMISES.md), among the limits that the documents admitted.

## How it shows

With two wrong clocks of three, synced keys expire early. With one wrong clock and one replica down, keys live longer, by up to the clock's error.

## Why there is no fix

**Two wrong clocks.** Take a run in which two clocks jump two hours ahead of the truth. Take another in which all three were two hours behind, and two
are corrected. The nodes read the same numbers in both. A key with an `EXAT` between the two times must stay in the first run, and go in the second.

Counting lifetimes on the monotonic clock would cover `EX` while a node stays up. It cannot cover `EXAT`, or a restart of every node, after which two clocks that are ahead
look like a longer outage. Waiting for every clock to agree would let one wrong clock stop all expiry, so that locks would be held for ever.

**One wrong clock and a replica down.** The leader has two clocks that differ, and either may be the wrong one. The absent replica's last report
cannot decide. Any choice is early in one run or late in the other. Late loses no data.

## The test

`a_majority_of_wrong_clocks_expires_nothing_early` and `a_wrong_clock_delays_no_expiry_while_a_replica_is_down`, in `edkv-core`, are expected to fail. Nothing was changed.
