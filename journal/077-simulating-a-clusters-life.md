# Simulating a cluster's life

2027-01-05

## The problem

Every bug of an operator's that cost synced data needed two things at once: a restore and a partition, a rebuilt cluster and an old node, a recovery and a move. The simulator had
a target for recoveries, with one shard and no placement, and one for placements, with no recovery. Neither ran a command's own steps, and most of the recovery's
[bugs](006-bugs-found.md#recovery-during-a-move-two-histories-could-serve-at-once) were found by reading.

## What we built

The `cluster` target now begins with empty disks, and runs the real `edkv init` and `edkv recover` among its faults. [The manual](../docs/internals/simulator.md#a-clusters-life) lists them.

**The commands.** `init` is a state machine that returns its next step. `recover` has loops within loops, so we wrote it as an `async fn` over a trait, which the simulator polls once in each
tick, with no runtime. Dropping the future is a crash at that step. Its requests stay in the network, and may arrive after the next command has begun. We did not build `recover` both ways.

**What "told" means.** To excuse every loss after any recovery would check nothing. The audit keeps the plan that the operator was shown, which names a replica and the end of its log. The new
history must have every synced key up to that entry, through any chain of recoveries. Separately, the plan must not have passed over a longer log of that history on a node that answered.

**Who may need an operator.** The operator may help a cluster to rest only after two disks were lost at once, or a recovery was left pending. Otherwise a fence that a failed
command left behind, or a witness misjudged, would be mended by the next recovery and never seen.

## A seeded bug for each rule

Each is a patch in `shortcuts/`. The seed is the first that broke the rule named, on the day; any change to the code shifts it.

| Rule of the lifecycle | Shortcut | Caught as | Seed |
|---|---|---|---|
| Only `init` makes a cluster, and it seals last | `seal-before-all-are-created` | `progress` | 17 |
| An empty node needs a majority's word | `join-on-one-word` | `identity` | 0 |
| Nodes of two ids exchange nothing | `admit-any-cluster` | `identity` | 60 |
| Settings live in the placement | `keep-settings-local` | `placement` | 0 |
| A shard with no copy waits for a choice | `recover-no-copy-as-empty` | `consent` | 11 |
| A majority is fenced first | `fence-a-minority` | `quorum` | 308 |
| A recovered placement outranks the old | `count-on-after-a-recovery` | `placement` | 203 |
| A failed command takes no effect | `fail-without-saying-pending` | `failure` | 12 |
| Nor does a cancelled one | `join-without-a-fence` | `failure` | 113 |
| Nothing says healthy of what is not | `ready-while-recovering` | `status` | 5 |

The rules on a changing lease and on outdated witnesses are seeded in the `raft` and `node` targets, whose clocks and disks are harsher: `rely-on-the-lease-asked-for`,
`wait-out-the-configured-lease`, and the three whose names end in `is-outdated`.

One more was tried and dropped. With a replica that gives way to *any* later generation, 2,000 seeds showed no history serving after its successor: the patch wedged
recoveries first, in 50 seeds of 800. That rule is held by two tests of a single shard, which both fail with the patch.

## What it found

Two bugs in the new recovery, both of progress and not of safety, and `salvage` found two more. All are in [bugs found](006-bugs-found.md#recovery-a-replica-lifted-its-own-fence-too-early).

A sweep of 10,000 seeds then failed in four, and each was the simulator's own fault. It dropped a volume that it should have mounted again. It let a wiped disk's witness
show the same loss a second time without counting that. Its gossip did not pass over dead neighbours, as a node's does. And it held a longer log against a plan, though that log had never
had its voters, and so had no put in it. Mending these shifts every seed, so the four cannot be replayed against the mended simulator.

The next sweep, of 12,000, failed in three. Two were the product's: an empty node joined on too few members' word during a move, and an old disk brought back a cancelled fence. In the third,
an init had created two nodes twice, on their volumes and on the directories that stood in for those, which the rule on witnesses calls two losses and the simulator had not counted. All three
seeds pass now. No sweep of that length has been run since.

Porting `salvage` to the fence made it blunter at first: `fate-from-any-replica`, once caught at seed 304, survived 2,000 seeds, because few replicas were left unfenced for long. Its
operator now often cuts those off, and it is caught at seed 17.

## What it does not try

Changes of address, cluster files that disagree, flipped bits, full disks and wrong clocks. The file that a superseded replica writes. The words and the exit codes of
`edkv status`, of which it runs only the outlook and a replica's readiness. An earlier cluster's own promises, once the operator has given it up.
