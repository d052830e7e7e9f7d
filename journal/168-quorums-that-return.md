# Machines that return as a quorum of their own

2027-01-05

## How it shows

Three cases remain in which nodes serve keys that the operator has left behind:

1. A majority of a shard's machines were given up in a recovery, and they return with their disks and freshness markers.
2. A recovery went on from a placement that never listed some node, and that node returns with one more of the old voters.
3. The disks of an earlier cluster are started at the present cluster's addresses, and enough of them to be a quorum.

## Why no rule of the nodes can help

In each case the returning nodes have taken no step since they stopped. Their disks, markers and messages are exactly those of a
majority that crashed and restarted, which must serve again without waiting for anyone else. Only a message from outside tells the two apart,
and the nodes that could send it may be down or cut off.

A copy of one disk, started elsewhere while its node is down, is likewise the same as that disk moved to a new machine, which is the way
to rescue it. It is unverified, and so catches up before it counts. It loses no data, but it does become the member.

## What was considered

None of these was built, because each fails by the argument above.

- **Yield to any peer with a later history.** That shortens the first two cases when the network is whole, but the old quorum can confirm a put before it hears.
- **Name the cluster in the member file, and refuse another's disk.** A reboot removes the file. It would also refuse the *right* disks after an init by mistake.
- **Have a client keep the cluster id that it first saw.** Clients follow a restore without a restart, and a restore is another cluster at the same addresses. A
  client that starts later has nothing to compare.

What would work is a fact from outside: the cluster's id and each shard's history, given to every client by the operator. That is a new
feature. Until then the operator must keep such machines off, as `edkv recover` and the troubleshooting guide say.

## The tests

`machines_that_were_given_up_in_a_recovery_do_not_serve_the_old_history_when_they_return`,
`a_node_that_a_recovery_has_never_heard_of_keeps_no_old_history_alive` and
`a_client_reads_nothing_from_an_earlier_cluster_that_returns_at_the_same_address` are expected to fail.
