# One event loop on one core

2027-01-05

## The problem

On a node of one core, the client thread and the replication thread took turns through the kernel's scheduler. A put that arrived while the
replication thread ran waited for the end of a time slice, and longer if the client thread had already had its fair share. At Kestrel's load that was most of put p99.

## The options

Three nodes of one core, no added delay, on a 32-core AMD virtual machine. All four designs are in the commit
"server: try one event loop for a one-core node, and lower priorities for replication". The machine's speed fell by half during the second and third rounds,
as `redis-benchmark`'s rate shows, and no design carried 150,000 puts a second in the third. Each cell has the three rounds.

    edkv bench --start --node-cores 1 --rtt 0ms --gets 0 --duration 5s
    edkv bench --start --node-cores 1 --rtt 0ms --gets 0 --duration 5s --puts 1000 --syncs 3000 --flood 2000000
    benchmarks/per-core EDKV '-P 32 -n 4000000'

| Design | Put p99 at 150,000, ms | In a flood: quiet put p99 | Its sync p99 | `redis-benchmark` p99 |
|---|---|---|---|---|
| Two threads, as before | 3.2, 4.3, 827 | 7.4, 7.3, 6.2 | 33, 36, 24 | 39, 44, 30 |
| Two threads, with replication, log and checkpoints at `nice 10` | 1,720, 606, a miss | 803, 2.0, 2.7 | 582, 78, 89 | |
| **One loop, in slices of 0.1 ms** | 1.8, 6.5, 295 | 2.4, 3.1, 3.3 | 16, 21, 23 | 24, 40, 25 |
| One loop, in slices of 0.05 ms, with log and checkpoints at `nice 5` | 1.3, a miss, a miss | 2.1, 2.4, 2.6 | 15, 21, 24 | |

We chose one loop. A replication task pauses between two frames or two shards once it has run for 0.1 ms, or for as long as clients ran during
its last pause. The second part keeps a crowd of connections from starving replication. The log and checkpoint threads stay, since they block, and so does the thread that renews leases.
Rust's `available_parallelism` counts a cgroup's quota as well as the affinity mask.

A lower priority is simpler, and lost clearly: clients can then take nine tenths of the core, and replication falls behind at a load that the core could carry.

## The step of a limit

The same rounds showed that [flow control](078-one-flow-control.md) carried too little on a slow core: 134,000, 63,000 and 54,000 puts a second in the flood. There the fixed costs of packets, flushes and
replies make a round trip longer than the target of 4 ms, so the limit sat at its least, and shortened nothing. A larger additive step lets a small limit tolerate a longer queue, as Swift's
scaling of its target does. On a quieter machine of the same kind, with a flood of 1,000,000:

| | Carried, thousands of puts a second | Sync p99, ms |
|---|---|---|
| **A step of 256 bytes, as before** | 325, 314, 362 | 13.8, 14.3, 13.2 |
| That, and a limited shard sends only a quarter of its limit or more | 302, 346, 308 | 13.8, 14.0, 13.0 |
| A target of 8 ms, and rounds up to 4 ms apart | 423, 374, 390 | 27, 25, 27 |
| A step of one packet, 4 KiB | 423, 375, 282 | 14.6, 15.4, 16.5 |
| That, with rounds up to 4 ms apart and slices of 0.3 ms | 458, 353, 239 | 17.7, 18.0, 20.1 |

The last two rows ran on other cores than the first three, and those were slower in the third round. The gain is therefore likely and not proved. The larger step also failed three of the
simulator's scenarios on narrow links, and one or two when it was confined to short queues. So the step stays as it was, and **a core that fixed costs nearly fill still carries
little in a flood**. A cure would have to estimate the part of a round trip that does not depend on the bytes in flight.

## Wrong guesses

- We expected one loop to bring put p99 under 0.5 ms. It is 1.1 to 1.5 ms on a quiet machine. At 150,000 puts a second with 3,000 syncs, a one-core node is 75 to 90% busy,
  and about half of that is the kernel: `sendto` alone takes 16% of the core, since waking a process on another virtual core is slow.
- We expected that rarer rounds would free much of that. With rounds at least 1 ms apart, three nodes took 2.54 to 2.79 cores, as they did before.
- The benchmark counted a flood's puts by when they were due, so a generator that had fallen behind reported 999,726 a second. It now counts them by when they were answered.
  That may have inflated the carried rates in [One flow control](078-one-flow-control.md), for old and new alike.
