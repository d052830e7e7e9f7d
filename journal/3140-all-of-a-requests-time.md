# All of a request's time

2027-01-10

Nobody could alert on put latency, since Prometheus had histograms only of syncs and flushes. The slow log left out the time before a request's first try, and did not say where the rest had gone. The limit for mending both was 2% of a put.

## The histogram

| Option | Why not, or why |
|---|---|
| Export the [samples](935-sampling-by-a-countdown.md) | Free, but a busy loop's sample stands for thousands of commands, so one stall is missed or counted a thousand times. A sample also ends before its reply is free. Not built. |
| Read the clock for each command | A pipeline's replies leave together, so that would be both dearer and wrong. Not built. |
| **One latency for each run** | Chosen. The run's end is already read, and its counts are already published under a lock. A run adds one bucket search for each distinct command. |

A reply that is withheld cannot count with its run. Such calls wait in groups until their wait has ended, or their client has left. A connection has at most 256 groups, and further calls take the time of their command's latest group.

An alert on puts must leave out durable writes, and must not leave out a plain put that stands behind one. So the label `kind` says what the request itself waited for.

## When did a request arrive?

A node sees a request only when its loop polls. The usual cause of a slow put is a loop that was busy with something else, so the time of the poll hides just what is wanted.

| Option | Why not, or why |
|---|---|
| The arrival that budgets use | It knows only of stalls over 150 ms. It is also early on purpose: it would date a request that came 190 ms after a pause from that pause's start. |
| The kernel's stamp, or `TCP_INFO` | Another system call, and only the time of the latest bytes. `TCP_INFO` counts in ticks, which are longer than the budget. Not built. |
| **The start of the last long pass or stall, for 1 ms after its end** | Chosen. It costs two comparisons. It is an upper bound, but never before the end of the connection's own last run. |

Three waits are still missed: a loop that has no core for under 150 ms between two passes, a replication task's turn on the same loop, and input that lies unread behind a held request of its own connection.

## What the log keeps

Counting the queue makes every request of an overloaded node slow. Logging each would add a parse, several allocations and a shared lock when the node can least afford them, and one slow script's victims would push that script out of the log. So requests that are slow only by their queue get a burst of 8 entries, and then 10 a second.

Syncs used to be left out, so `edkv slow` would have been silent about slow billing. Now the first 20 ms of a sync's wait are free.

`SLOWLOG GET` keeps Redis's six fields, since libraries parse them by position. The parts are in `ED.SLOW`. That command hides arguments instead of whole entries, because an operator's password may read no key.

## What it costs

This machine has no performance counters, so `perf stat` counts neither instructions nor cycles. These are nanoseconds of the loop for each `SET`, from `testing/bench/scripts/per-put`, in four turns on reserved cores of a busy machine. The builds had no link-time optimization.

| Build | Pipelines of 32 | No pipeline |
|---|---|---|
| Before (`4dd5b207`) | 2,364, 2,525, 2,606, 2,594 | 11,991, 13,414, 13,570, 13,066 |
| The same with this change | 2,444, 2,565, 2,581, 2,525 | 13,412, 12,958, 13,356, 13,230 |

The means differ by 0.3% and 1.8%, but runs of one build differ by 10%, so the times cannot settle it.

So callgrind counted the loop's instructions in user space, on a node with four shards and no peers, in three runs of each build. The kernel's part of a put is left out.

| Instructions for each `SET` | Before (`5fe37a7a`) | After (`83ea96ec`) |
|---|---|---|
| The whole loop, pipelines of 32 | 9,760, 9,953, 10,178 | 9,867, 9,521, 9,349 |
| The whole loop, no pipeline | 20,153, 20,189, 20,083 | 20,084, 20,330, 19,912 |
| No pipeline: the clients' task, less the command itself | 7,657, 7,665, 7,662 | 7,900, 7,923, 7,890 |

Only the last row is steady, since the others include work that follows the clock. **A put without a pipeline costs about 240 instructions more, which is 1.2% of the loop.** A pipeline shares most of those.
The programs had no symbols, so the task and the command were found in the call graph by their counts of calls. The later build also had the unrelated page `/zones`. What a sync or a durable write now pays for its timing was not measured.

A first try with 64 shards gave 55,000 instructions for a pipelined put. Callgrind is so slow that the shards' periodic work probably filled the loop.
