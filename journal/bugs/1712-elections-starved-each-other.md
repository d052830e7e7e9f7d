# Elections starved each other

2027-01-09

Found by the check of the promises, once [its proxy kept up](1710-the-proxy-excused-too-much.md).

## How it showed

`racing-moves-5` with seed 762540443 had [failed before](../408-promises-checked-again.md#racing-moves-5-with-seed-762540443), and the proxy had been blamed. It failed again on crowded cores, with no lag of the proxy over 58 ms.
One zone of five was cut off. No shard was elected for 18 s, of which 8 s came after the zone had returned. An `edkv node undrain` failed meanwhile.

Eight nodes on one core show the same with no fault: `edkv init` often did not end in 45 s. About 300 of 320 replicas were candidates, and 1.6 MB lay unread in the nodes' sockets.

## The cause

A candidate repeats its requests at each heartbeat, up to 5,000 times a second for a whole node. A starved node handles fewer. The requests then queue for seconds,
so every answer comes after its election has timed out, and every replica goes on asking. A sleeping or serving shard costs far less, so a cluster that had been well stayed down once all its shards needed an election.

This fits the runs of splits that ended with no shard serving, which had up to 160 shards, and the leaders that stepped down after an init. Their records were not kept, so that is not proved.

## The fix

Each round in which a node's replicas retry makes the next round 40 ms longer. That is forgotten over 10 s, so a round grows to 0.63 s at most.
A first campaign still starts at once, and nodes with under 24 replicas are unchanged.

The seconds from the start until all 64 shards served, with eight nodes on one shared core, in four pairs of runs:

| Before | After |
|---|---|
| 27.5, 40.3, over 42, 38.9 | 4.0, 4.0, 3.2, 3.6 |

A lower fixed rate was not tried. It would slow the failover of thousands of shards on sound machines, and fail again on a slower one.

## The test

`elections_that_do_not_end_slow_down_to_a_bound_and_are_then_forgotten`. No test in CI starves real nodes, since its outcome would depend on the machine.

## The cost, and what is left

When a majority returns after a long outage, a shard's election can begin up to 0.63 s later. With over 3,000 replicas on a node, the old rate is already the lower one, so nothing changes there.
