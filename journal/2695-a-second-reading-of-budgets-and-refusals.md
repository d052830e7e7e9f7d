# A second reading of budgets and refusals

2027-01-10

A second reader read the changes of [2500](2500-one-clock-for-each-request.md) and [2501](2501-one-decision-and-no-guessed-retry.md), and tried to break them.

## Found and fixed

| Find | How it showed | Fix |
|---|---|---|
| A pipeline's own work spent its budget. | On an idle node, 30 of 350 pipelined scripts of 10 ms got `ASK` under Jedis's name, though replies flowed all the time. Jedis's pipelines follow no `ASK`. 0.1.0 served all 350. | When a reply leaves, the rest of the pipeline counts from its last yield. go-redis times whole pipelines, so its clock stays. |
| The same time counted as a wait before a hang-up. | A client sent 100 such scripts and closed its sending side. Its connection was reset. 0.1.0 answered all 100. | The same. A client that has really gone answers the first reply with a reset. |
| go-redis repeats a whole pipeline if the first command gets `CLUSTERDOWN`. | Its source says so. With one stuck shard, a node replied `CLUSTERDOWN` and then served the other shard's write, so that write is applied at each try. | Its pipelines get `ERR CLUSTERDOWN`, and so do an unknown library's. A lone command and a transaction are still retried. |
| An `ASKING` ended a refusal that came after it was sent. | After a pause of 1.4 s, `ASKING`, a durable `SET`, `ASKING` and `GET` gave `ASK` for the write and nil for the read. Libraries retry a pipeline in that form. | An `ASKING` counts only if it came in a later input than the first `ASK`. |
| Stalls that followed each other within 200 ms were joined without end. | By reading. On a busy node an idle connection's next write was as old as its last, so it was sent back, and a pop failed. | Only the last two stalls count. |

Restarting the clock at each yield was the first idea. But a reply can be stuck behind a wait for durability, and the library's timeout then runs on. Clearing the clock would also hide a pause between two turns.

A client that closes before it has read its replies now loses its waiting commands whenever the node stalls for 200 ms. That is the rule as designed, but it had no step in the changelog. It has one now.

## Left open

**A blocking pop of redis-py loses a durable job in silence.** `BLPOP jobs 4` took a job after 3.6 s, and the followers stalled for 1.7 s. The library timed out at 5 s, popped again, and returned nil. The push was confirmed, and the list was empty. 0.1.0 does the same.
The budget starts anew when the job comes, and the library's timeout does not. Two fixes were weighed, and neither was built:

- `UNKNOWN` before 5 s loses the job too, and would do so after a brief stall for programs that have a longer timeout.
- Sending the pop back keeps the job. But every durable pop that has waited for 2 s would then be redirected, and lose its place among the waiting workers.

**An `ASKING` in a later input proves nothing either,** if a long retry arrives in pieces and its first piece is sent back. That takes a second fault during the retry. Only an `ASKING` that names its `ASK` would be exact.

**Two tests of forwarding each failed once** at a machine load near 100, with `ERR CLUSTERDOWN` for redis-rs and `MOVED` for node-redis. Both are the documented replies to a request that cannot be forwarded.
The code gives them if no leader takes the request within 5 s, if the line does not open, or if the node has lost its majority for a lease. The budget is no cause, since neither library has one. No record shows which it was.

## The tests

The table of decisions differs from its first recording only as 2501 says. The rewritten tests are as strict as before, or follow a rule that the changelog names.
`a_pipeline_with_a_stuck_shard_is_answered_before_its_library_times_out` now demands `ERR CLUSTERDOWN` for go-redis and an unknown library, where it took any refusal that is retried.

## Tried in vain

- valkey-py 6.2 and redis-py made pipelines over two shards and durable pops, through pauses of the leader and of both followers. Nothing was applied twice or out of order, and no job was lost.
- `--pipe` sent 600,000 increments through a pause. A value of 3 MB took 3 s to arrive under Jedis's name.
- The check of the promises kept all of CI's five scenarios, and nine more with pauses, partitions, splits and durable queues. So did torture's `greedy`, `pause` and `sigterm`.

Jedis and go-redis could not be installed, so only their names were used.
