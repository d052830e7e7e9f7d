# One identity for a cluster

2027-01-05

> **Superseded in part:** a node no longer believes a caller that is not a member, however few members answer. See [the security page](../docs/operations/security.md#what-a-stolen-key-can-do).

A node with an empty disk inferred whether it was founding a cluster or rejoining one, and a cluster's identity was a digest of its file. Ordinary
slips, tried on real nodes at `0699a59`, showed the cost:

| Slip | Result |
|---|---|
| One machine returns with a disk from an earlier cluster of the same file | All three replicas gave up the live data for it |
| All replicas of one shard are wiped, and started as the runbook said | The shard came back empty, and a sync on it succeeded |
| A restore fails during a partition | It took effect at the heal |
| A node of a dead cluster is switched on beside its successor | The successor's nodes exited as "removed" |
| One start with the volumes not mounted | The blank start moved the witness on, so the intact disks counted as lost |

Each earlier fix had narrowed the guess: a founded entry, then a roll call, then a digest of the layout. No evidence can settle it, since a wiped cluster
and a new one are the same bytes. So an operator now says which it is, once, with `edkv init`, as with CockroachDB's command of that name.

## What was chosen

**Replicas are created before the cluster exists, as committed snapshots.** The alternative was for init to grant a one-time right to found. That keeps
every special case in the protocol, and a restore would need a second mechanism. With a first snapshot at index 1, a replica that has stored nothing has
no members and cannot campaign. `Payload::Founded`, `may_found`, `is_founding`, `join_founding` and the failed-founding branch are gone, and a restore
is an init whose snapshots have keys. The price: an empty replica is always filled by a snapshot, even if its leader still has the whole log.

**The first node is the arbiter.** The plan was to claim all nodes one by one, in order. Claiming the first alone, and then the rest at once, gives the same
single winner between runs of one file, in two rounds and not a thousand. Two runs of *different* files that share nodes but not the first can now both fail, and need `--cancel`.
Claiming one by one was not built or measured.

**A claim names the stage that it expects.** Adopting an unfinished claim, as first designed, had a hole. A run stalls, another finishes, the cluster serves, a node is
wiped, and the first run wakes and creates that node again under the same id. With `replicas = 1` the shard would come back empty, with its old history.
So an empty node draws a token at each start, which a claim must quote. And the first node never takes an id that was adopted from others: if it is empty, the run draws a new one.

**The first seal is the commit point.** A created node seals itself on the word of any member with its id. So a command that dies after the first seal needs no rerun,
and one that dies before it has made nothing.

**A node that is not sealed reads its stage from the disk at each step.** If it remembered "empty", a volume mounted under it would be written over by the next init.

**The majority that an empty node needs leaves out nodes that were only added.** Counting every member, as first designed, is a deadlock: add six nodes
to three, and each needs five of eight, when only three have the id.

**Two files hold the placement.** One damaged `charter` used to be rebuilt from the cluster file, which no longer has the id. `identity` is written
at the seal and never again, so a lone node outlives the loss of either.

## Callers that are not members

A certificate for an id that was never added used to be welcomed, on the ground that it might be newer than the listener's placement. One forged frame then emptied a replica.

| Option | Why not |
|---|---|
| Refuse every unknown caller | A node whose known members were all replaced while it was away could never return |
| Take a later placement from any caller that has the id | The caller writes itself into that placement. The id is in every receipt, so it is no secret |
| Sign placements | Needs a key that every possible leader of the registry holds, and a way to change it |

The listener now asks the members that it knows, and believes the caller only if it and those that answer are no majority. That leaves a window on a node that is cut off, which
[the security page](../docs/operations/security.md#what-a-stolen-key-can-do) states. That page used to say that a stolen key was "one vote". It is the whole cluster.

## `/ready`

`/ready` used to speak only of the node's own replicas, so a node said "ready" beside a shard that was gone. It now also needs every shard to be known to serve, by the
gossip that `CLUSTER INFO` uses. That makes it a poor probe for a load balancer, which would drop every node for one shard. The runbook says to use `/health` there.

## Measured

One run, on one 32-core machine with a load of about 60 from other work: 999 nodes on loopback, 1,024 shards of 3, the dev build, data in tmpfs, a lease of 10 s.

| Step | Time |
|---|---|
| From the command's start to the last seal | 2.0 s |
| To its exit, with every shard serving | 14.3 s, of which 10 s is the lease that a replica waits out at any start |
| A second `edkv init`, which finds that the cluster exists | 0.15 s |

While they waited for the init, the 999 nodes used 1.2 cores in all. Just after that run, `edkv status` found 13 shards in a handover, because only 607 had been elected at home. So init now also waits,
for up to 5 s, until the leaders are at home. Real disks, TLS, and the speed of a large restore were not measured.

## What it costs

- A wiped node of three rejoins only while both of the others are up. Its shards needed every member in that state anyway.
- The node's code grew: the stages, the waiting server and the command are more lines than the roll call and the protocol's cases were.
- `tests/bootstrap` interrupts an init at every step. Of nine bugs seeded to try those tests, two were missed at first: a claim that went on without the first node's second answer,
  and a creation from part of a backup after a node's restart. Each now has a test.
