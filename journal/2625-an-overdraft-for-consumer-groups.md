# An overdraft for consumer groups

2027-01-10

## The problem

Once a stream's backlog had filled a node, `XREADGROUP` and `XAUTOCLAIM` got `OOM`, since each pending entry takes memory. The only way out was `NOACK`, with which a worker's crash loses its jobs. Valkey serves both at its limit.

## The options

Only the last was built, and nothing was timed.

| Option | Why not |
|---|---|
| Exempt the commands, as Valkey does | `max_memory` bounds the whole process here. A pending entry can be larger than its entry, and each group has its own, so workers that never acknowledge could get the node killed. |
| Allow each group some pending entries | The total then grows with the number of streams and groups. |
| Allow the shard to grow a little above its size when it filled | The mark goes stale if the node gains room and fills again, and then refuses for good. |
| Count what the groups borrow | Chosen. |

## The choice

A shard's leader counts what reads and claims add while memory is tight. Whatever frees memory repays that, and a write that finds ample room resets it. Reads may owe a 64th of the shard, or 64 KiB.

The first version had one limit. But a worker that dies holding the whole overdraft would then keep its successor from claiming, so claims may owe a 32nd, or 512 KiB.

## The cost

Each write makes one more comparison and one store. The count is not replicated, so a new leader may lend as much again. A full disk still refuses these commands.

`the_memory_limit_lets_any_consumer_of_an_unread_group_drain_a_stream` asserted the `OOM` of a plain read. It now asserts that such a read carries no `SET` past the limit.
