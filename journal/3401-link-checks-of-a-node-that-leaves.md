# Link checks of a node that leaves

2027-01-10

## The problem

In [seed 389 of `sick-nodes`](3060-stepping-aside-lands.md#two-failures-that-remain), two nodes of five turn slow and narrow at once, and their shards pause for 1.2 s. A trace of the packets confirms the guess of that page.
Each sick node takes a leader's late messages for silence, and checks its links with 32 KiB to each of three peers. That fills its link for 165 ms. It does so again just after its verdict, so its own leaders have no lease, and cannot hand over.

## The options

We picked the first 120 seeds that have one spell of two such nodes, whose links carry under 80% of the need. That is one seed in 1,500.

| A node that has stepped aside | Seed 389 | The 120 seeds: failures | Their gaps: median, 90%, longest |
|---|---|---|---|
| Checks as any other | 1.21 s | 7 | 0.48, 1.02, 1.61 s |
| Does not check before its campaign is due | 0.64 s | Not run. Seed 3181 began to fail, with 1.5 s, since its campaigns were soon due | |
| Checks once the leader has been silent for two leases | 0.57 s | 1 | 0.44, 0.71, 1.18 s |
| **The same, only while it still leads a shard, and only with over three voters** | 0.57 s | **1** | 0.44, 0.71, 1.18 s |

The third row has a cost. If the leader falls silent and only the sick node can win, a script's election took 0.8 s in place of 0.2. A late pass is doubted, and a late pre-vote gives the old leader a reprieve.
So the rule holds only for the moment in which the node is handing over, and never with three replicas. A death notice lifts it.

**Seed 148000 still fails,** and was not traced. It failed before too, by its gap. Now one node still leads two shards when it should lead none. So the known issue stays, and CI runs only fixed seeds of `sick-nodes`, now with 389.

## Why `zone-loss` forbids stepping aside

That scenario tests flow control. Its bounds are one election for each lost shard and one for its return, which is 42, and all 63 shards at home in the end.
Its slow machine is sick for the whole run, so those bounds and stepping aside exclude each other. `sick-zone-loss` is the same scenario with stepping aside, and is in CI.

In eight seeds of that, no put was lost, and the longest pause was 0.62 s. But they had 92 to 139 elections, and 50 to 62 shards at home in the end. We did not trace how many of those elections were relapses.

## A crawling leader's second tail

[That outage](bugs/3004-a-crawling-leader-took-a-second-tail.md) is unchanged. The leader cannot tell its own slow link from an even overload, since a follower's check measures no speed, and its idle links show no width.
A measure of speed would need a new message.
