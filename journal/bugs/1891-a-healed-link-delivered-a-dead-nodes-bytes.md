# A healed link of the lab delivered a dead node's bytes

2027-01-09

A run of the tests on a busy machine found it: `a_put_that_died_with_its_leader_is_reported_and_never_returns` once read the put that it meant to lose, before any loss had been reported.

The test isolates a leader, kills it, and heals the network. The lab's relay drops what a sender has written if that sender closes within a partition.
But a relay thread that was late took the healing from its mailbox before it had polled the close. It then delivered the put, and a follower rightly kept it.
The failed run's logs are gone, so this is the cause that fits, and one that repeats: the relay did so in six of six runs of 2,000 tries on three cores.

The relay now reads each partitioned connection to its end before it changes the conditions. That costs the product nothing.

Test: `a_partition_loses_the_bytes_of_a_sender_that_closed_just_before_the_healing`.
