# Sending a request at the right microsecond

2027-01-04

## The problem

The budget for a put is 1 ms, and the benchmark times a request from when it was due. So every microsecond by which the
generator is late is charged to the server. At Kestrel's load a request is due every 3 microseconds, and at ten times
that the generators have about 3 microseconds of CPU for each, the client and the check included.

## How to wait

Three ways differ by a few lines in `load/pacer.rs`, and were run in turn against the floor for 3 s each, with as many
gets as puts. The two that lost were not committed. Times are microseconds.

| Puts a second | Way | Late, p50 / p99 | Put, p50 | Cores |
|---|---|---|---|---|
| 1,000 | tokio's `sleep_until` | 787 / 2,095 | 1,031 | 0.1 |
| | spinning on `yield_now` | 0 / 603 | 87 | 1.0 |
| | `timerfd` | 49 / 2,047 | 96 | 0.1 |
| 20,000 | tokio's `sleep_until` | 639 / 1,559 | 875 | 0.2 |
| | spinning | 3 / 93 | 56 | 1.0 |
| | `timerfd` | 64 / 599 | 214 | 0.9 |
| 150,000, on 4 threads | tokio's `sleep_until` | 631 / 20,095 | 999 | 1.4 |
| | spinning | 18 / 839 | 102 | 3.9 |
| | `timerfd` | 80 / 5,951 | 252 | 3.8 |

The machine was a virtual one, busy with other work, whose host stole up to 0.7 of a core during these runs. In an
earlier round it stole 0.8 to 7 cores, and no p99 of a put was under 7 ms. Only the medians are worth much.

Tokio's timer spends the whole budget before the request is sent, so it is out. Between the other two, we had guessed
that the timer would save most of the CPU. It does at a low rate. At 20,000 puts a second it saves a tenth, and at
Kestrel's load nothing, because a generator is busy anyway: a profile put half of its time in `send`, and a tenth in
setting the timer, which is dear in a virtual machine. There, spinning is simply more punctual.

We keep the timer all the same. A spinning generator takes a whole core at any rate, from the servers that share its
machine, and the timer's error can only make edkv look slower. It does flatter a *ratio* to the floor a little, since
it is added to both sides, so the report always shows the lateness. Spinning only through waits of under 50
microseconds cut the median lateness at 20,000 puts a second from 74 and 106 to 32 and 62, but at Kestrel's load nearly
every wait is that short, and it is spinning by another name.

## Falling behind

The first generator started everything that was due, and then looked at its sockets. Asked for 100,000 puts and as many
gets a second, one thread collapsed: median latency 50 ms, and thousands of misses. A profile showed little but
allocation and task bookkeeping. Our reading is that a late turn made a large batch, a large batch fell out of the cache,
and that made the next turn later still. The loop was also the runtime's main future, which is polled ahead of the tasks
that it has already started.

Now the loop is a task like the others, and starts a bounded number of requests in a turn. The same run then had a median
of 0.29 ms and no miss. With the timeout's timer also moved out of each request's task, ten threads sent 1,500,000 puts,
as many gets and 30,000 syncs a second to the floor on 9.5 cores, with a median of 0.35 ms and no miss. The p99 of that
run was 62 ms, nearly all of it lateness: ten threads have little to spare for catching up after a stall.

Plain connections collapsed for another reason. A request that timed out on the wire cost its connection, and under
overload nearly every request reached the wire just before its deadline. Now the wait for a connection and the wait for
the answer have a limit each, and an answer that comes too late is counted as a miss without being cut off.

## What is not settled

In the quietest seconds, the floor's p99 at Kestrel's load was 0.3 to 0.4 ms; in most it was 2 to 4 ms or worse. We guessed
that servers were being woken on the generators' cores, and added `--pin`. Nine pairs of runs on the busy machine
showed no difference that stood out from the noise, so it is off by default until someone tries it on an idle one.
[Later runs](050-the-core-that-the-disk-interrupts.md#why-pinning-collapsed) did.
