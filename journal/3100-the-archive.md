# The archive

2027-01-10

## The problem

A bad deploy's deletes could be undone only as far as the last backup. We wanted any time of the last days, as one moment across shards, with no cost to puts when the bucket is slow.
[`edkv-archive`](../crates/edkv-archive/src/lib.rs) lists the rules. Only the chosen option of each choice below was built.

## Writing

**A keeper reads a backup's stream, and not the relay's.** [The plan](2820-a-second-region.md#where-the-next-slices-go) was for each leader to store relayed entries, kept by Raft's one reader. That survives a failover with no new snapshot.
But it ties the archive to the standby's retention, puts the copying under the leader's lock, and makes every handover a change of writer. A `Trail` lives on any replica, ends by itself at a gap or a split, and is already bounded.
So a follower keeps each shard, and stays its keeper through elections. The price is that **a keeper's restart uploads its shards again,** and there is no moment meanwhile. A follower with a trail also cannot defer applying.

**The meta group's leader chooses the keepers, and remembers nothing.** Each round asks every holder for its standing, and picks whoever has come furthest. A node whose uploads fail gives no reply. It then loses its shards
if another node can store them, and keeps its streams if the bucket is down for all.

**Snapshots and writes share one run of objects.** An object for each snapshot would be 2,048 small uploads, and a second queue. With one run, a chain is a range of numbers, so a moment's size does not grow with its age.

**Pruning compares names.** We went through three ways:

| Way | Fault |
|---|---|
| Mark what the remaining moments use, and sweep | A week has 60,000 moments, which each new leader must read. A keeper that was cut off may still offer a swept chain. |
| Each moment names its predecessor, and keepers that it lacks begin again | Two leaders can fork the line of moments, which only a conditional put prevents. |
| **A volume's name has the last time at which a moment may use it** | Unchanged keys are uploaded again in each volume. |

The last needs no lock, and costs a copy of an idle cluster every six hours. Keepers name volumes by the time in the leader's requests, so that one slow clock stops no moment.

**Snapshots go as fast as the bucket takes them.** They were first paced by `move_rate`. The simulator's seeds 2 and 3 draw 1 KiB a second for that, so no volume was renewed in its life, and a healthy cluster made no moment.
We wrongly blamed the keepers' clocks at first. A rate for moves must not stop the archive, so the pacing went, and four waiting objects are the only brake. A bucket that is too slow for a copy in half of a volume's life still stops moments, and `edkv status` says so.

**A round looks for the ends of each volume that it uses.** Otherwise a directory that the nodes do not share, or an emptied bucket, would give moments that nobody can restore.

**Each cluster has a folder of its own.** A restored cluster that is pointed at the same place then prunes nothing of the original, and no refusal has to win a race.

**Credentials come from the environment,** and the library's fallback to a metadata service is off unless it is named. Amazon's reply to a wrong signature can quote the request, so of a reply only the status and the code are kept.

## Restoring

**The command reads the archive, and the nodes do not.** A relay for archives would need the source's shards, could not step across a split or a recovery, and would find a damaged object after it had changed some shards.
The command instead checks the whole moment, patches it as a backup does, and divides it by the new cluster's slots. Each shard stages its keys and swaps them in, by the entries of a standby.
So any shape works, and `--until` goes back as well as forth. The price is that each step loads all keys again, and that one machine's disk and network bound the speed.

**The placement names the moment.** Shards swap one by one, so a shard counts as whole only if its position is that moment. `edkv promote` therefore refuses a mixture, even by force.
A copy's time otherwise never goes back. An archive's position has epoch 0, which lets it.

**A recovered shard no longer says which moment it has.** It may even have been promoted under a placement that a refounding lost. So `--until` refuses to delete its keys, and `promote` needs `--force`.

## What was measured

A test build, with its checks on, on 16 cores of a machine whose load average was about 150. Three nodes, 64 shards, two million keys (346 MiB), and MinIO on the same disk. No release build was measured.

| Trial | Result |
|---|---|
| 200,000 puts a second, a moment every 10 s | The age reached 9.7 s. The first moment came 3 s after the setting. |
| The same, one run each: put p99 in ms | 2.3 with no archive, 3.5 with it, and 3.3 with MinIO frozen. No put was missed. |
| 200,000 keys, a moment every 2 s, three runs in turn: put p99 | 3.8, 3.7 and 3.2 without. **73**, 3.6 and 4.5 with. We did not find the cause of the 73. |
| The same: sync p99 | 42, 19 and 18 without. 90, 22 and 22 with. |
| 2,048 shards, 20,000 puts a second, likewise: put p99 | 2.9, 2.3 and 2.8 without. 3.1, 2.8 and 2.7 with. |
| The same: sync p99 | 16, 17 and 16 without. 28, 22 and 22 with. Each moment holds syncs, so the default interval should cost less. |
| A restore to three nodes, which each get every key | 4.7 s from fresh snapshots, and 6.6 s with a few seconds of writes: 77 and 55 MB a second a node. The command was not optimized. |

The simulator's `archive` restores each moment, and the oldest that pruning leaves. Its mutants break the rules for slots, points and pruning. The use of an expired volume fell at seed 16 while snapshots were paced, and in none of 60 seeds since, so it is no mutant. Nor is an offer of unstored objects: a sweep of 100 s missed it, since the round also looks for the objects.

## Left out

- A step that applies only the writes between two moments.
- A new keeper that goes on from a dead one's chain.
- Amazon's S3 itself, and credentials other than fixed keys, were not tried. MinIO was, with and without TLS.
- A node that is killed amid a write to a directory leaves a file with `#` in its name, which pruning did not see until [the second reading](3230-a-second-reading-of-the-archive.md).
