# Messages took memory without bound

2027-01-09

Found by independent testing of limits.

## How it showed

While a peer was paused, publishers that connected for each message took a node of 256 MiB to 1,270 MiB. One message of 4 MiB to 500 patterns took a node of 512 MiB to 2 GiB.

## The cause

A peer's queue took a message first, and held only that connection's next one. Each matching pattern got its own encoded copy, which was charged to nobody.

## The fix

A peer's queue takes nothing once it has 1 MiB. A plain `PUBLISH` then waits unread in its connection's buffer. The message of a script or `MULTI` waits in its session, whose replies wait too, and which outlives its client. Both are charged to the connection.
All deliveries of a message share one copy.

## The tests

`publishers_that_connect_for_each_message_wait_for_a_paused_peer` and `a_message_is_not_copied_for_each_pattern_that_it_matches`.

## The cost

A new connection's first message can wait about 5 s for a frozen peer, as a lasting connection's did already. A message is encoded for each subscriber.
