# Where two histories meet

2027-01-09

An abandoned history could still win: by a clock, by a count of nodes, or because a reboot had erased the only sign of its successor. Nothing here was measured, since nothing is on the path of a put.

## Two refoundings

[We had kept the clocks](907-four-faults-that-stay.md), since to stop both clusters costs an outage. But the other choice is a wrong answer, so both now stop.
A refounding that knew of its rival must not stop again, or no mistaken recovery could be undone. So that knowledge needs a place.

| Place | Verdict |
|---|---|
| A new field of the placement | It needs a new cluster version, so today's clusters would keep the bug. |
| A file on each node | A node that joins later lacks the file, and would stop the cluster. |
| Dates that only count | A higher count does not show that one refounding knew of another. |
| **One more entry among the foundings, with the rival's date** | Chosen. The entry repeats its successor's parent and version, so earlier builds draw the same conclusions with it. |

A date now names a refounding. Two with the same date would not stop each other, so a date that the clocks do not set gets a random step.

## What a machine remembers

[An earlier page](bugs/168-quorums-that-return.md) rejected naming the cluster in the member file, since a reboot removed the file. That was a reason to move the file.
A file that `edkv init` writes would be only on the operator's machine, and existing clusters would lack it. A fixed path such as `/var/tmp` would collect the files of every trial cluster. So each node keeps its own, beside its cluster file.

## What no node can tell

In each pair, every running node has the same files and gets the same messages in both runs.

| Fault | One run | The other run | What a refusal in both would break |
|---|---|---|---|
| Given-up machines serve | `b0` and `c0` are cut off, with their clients. The operator recovers from `a0`, with new machines under their ids. They may restart meanwhile. | `a0` has died, and nobody has recovered. They restart at the same moments. | A majority serves while a minority is dead. To wait only after a restart would still stop every shard that is restarted during one zone's outage. |
| An earlier cluster serves | Its own machines are started again, at addresses that a later cluster had meanwhile. | The only cluster restarts after a power cut. | A cluster restarts by itself. |
| An init over unmounted volumes | Every machine or pod is new, and the volumes are not mounted. | The first init. | No cluster could be made. |
| A recovery through a stale lone replica | An old disk is on a new machine, whose cluster file names no newer node, and no newer node calls. | No node was ever added. | No cluster with one replica could be recovered. |
| An empty node believes removed nodes | Most of the nodes that are named to it have been removed, and answer with their keys and their last placement. | Those nodes are members. | A node with an empty disk catches up by itself. A token for each join would need an operator for each lost disk. |
| A stream repeats an id | The lost history gave ids up to some time that the clocks have not reached. | The history gave no id after its backup. | No wait is long enough for every such time, so a restored stream could never take an entry. |
| A backup of `8d601802` lacks its users | The manifest is lost, and the files hold only what `5e345bc4` could. | `5e345bc4` made the backup. | Earlier backups restore. |

An id in every client would end the first two for clients that were given the new id. But stock Redis libraries name none, so to require one would refuse every such program. A client that is cut off with the given-up machines would still name the old id.

### A second reader's verdict

The first four proofs stand, and so does the stream's. Two do not, so those faults are known issues:

- **An empty node believes removed nodes.** An operator's word for each empty disk would cost work, but would break no promise.
- **A backup lacks its users.** To ask for `--allow-missing-users` with every backup that has no manifest would only cost a flag. We left that, since backups of `5e345bc4` must restore with their old command.
