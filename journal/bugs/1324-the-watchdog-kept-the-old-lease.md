# The watchdog kept the old lease

2027-01-09

Found by independent testing of nodes.

## How it showed

After the lease was raised to 4 s, a pause of 2 s reset the node's clients.

## The cause

The node wrote a new notice only when a leader changed. The notice also holds the lease and the peers' addresses.

## The fix

The node also writes the notice after each change of the placement.

## The tests

`a_freeze_is_judged_by_the_lease_that_was_set_last`.

## The cost

None.
