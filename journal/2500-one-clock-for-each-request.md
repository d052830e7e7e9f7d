# One clock for each request

2027-01-10

## The problem

Independent testing of 0.1.0 found four losses with one cause. Each wait was within its own limit, and counted from its own start.

| Seen | Cause |
|---|---|
| One durable `LPOP` of redis-py took three jobs, and returned none. | The pop's 4 s began after a hold of 3 s. The library timed out at 5 s, and popped again. |
| Jedis applied a durable `INCR` twice. | `UNKNOWN` came at 2 s, which is Jedis's own timeout. |
| valkey-py applied a pipeline's writes twice. | Only the name `redis-py` got a hold that ends before 5 s. |
| A paused node woke, and forwarded a write 20 s after its client had closed. | The node looked for a hang-up only after it had held a command itself. Time in the socket did not count. |

## The rule

A request has one budget, from its arrival at the socket to four fifths of its library's default timeout. Holding, forwarding and waiting for durability all spend it.

- A request that is 200 ms old runs only if its client has not hung up.
- No write that may wait for durability starts in the second half of its budget, and no write at all after the library's timeout.
- Such a write is *sent back*, with `ASK` to the same node. A plain refusal was the first plan, but Jedis gives `CLUSTERDOWN` to its caller, and it follows `ASK`. The retry has a new budget, so the program sees nothing. A pop is the exception, below.

The timeouts were read in the libraries' sources: Jedis 2 s, with up to five attempts; go-redis 3 s, and 5 s at its head, with retries after a timeout; redis-py and valkey-py 5 s; rueidis 10 s; Lettuce 60 s.
Jedis, go-redis, rueidis, Lettuce and iovalkey were not run. Tests give their names on plain connections, with their timeouts.

## When did a request arrive?

| Option | Why not, or why |
|---|---|
| `TCP_INFO`'s time of the last data | It dates only a socket's latest bytes. A client that shares a connection among callers sends until it gives up, so a write of 20 s ago would look new. It also needs `unsafe`. |
| `SO_TIMESTAMP` | A read gets the stamp of its last buffer, and merged buffers keep the later stamp. It is on the wall clock, and costs every packet of the machine. |
| The loop's previous pass | This is a true bound only if the loop has polled its sockets since. After `SIGCONT`, `epoll_wait` can return with no event, and a timer then runs first. It also dates a request to an idle loop early. |
| **Stalls of the loop** | A loop with clients wakes every 100 ms, so a gap of 200 ms between passes is a stall. Each connection's first input within 200 ms after it counts from the stall's start. Any other counts from the pass that found it. |

The first three were rejected by reasoning, and not built. The chosen one errs only towards an earlier arrival, and only just after a stall. That costs a redirection, or a hold that is cut short.
It adds no system call and no reading of the clock to a put. A write tests one more flag, and an idle node wakes ten more times a second.

## Wrong guesses

- **"Send a late pop back too."** With flushes of 1.7 s, redis-py's pop was sent back at 3.0 s. Its retry ran at once, and got `UNKNOWN` at 7.0 s, so one job was still gone, though no longer in silence. A late pop now gets an error that no library retries, and the job stays. A script or transaction that pops is still sent back.
- **"No write starts after its budget."** A pipeline that has been held for its whole budget by one shard would then lose its writes to all healthy shards, although those are answered at once. Plain writes now go on until the timeout itself.
- **"Check the half while the write is held."** Jedis would get only 0.8 s of hold, and miss the `MOVED` of a slow failover. The check is made when the shard would take the write.
- **"The budget counts from the arrival, whatever happens."** redis-py sends a whole pipeline before it reads. The node then runs megabytes of requests at the pace of the client's reading, which is no wait of the node's. That time does not count.

One reproduction marks with a bare `ED.MARK` as ioredis, which is now refused. Its copy says `SHARD`, and its sync gets `TIMEOUT` at 2.0 s.

## What is left

- **A client that gives no name has no budget.** The first plan gave it the row of an unknown library. But `redis-cli`, phpredis and hand-written clients have no timeout, and 0.1.0 promised them holds of 5 s, and pops that outlast a stall. A budget of 1.6 s would turn those pops into `UNKNOWN`. So an old Jedis, which sends no name, can still apply a write twice.
- A library's timeout that has been shortened is not known to the node.
- A node can be paused between its look at the socket and the write.
- A library without a timeout, whose close is stuck behind a pipeline that fills the socket, looks present until the node has read that far.
