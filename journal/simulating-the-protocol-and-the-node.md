# Simulating the protocol and the node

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
  log, it takes under a hundred.
- A deposed leader that two wiped disks confirm was found by reading, and then missed in 40,000 seeds. Disasters now
  also come just as a new leader settles while the old one still thinks that it leads.
- Faults at every start made more starts, until one seed had millions of crashes. Ambushes are now limited to 60 a run.
- The comparison of members' keys failed at first, because it read the toy host before that had applied what was
  committed. It now has the host apply first.

What it found in the product is in `bugs-found.md`.

## The shortcuts

The seeds that each took to catch, counting from seed 0, at 0261db6. One sample each, so they are rough:
`vote-at-once` took 20,674 at an earlier commit, and `count-once-caught-up` 7,608.

| Shortcut | Target | Rule broken | Seeds |
|---|---|---|---:|
| `count-any-proved-incarnation` | raft | `durable` | 810 |
| `count-once-caught-up` | raft | `durable` | 291 |
| `count-the-unflushed-log` | raft | `durable` | 20 |
| `ignore-the-windows-age` | raft | `window` | 95 |
| `lead-on-over-lost-disks` | raft | `durable` | 293 |
| `serve-after-a-release` | raft | `one-epoch` | 435 |
| `serve-before-settling` | raft | `history` | 2 |
| `serve-without-a-lease` | raft | `history` | 27 |
| `snapshot-the-speculation` | node | `history` | 18 |
| `sync-from-the-lease` | raft | `sync` | 2,913 |
| `sync-outlives-its-term` | raft | `sync` | 872 |
| `trust-any-disk` | raft | `durable` | 1 |
| `vote-at-once` | raft | `history` | 49,651 |
| `whole-without-a-release` | raft | `sync` | 2 |
| `witness-ignores-votes` | node | `one-leader` | 81 |
| `witness-proves` | raft | `durable` | 37 |

The roster's record of admissions is a second defence behind some rules. So `count-once-caught-up` and `witness-proves`
switch it off for just the replicas that they prove falsely, and `count-any-proved-incarnation` removes it alone.

## The long run

At 0261db6, from seed 1,000,000, with no failure. `raft` took 367.2s on 8 threads and `node` 334.2s on 4, side by side on
a machine that was busy with other work.

| Reached | `raft` | `node` |
|---|---:|---:|
| seeds | 1,000,000 | 150,000 |
| seeds with clocks arbitrarily wrong | 199,637 | 30,166 |
| events | 7,534,727,270 | 1,717,453,593 |
| puts acknowledged | 110,108,922 | 15,042,793 |
| puts lost | 946,450 | 115,902 |
| gets answered | 97,676,288 | 13,303,647 |
| puts that met a full window | 23,317,528 | 3,154,286 |
| syncs that succeeded | 55,115,968 | 8,492,432 |
| syncs that reported a loss | 10,964,552 | 2,880,183 |
| fates found durable | 32,369,623 | 7,818,216 |
| fates found lost | 66,149 | 64,898 |
| elections won | 6,038,278 | 1,515,081 |
| epochs that ended cut | 3,476,685 | 722,128 |
| epochs that ended whole | 1,484,377 | 475,981 |
| incarnations proved | 9,167,854 | 2,103,232 |
| snapshots installed | 5,023,251 | 644,792 |
| checkpoints written | 16,318,100 | 1,644,024 |
| handovers begun | 474,333 | 221,360 |
| changes of members begun | 2,016,893 | 231,465 |
| removed members added again | 543,742 | 48,878 |
| partitions and stalled links | 15,310,265 | 2,497,782 |
| pauses | 3,059,160 | 504,336 |
| crashes | 38,682,975 | 5,937,539 |
| reboots | 23,663,323 | 3,722,368 |
| power cuts of every machine | 4,427,849 | 699,667 |
| old disks | 1,592,582 | 213,968 |
| empty disks | 2,671,651 | 335,349 |
| damaged disks | 1,713,686 | 232,262 |
| replaced machines that came back | 693,611 | 76,656 |
| losses of a majority of disks | 35,757 | 3,996 |
| shards that stopped after one | 35,479 | 7,191 |
