# A follower did not say that it lacked memory

2027-01-08

## The problem

`a_follower_of_two_leaders_that_filled_up_while_it_was_down` waited in vain for a node "to hold what fits, and to say so". It failed in 2 of 208 runs, both while a build shared their cores.

A replica asked for more memory only while it had put off an offer of a snapshot, and it forgets an offer after ten leases. But a leader offers nothing to a follower that it has [left behind](../462-sharing-a-node.md).
Such a replica said "this replica is catching up" for ever, and did not catch up.

## The fix

A follower that is behind now compares its leader's reported size with its own free memory, as the leader does, and says that it lacks the memory to catch up. Only the status has changed.
`a_follower_that_is_left_behind_says_that_it_lacks_memory` tests that.

## What is not proved

We found this by reading, and never saw the status of a stuck cluster: no run failed once we were watching. It fits the failure, since the test could see the advice only while an offer was still open.
With the fix, 38 runs of 38 passed, which is too few to tell. If the test fails again, look at its other condition, that the node holds over 110 MiB.
