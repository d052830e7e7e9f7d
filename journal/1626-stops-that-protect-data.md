# Stops that protect data

2027-01-09

Three known issues stop a shard although a majority is sound. For each we looked for a way to serve, and found that it loses data, or only moves the stop. The replicas are a, b and c.

## A replica that was written off

Once c is written off, b and c are no majority. Suppose that they were.

| | Run 1 | Run 2 |
|---|---|---|
| 1 | c is written off, and b's disk is copied | c is written off |
| 2 | a is cut off. c returns, and b and c sync a put | b loses power |
| 3 | c goes down. b reboots on the copy, and reaches a | b reboots, and reaches a |

In step 3, a and b hold the same bytes and hear the same in both runs. With three nodes there is no other witness. If a and b serve, run 1 has lost a synced put to one old disk.
So either b and c wait in step 2, or a and b wait in run 2. `write_off_after` chooses which, and [the default has the shorter waits](431-writing-off-an-absent-replica.md#the-default).
`5e345bc4` made the other choice, which `write_off_after = "off"` still gives.

## A token at a clean stop

[431](431-writing-off-an-absent-replica.md#the-options) calls a token safe: b leaves one with a as it stops, and shows it after a reboot. A copy of the stopped disk has the token too.

| | Run 1 | Run 2 |
|---|---|---|
| 1 | c is down. b stops cleanly, and its disk is copied | c is down. b stops cleanly |
| 2 | a goes down. b starts with its marker, c returns, and they sync a put | a goes down |
| 3 | c goes down. a returns, and b reboots on the copy | a returns, and b reboots |

Again a and b cannot tell the runs apart. So a token is safe only if b counts for nothing in step 2, until a has heard that the token is spent. A record on b and c, although they are a majority, does not reach a.
A node cannot know at its stop whether its marker will survive. So every such token stops b and c in step 2, after a plain restart of a process with every disk intact. That includes a cluster that is stopped node by node, and started with a majority.
Both of those work today. The token would trade them for the clean reboot, and we did not build it. A token that the operator asks for before a reboot has no such cost, and is a feature.

## A leader that alone is slow

To replace such a leader is to give up its tail, which cannot leave any faster by another route. [725](725-evidence-before-a-loss.md#a-leader-that-alone-is-slow) built that, and suggested withholding the replies to large writes.
That protects only the large write. The puts behind it would have to wait too, and the epoch would still be cut, which fails the syncs of every client that read in it. Equal links that pass a burst would get those cuts with no fault at all.
So the shard waits, and loses nothing. Only [a write that is larger than the window](bugs/1623-a-write-larger-than-the-window-was-lost.md) is withheld. This is a choice, and not a proof.

## What failed: a longer link test

Below a crawl, a burst passes for a fast link. We let a test go on for 16 MiB, in messages of 1 MiB (`82cfd775`).
Five replicas at 1 MB a second, with bursts of 8 MB, cut 29 shards in 24 simulated floods before. With the longer test and [the reprieves](1620-an-election-waits-for-a-live-leader.md) they cut 25.
In most of the cuts that we traced, the end of the burst had silenced the leader's link for over four leases, and no test played a part. Any test is fooled by a larger burst, so we took the change out.

## A second reader

Both pairs of runs look the same to a and b. But each shows only that one of two stops must remain, and not that the present one must. So these stay known issues, as does the slow leader.
