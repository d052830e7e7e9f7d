# A login from before its user stayed `default`

2027-01-09

Found by independent testing of the commands.

## How it showed

On an open cluster, `AUTH billing` succeeded before the first `ACL SETUSER`, or on a node that had missed that command. The connection then obeyed none of billing's rules, and a crash erased its confirmed write.

## The cause

A node without users accepted any login as `default`, and forgot the name.

## The fix

The connection's grant keeps the name and the password's hash. Once a user of that name exists, the connection becomes that user, or is closed if the password is wrong. Until then a shard is told the claimed name, since its log may have the durable flag before the node has the user.
Closing every such connection at the first `ACL SETUSER` would be simpler, but would shut out the second user's clients until that user had been made too.

The reverse order was a lead of the same testing: `ACL DELUSER` can reach a shard before it reaches the node's connections. A reply now waits if either the shard or the node takes the user for durable.

## The tests

`a_login_from_before_its_user_is_checked_once_that_user_exists`. The race with `ACL DELUSER` was never reproduced, and has no test.

## The cost

None measured.
