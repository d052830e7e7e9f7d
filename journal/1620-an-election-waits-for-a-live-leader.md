# An election waits for a live leader

2027-01-09

## The problem

A stall that every node shares lost puts, although the leader was alive and reachable when the others held their election.
Three real nodes under light load were paused together for 600 ms, and woken within 40 ms of each other. Six such pauses of six shards lost puts in 12 epochs.

## The options

| Option | Result |
|---|---|
| The old leader hands its tail to the new one | Not built. The winner has appended its settle entry by then, and would have to replace an entry of its own term. Electing the old leader again has the same effect, and needs no new rule of safety. |
| A pre-vote that is won late waits, and a leader that steps down claims the next term | Chosen. |
| The same, but a leader that has lost two terms in a row makes no claim | Repeated stalls lost nearly as much as before. |
| A claim lasts two and a half leases, or a voter waits four leases for the claimant's first append | No gain in stalls, and no clear gain on crawling links. |

These are the puts lost in eight simulated floods, in each of which every link stalls three times.

| Stall | Replicas | Before | No claim after two terms | Chosen |
|---|---|---|---|---|
| 1 s | 3, 5 | 6, 13 | 0, 1 | 0, 0 |
| 1.7 s | 3, 5 | 24, 32 | 19, 31 | 0, 0 |
| 1.7 s, and one node stops | 3, 5 | 1, 22 | 0, 17 | 0, 0 |
| 2.3 s, and one node stops | 3, 5 | 3, 25 | | 0, 0 |

The last row needed one more rule: a stopping leader that has lost its term with a tail campaigns again. On real nodes, 22 pauses of 230 ms to 2.5 s then cut no epoch.

A claim is a release that names its own sender. Older builds ignore such a release, so no format changes.

## Wrong guesses

- The late wait first applied to a leader that was slow, and not silent. Each of its late probes began the wait again, and `raft` seed 3762 was down for 30 leases. A replica that has passed a link test no longer waits.
- Lateness first counted from the end of any wait for a queue. A stall of 400 ms hid in that wait, and lost a put.

## What is left

A leader that stalls alone for over a lease still loses its tail. Take two runs, in which leader a acknowledges a put, and is frozen before it has sent the put.
In the first a wakes after any time T. In the second a's machine is dead. Until T, b and c see the same. If they wait for every T, one dead machine stops its shards for good, and the brief's replicas serve no purpose.
If a acknowledges only what it has replicated, puts no longer return before replication. So some stall loses the put, and the lease says how long that stall is.

A second reader could not refute this. A longer wait only moves T.
