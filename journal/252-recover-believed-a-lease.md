# `edkv recover` believed a leader that had just lost its quorum

2027-01-06

Found by a tester of the operator's tools, on real processes.

## How it showed

Two nodes of three were killed, and one came back empty. `edkv recover` ran within a lease of that. It said that every shard had a quorum, and exited with 0. Then every shard stopped.

## The cause

The command waited for a leader that had stopped serving to step down. But a leader serves for a lease after its last answer from a majority, and one that served counted as having a quorum.

## The fix

If a leader serves although no majority of its voters replies as verified, the command first waits up to two leases for that to change. A leader that still serves then does have a quorum, which the
command cannot reach.

## The test

`a_recovery_within_a_lease_of_the_loss_is_not_fooled_by_the_leader`.

## The cost

The command takes two leases longer if it cannot reach most of a healthy shard's nodes.
