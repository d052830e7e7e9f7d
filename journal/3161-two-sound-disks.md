# Two sound disks of three

2027-01-10

A rebooted disk may be an old copy, so it counted only if every voter agreed. [1626](1626-stops-that-protect-data.md) and [1920](1920-no-write-off-after-a-reboot.md) show that nothing inside the cluster can do better.
Both remedies here bring evidence from outside: the operator says that a reboot is coming, or that no volume goes back.

Six nodes and 96 shards, on one machine, with 4 to 8 ms between zones. Three runs of each, in turn, with the new build in the tests' profile. No synced put was lost or unreadable.

| Story | `24a31d73` | Now: all 96 serve, after the start |
|---|---|---|
| Zone c dies, and `a0` stops and reboots | 48 shards still down at 6 s | 1.41 to 1.42 s. Preparing took 0.45 to 0.48 s |
| Every machine loses power, and one does not return | The same | 2.34 to 2.37 s, with `volume_rollbacks = "never"` |

The target was 2 s from loading, and these times count from the start of the processes. By the code, one second of each is the wait for a dead witness.

## A planned reboot needs no token

The plan was a token that b leaves with a, and that works once. We did not build it, because the write-off already does that job. With c written off, a and b are "every voter", and either may have an old disk.
Its safety never depended on the five minutes. So `prepare-reboot` only takes the same two steps early, through the same code.

| | Token | Early write-off |
|---|---|---|
| New rules that keep data safe | Issuing, spending, and holders that have rebooted | None |
| a reboots too | Stops | Serves |
| a fails, and c returns | Stops until a is back | The same |
| c returns while b is away | a and c serve | They wait for b |

The last row is the cost. It is why the systemd unit prepares only at a reboot, and never at a power-off or a plain stop. The unit makes a directory, and the node looks for that when it is told to stop. A command would have needed the admin password and a certificate.
The unit's line has not run under a real systemd.

## The statement is in the log

The simple way is for a node with the setting to keep its incarnation through a reboot. But an old copy keeps the setting too, and so the statement could never be taken back.
The leader logs it instead, for each member that it sees verified. The quorum rule then counts an unverified disk of the admitted lineage. A copy from before the end of the trust loses every election to a log that has that end.

The design also wanted a shard's time held back after such an election. We added nothing: keys expire by a time that a majority's clocks have reached, so two machines must both be ahead, which is a stated limit already.

| Check | Result |
|---|---|
| Every order of a failover with an old or empty disk, from before the trust ended | 15.4 million states, no broken promise. Run before the rule on verified members was added |
| The same with a reboot, or an empty disk, while trusted | 4.1 and 7.9 million states, no broken promise |
| The same with an old disk, while trusted | A wrong fate after 12 moves, as it should be |
| The target `reboots`, with planned reboots, old disks and trust that ends | No failure in 900 fresh seeds |
| Mutants that trust unasked, trust a lost disk, and trust a replaced one | Caught at seeds 60, 1 and 1,053 of the target `reboots` |

## What failed first

- A new leader counts a silence from its election, so for one lease it took a dead voter for present, and permitted the reboot. A voter must now have answered.
- A sleeping leader woke, found that it had told its followers everything, and slept again before any had shown itself fit. Seven of 49 groups were not ready after 5 s. Only the run with idle shards showed that.

## What is left

An unplanned reboot within five minutes of another node's failure still stops a shard under the default settings. By 1920 it must, so that known issue and the limit on power cuts keep their tests.

## A group of one

With `replicas = 1`, a killed node served again after 2.1 s, and after 10.2 s with a lease of 1 s, as in 0.1.0. A leader that restarts with a tail leaves the election to the others for ten leases. It now does so only if there are others.
