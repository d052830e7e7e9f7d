# A recovery fenced a shard's former nodes

2027-01-05

## How it showed

A shard moved from a0, which was down, to a1. Later a1 and b0 were out of reach, c0 lost its disk, and a0 returned. `edkv recover`
fenced a0 and c0, and began a new history. a1 and b0 were still a quorum of the old one, and confirmed a put that was later erased.

## The cause

The command took a majority of the placement's holders for a majority of the shard's voters. That is so only while the placement is
current, and a recovered meta group goes on from whatever placement the running nodes have.

## The fix

If the meta group is being recovered, or ever has been, every silent node counts as a possible holder. So does any voter that a replica
names and the placement has never listed. The command refuses if those nodes could be a quorum, both before it asks the operator and
after the fences are stored. The operator starts them, or gives `--rule-out`.

## What no rule can do

Suppose that a1 was *added* while a0 was down. Then a0's disk and an empty c0 are, bit for bit, what they would be if a1 had never
existed and b0 had simply died, which is the ordinary case for a recovery. A command that refuses the one must refuse the other. So it
lists the nodes that it knows of, and asks the operator to stop any others.

## The tests

`a_recovery_is_refused_while_silent_nodes_could_be_the_quorum_of_a_shard_that_has_moved` and
`a_voter_that_the_placement_has_never_listed_counts_as_a_silent_node`, in `edkv-core`.

## The cost

With nodes down in two zones, such a recovery needs those nodes started or ruled out. That stays so for the life of a cluster whose meta
group has been recovered once. No format changed, and nothing was measured.
