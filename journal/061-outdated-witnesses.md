# Outdated witnesses

2027-01-05

Adds to [A new run at every start](003-a-new-run-at-every-start.md).

A volume that moves between hosts, as a pod's does, leaves a witness on each. Back on an earlier host, the witness named another run, which
we took for an old copy of the disk. With two nodes of three back on their first hosts, every shard stopped and asked for an operator,
though all three disks were intact. This was settled by argument and tests; there was nothing to time.

| Option | Why not, or why |
|---|---|
| Ignore any witness of another run | An old copy from before the last restart would be no known loss, and a majority of those could confirm a lost put. |
| Compare positions only | A copy that went another way can have the longer log. |
| **List the earlier runs in `owner`, each with the position that the next start found** | Exact: the witness saw nothing that the disk lacks. An outdated witness vouches for nothing, so the node takes a new incarnation. |

## Bounding the list

- **The last 1,024 runs.** A node in a crash loop uses those up within an hour, and then forgets every other host.
- **One entry for each witness file, dropped once the file is written over.** The smallest. But a start cannot record that it has written
  over the witness without one more flush, and somebody may put back a copy of the runtime directory.
- **1,024 runs, dropping first those whose witness was about to be written over.** Chosen. A wrong mark costs nothing until the list is
  full. The file stays under 20 KB in the test that restarts 3,000 times. A forgotten run errs towards a known loss.

## What remains

A disk that was wiped or restored cannot list the runs of the disk that it replaced. Their witnesses on other hosts each report that loss again, once.
The same evidence would be there if the older of the two disks had come back, and no clock may be trusted to tell which is which.

An independent check later met the same limit from the other side. Two nodes of three were started on old copies, and then on their intact disks. The shards stayed down,
although the guide said that they would resume. The second start cannot know that the copy's run confirmed nothing, so the rule stays, and the guide now gives the two ways out.

## The witness's directory

The default was `/dev/shm/edkv`, which any user could make first, and the node followed a link planted there and wrote over its target. We could have refused to start.
We run without a witness and warn, as for a directory that is not in memory: that is safe, and a stranger cannot keep the node down. The checks are made on open
descriptors. Parent directories are not checked: whoever controls one can only take the witness away, or point at another directory that is the node's own.

Files are private through one `umask` at the top of `main`, and not a mode at each place that makes a file, so that the next such place cannot forget.

## Checks

The `node` simulator moves disks between hosts, and checks every start's verdict against its own record of what each witness saw. Three seeded bugs
(`no-witness-is-outdated`, `any-other-run-is-outdated`, `any-ancestor-is-outdated`) are caught by that check.
