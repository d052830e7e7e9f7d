# Counting commands

2027-01-05

Teams that came from Redis found their dashboards blank. `INFO` had no counts, and there was no `SLOWLOG` or `CLIENT LIST`. Until now a put updated
no metric at all. The limit for the change was 2% of a put's cost.

## Where to count

| Option | For | Against |
|---|---|---|
| Shared atomic counters | The least code | Every client thread writes the same cache line for every put. Not built. |
| Counters in each connection, summed by the reader | Nothing is shared | Each `INFO` and each scrape visits every connection. Not built. |
| **Plain fields in the session, added to the thread's counts after each run** | A pipelined put adds one to a field. A reader visits a few threads. | A few uncontended locks for each run, which a client without a pipeline pays for each put. |

A *run* is one call of `Session::run`: the requests of one read from the socket. The counts are published before the replies leave, so a client that has
seen a reply also sees the count.

## Time, without reading the clock

Redis reads the clock around each command. edkv already timed each run, to balance its threads, and already ended a run after 2 ms by the coarse
clock, to be fair to other connections. So a slow command is always the last of its run, and the slow log takes that command with the run's time. The
error is the pipeline before the command: at most 2 ms and one tick. `usec` in `INFO commandstats` divides the run's time evenly among its commands. That is exact without a pipeline, and blurred in a mixed one.

A command is timed alone in two cases: it was blocked, or an operator has set the threshold below 10 ms.

Unlike Redis's, the slow log includes time spent blocked. The work of a command is bounded, so running time alone would leave the log nearly empty, and a full window or an
election is what makes a client wait.

## What it costs

```sh
cargo build --release -p edkv --no-default-features --features rustix/use-libc
INSTRUCTIONS=1 testing/bench/scripts/per-put target/release/edkv '-P 32 -n 64000' '-n 20000'
testing/bench/scripts/per-put target/release/edkv '-P 32 -n 2000000' '-n 200000'
```

The machine has no performance counters, so `perf` could count neither instructions nor cycles. These are callgrind's user-space instructions for each `SET`, from the socket to
the reply, on a node with no peers. Replication and the kernel are left out, so the percentages overstate the share of a whole put.

| Build | Pipelines of 32 | No pipeline |
|---|---|---|
| Before (`7603f0b0`) | 6,176, 6,197, 6,201, 6,236, 6,258 | 6,767, 6,777, 6,777, 6,781, 6,783 |
| First version (`392a54dd`) | 6,302, 6,315 (+1.5%; +2.0% against the two runs beside it) | 7,193, 7,196 (+6.2%) |
| The same, counting a row of equal commands with one addition each | 6,271, 6,298, 6,306 (+1.3%) | 7,103, 7,106, 7,108 (+4.9%) |

Without a pipeline a put also makes two system calls, and took about 11 µs of the client thread. The 330 more instructions should be about 1% of that. That is an estimate.
The CPU times could not confirm it, because the machine was shared and heavily loaded. Five turns of the first two builds gave:

| ns of the client thread for each put | Pipelines of 32 | No pipeline |
|---|---|---|
| Before | 1,431, 1,812, 1,349, 1,678, 1,437 | 11,945, 12,246, 11,157, 11,479, 9,895 |
| First version | 1,696, 1,746, 1,736, 1,497, 1,387 | 12,475, 11,965, 11,723, 8,495, 10,837 |

## What was wrong at first

- **Hits were counted at each lookup in the store.** `GEOSEARCH FROMMEMBER` looks its key up three times. A test that sends the same reads to a real Redis found that. A read now counts one lookup for each of its keys.
- **A long `CLIENT LIST` waits for the permit for heavy commands, but nothing inside `EXEC` can wait.** Such a list is refused there. The first test of that passed with the check removed, because the `EXEC` that ran twice supplied an error too.

## Passwords

Redis keeps a list of commands whose arguments it hides. Here the rule is the reverse: only commands on keys show their arguments, so a new command is hidden by default. An unknown
command is not logged, since its name may be a password typed in the wrong place.
