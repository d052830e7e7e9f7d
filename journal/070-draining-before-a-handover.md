# Draining before a handover, and stopping by progress

2027-01-05

## The problem

A leader released its term at once, and stepped down a lease and a half later whatever its tail was doing. The followers then elected a
shorter log. A stop had five fixed waits with the same effect, and exited with 0. With values of 256 KiB and flushes 50 ms slower, three
SIGTERMs lost 75 of 180 acknowledged puts. No test had large values and slow disks together.

## The options

| | A leader that hands over | Commit |
|---|---|---|
| Release at once | Releases as before, and gives its successor a limited time only once the tail has committed | `e125424` |
| Drain first | Takes no writes until the tail has committed and the successor has flushed it. Reads go on, and it can call the drain off | `388e16b` |
| **Drain unless the two are a majority** | Releases at once with three voters and a tail of one message at most. Otherwise drains | `aff7118`, `eddaffc` |

**Losses.** Each cell is three stops of real processes, each just after 60 puts of 256 KiB. It gives the puts lost, of 180. No new option cut an epoch.

| | Before | Release at once | Drain first | Chosen |
|---|---|---|---|---|
| Leader stops, flushes 50 ms slower; 3 and 5 replicas | 75, 84 | 0, 0 | 0, 0 | 0, 0 |
| The same, 300 ms slower | 151, 153 | 0, 0 | 0, 0 | 0, 0 |
| Leader stops, and only one follower's link is fast | 32, 52 | 0, 0 | 0, 0 | 0, 0 |
| Every node stops, 300 ms slower | 152, 113 | 0, 0, but the leader exits with 1 | 0, 0 | 0, 0 |

**The pause.** `edkv bench --start --event handover --rtt 20ms --shards 6 --puts 12000`, development builds, the longest gap in ms, median of five runs.
The round trip is long so that it outweighs the noise: the machine had a load of 25 to 65 on 32 cores. Nothing was measured on a quiet one.

| Replicas | Before | Release at once | Drain first | Chosen |
|---|---|---|---|---|
| 3 | 67 | 65 | 85 | 65 |
| 5 | 63 | 67 | 88 | 91 |

So a drain costs one round trip. Releasing at once lost nothing in those runs, but with five replicas it can. The successor deposes the leader as soon as it holds the log,
and if it is then slow, the other three can elect a shorter one. The script `with_five_voters_the_tail_commits_before_the_release` sets that up, and the simulator loses puts to it
within 700 seeds (`shortcuts/run release-without-draining`). With three, every winner needs the vote of
the leader or of its successor, so the round trip would buy nothing.

## The stop

One rule replaces the waits: a node gives up after 10 s in which no follower has flushed or received more. Bytes count, since one entry may take longer than that.
A retiring follower cannot judge this itself. Its log also grows under a leader that is not stopping at all, so it might wait for ever. A draining leader therefore tells it.
`packaging/edkv.service` no longer has a time limit of its own.

## What went wrong on the way

- When every node was stopped, the leader released its term just before it heard that its successor was retiring too. Nothing was lost, but the leader never learned that, and exited with 1.
  So a long tail is drained even with three voters, and a successor that retires calls the drain off.
- A release without a successor took the way of the entries, where other shards' backlog could hold it up for longer than a lease. It now passes them. That was changed on reasoning alone.
- The first version waited its whole 10 s for a farewell that it did not need, whenever another follower lagged. The simulator found that.
- Once the simulator also forbade cuts, two seeds in 10,000 had one that lost nothing. On slow disks a term was won and abandoned, and its release hid the earlier one from the next
  winner. A replica now also remembers, in memory, a release that names the end of its own log.

## What is left

- With five replicas a handover pauses writes for a round trip more than it did. After a drain, the old leader has nothing left to send again, so it could vote for its successor unasked.
  With five that is not a majority, so it would not win the round trip back. Not built.
- Eight leases is still a fixed time, but it only decides when a stopping leader ceases to look for a successor. It loses nothing.
