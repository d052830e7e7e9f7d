# Simulating the protocol and the node

2027-01-04

The protocol's hardest cases need three or four faults within milliseconds of each other. Real processes meet those
too seldom, and never twice. So a simulator runs the real code from a seed. `docs/simulator.md` says how; this says why
it is as it is, and what it has shown.

## Two hosts in one world

The simulator could run `ed-raft` under a toy host, or only the node's real shards, store and log. Both were built,
behind one small trait, with the same faults and checks. On 12 threads of a busy machine the toy host ran 60,000 seeds
in 14.6 s and the node 15,000 in 9.6 s: about 4,100 and 1,600 a second.

Both stay. The node finds what the toy cannot, such as a sync that spun in `shard::waiting`. The toy is 2.6 times
faster at the rare cases, its traces have one shard in them, and it shows that `ed-raft` can be hosted from its
documentation alone.

## Checking afterwards, and going on after a breach

Replies are checked when the run is over, against the final table of epochs. Checking them as they come would have
meant trusting the answering replica's own table, and so catching a leader that serves before it settles by definition
rather than by the harm that it does. For the same reason a run goes on after a broken invariant, and each shortcut
must be caught by the rule that names its harm.

## What was wrong with the simulator

It passed its first 30,000 seeds over code that had real bugs in it. Most of what follows was learned from shortcuts
that it missed.

- Each epoch's replies were checked only against that epoch's own history, so a stale read looked right. Serving without
  a lease broke `one-epoch`, but nothing that a client saw. Reading a lost put after a later epoch has answered is now a
  breach.
- A sync from the lease was missed in 30,000 seeds. The likely cause was that clients soon gave a deposed leader a put,
  after which it could never sync. Now some seeds keep puts away from it.
- A witness that ignores votes was missed in 20,000 seeds, as a patch to the toy host. Ambushes now also strike the
  machine last heard from, which at an election is the deciding voter. With that, and the patch moved to the real
  log, it is caught. Its first catch, at the 81st seed, was luck: the next took 40,618.
- A deposed leader that two wiped disks confirm was found by reading, and then missed in 40,000 seeds. Disasters now
  also come just as a new leader settles while the old one still thinks that it leads.
- Faults at every start made more starts, until one seed had millions of crashes. Ambushes are now limited to 60 a run.
- The comparison of members' keys failed at first, because it read the toy host before that had applied what was
  committed. It now has the host apply first.

What it found in the product is in `006-bugs-found.md`.

## The shortcuts

The seeds that each took to catch, counting from seed 0, at two commits. Each figure is one sample, and they differ
widely. The rarest take tens of thousands, so the seeds of `cargo test` alone would miss them, and `shortcuts/run` allows
each a million.

| Shortcut | Target | Rule broken | At 0261db6 | At c689f0d |
|---|---|---|---:|---:|
| `count-any-proved-incarnation` | raft | `durable` | 810 | 193 |
| `count-once-caught-up` | raft | `durable` | 291 | 293 |
| `count-the-unflushed-log` | raft | `durable` | 20 | 79 |
| `delete-on-the-placements-word` | node | `deletion` |  | 64 |
| `ignore-the-windows-age` | raft | `window` | 95 | 182 |
| `lead-on-over-lost-disks` | raft | `durable` | 293 | 10,583 |
| `serve-after-a-release` | raft | `one-epoch` | 435 | 544 |
| `serve-before-settling` | raft | `history` | 2 | 5 |
| `serve-without-a-lease` | raft | `history` | 27 | 56 |
| `snapshot-the-speculation` | node | `history` | 18 | 159 |
| `sync-from-the-lease` | raft | `sync` | 2,913 | 41,492 |
| `sync-outlives-its-term` | raft | `sync` | 872 | 350 |
| `trust-any-disk` | raft | `durable` | 1 | 40 |
| `vote-at-once` | raft | `history` | 49,651 | 25,336 |
| `whole-without-a-release` | raft | `sync` | 2 | 2 |
| `witness-ignores-votes` | node | `one-leader` | 81 | 40,618 |
| `witness-proves` | raft | `durable` | 37 | 146 |

The roster's record of admissions is a second defence behind some rules. So `count-once-caught-up` and `witness-proves`
switch it off for just the replicas that they prove falsely, and `count-any-proved-incarnation` removes it alone.

## The long run

At b6be103, from seed 2,000,000, with no failure. `raft` took 371.6s on 9 threads and `node` 368.0s on 3, side by
side on a machine that was busy with other work. Before that, at 0261db6, another 1,000,000 seeds of `raft` and 150,000
of `node` had passed too.

| Reached | `raft` | `node` |
|---|---:|---:|
| seeds | 1,000,000 | 100,000 |
| seeds with clocks arbitrarily wrong | 199,862 | 20,046 |
| events | 7,480,898,573 | 1,150,643,334 |
| puts acknowledged | 106,252,784 | 9,421,208 |
| puts lost | 921,976 | 76,028 |
| gets answered | 103,137,041 | 9,113,966 |
| puts that met a full window | 21,937,345 | 1,923,159 |
| syncs that succeeded | 55,143,935 | 5,533,208 |
| syncs that reported a loss | 10,969,365 | 1,950,722 |
| fates found durable | 32,371,220 | 5,182,520 |
| fates found lost | 68,525 | 46,414 |
| elections won | 6,039,092 | 1,110,467 |
| epochs that ended cut | 3,474,396 | 482,900 |
| epochs that ended whole | 1,487,837 | 415,480 |
| incarnations proved | 9,164,964 | 1,455,929 |
| snapshots installed | 4,945,353 | 453,284 |
| checkpoints written | 16,001,322 | 1,119,653 |
| handovers begun | 476,844 | 248,484 |
| changes of members begun | 2,013,640 | 78,651 |
| removed members added again | 542,250 | 16,557 |
| moves finished | 0 | 54,851 |
| replicas deleted after one | 0 | 49,087 |
| partitions and stalled links | 15,311,700 | 1,680,697 |
| pauses | 3,062,744 | 339,100 |
| crashes | 38,753,622 | 3,995,607 |
| reboots | 23,732,831 | 2,493,187 |
| power cuts of every machine | 4,436,712 | 467,157 |
| old disks | 1,600,917 | 145,130 |
| empty disks | 2,667,254 | 239,470 |
| damaged disks | 1,719,626 | 155,328 |
| replaced machines that came back | 696,290 | 43,825 |
| losses of a majority of disks | 35,985 | 2,760 |
| shards that stopped after one | 35,716 | 4,977 |

### Again, after pulses

At 75c7686, from seed 0, 1,000,000 seeds of `raft` passed in 374 s on 8 threads, and 50,000 of `node` in 63 s. The `raft` run
reached 924,908 lost puts, 3,466,731 cuts, 9,128,498 admissions proved and 4,955,048 snapshots. `shortcuts/run` caught all 20.

### Again, after wills, farewells and prefetching

At 2dc0455, from seed 0, 1,000,000 seeds of `raft` passed in 117 s on 32 threads. They reached 843,905 lost puts, 3,617,872 cuts,
402,435 wills and 4,538,050 snapshots. So did 30,000 of `node`, and 10,000 each of `salvage` and `cluster`.

At 8895eb5, with machines that fall behind as one more fault, 1,000,000 seeds of `raft` passed in 83 s and reached 1,023,875 lost puts. So did 60,000 each
of `node` and `salvage`, and 5,000 of `cluster`. As many of each passed at f801fcc, with late threads and narrow windows.
And again at 0a9bd3e, on new seeds (`--from 1000000`).

## Threads that are late

A node's threads read the clock before they take a shard's lock, so a shard can be given times out of order. The simulator's time never went
back, and so it passed a million seeds over [a bug that left two leaders serving](006-bugs-found.md#ed-raft-a-late-lane-could-take-back-a-promise-and-leave-two-leaders-serving).

The cheap way would be to take a little off the time of some calls. We did not build it, because it is not what threads do. A follower would promise from
before it had heard, and a leader would serve from before it was asked, which no real node can, and which breaks the lease by itself. Instead the *input*
waits, with the time that was read when it was taken, while others overtake it. In two seeds of five this befalls 2% or 20% of inputs, for up to two leases.

Two checks had assumed that a put or a get is answered at the instant that it arrives. The window's age now runs from the first lost put's answer to the
others' arrival, and a lost put may be read by a get that arrived before the next epoch had answered. For calls that are not late, both are as they were.

With the fix taken out again, as the shortcut `take-back-a-promise`, `node` finds two epochs serving at seed 291. With it in, 200,000 seeds of `raft` passed,
40,000 of `node` and 30,000 of `salvage`, all from seed 0. Between them they gave a host an earlier time than its last 38 million times. No new bug turned up.
All 25 shortcuts are still caught. The rarest took 97,499 seeds (`vote-at-once`) and 68,229 (`witness-ignores-votes`).
The time of day, by which keys expire, is still never stale, and `cluster` has no late threads.

## A second world, for the placement

The first world gives every machine every shard, and hands out placements from nowhere. To run the real registry, planner and gossip there would
have changed what every seed means, and diluted the faults that find protocol bugs. So they were freed from I/O (`edkv_core::rebalance`), and got a
world of their own, `cluster`, which is wider and gentler.

At `bcc7c81`, 30,000 seeds passed (10,000 each from 1,100,000, 2,300,000 and 3,500,000). They reached 642,272 orders, 483,171 moves, 119,915
removals, and 290,720 faults amid moves. It has found no bug. It catches `spread-a-speculative-placement` at seed 22 and `end-moves-unheard` at seed 1.
