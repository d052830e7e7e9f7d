# A closed consumer's connection was kept

2027-01-05

## How it showed

Twenty clients each sent `XREAD BLOCK 0` on an idle shard, with 80 kB of requests behind it, and closed their connections. The node kept all twenty.

## The cause

The node sees that a client has left only by reading to the end of its input. Behind a blocked `XREAD` it read at most 32 KiB.

## The fix

It goes on reading, as Redis does. The input is charged to the connection's account like any other, so `max_memory` bounds it.

## The test

`feed::a_blocked_read_ends_when_its_client_leaves_behind_a_long_pipeline`.

## The cost

A client that sends more than the connections' share of memory behind a blocked `XREAD` is now dropped with `OOM`. Before, TCP held it back.
