# The phpredis recipe ran a command outside its transaction

2027-01-09

Found by a review of the known limits. [An earlier page](390-phpredis-lost-its-watch.md) left it open.

## How it showed

A leader stopped between two commands of a transaction. The second command ran by itself on the next leader, unchecked by any `WATCH`.

## The cause

When `RedisCluster` cannot write to a node, it offers the command to the other masters, with no `MULTI`.

## The fix

The recipe runs watches and transactions on a plain `Redis`, which knows one node, and throws if its connection breaks in the middle of either. The recipe follows `MOVED` itself, unless it has a watch.
That also replaces its check of the watch's connection by `CLIENT INFO`.

Queueing with `rawCommand` would lose phpredis's arguments and typed replies. A queued `PING` before each command would only narrow the gap.

Without the recipe the fault stays: the node gets the same bytes as from a plain call.

## The tests

`the_phpredis_recipe_keeps_a_command_in_its_transaction_although_its_connection_breaks`.

## The cost

A second connection to each node that runs a transaction. A transaction can no longer span nodes, which was never atomic. Any error of `EXEC` reads as a broken connection.
