# One worker beside two loops for clients

2027-01-10

The method and the machine are those of [3880](3880-lanes.md).

## The problem

[2861](2861-one-role-for-each-core.md) keeps clients off a full worker's loop, but nothing kept a worker off the clients' loops. At the million on three cores, a second worker took 18% of one of them, and a fifth of its slow requests' time.

A worker's time is measured by the clock, so it includes waits for the core. The first worker needs about half of its loop. But eight times a second, a checkpoint takes a third of that core for 27 ms, which probably is what makes the worker look full.

## The options

| Without lanes, in two runs | Bytes that waited over 1.2 ms in the node | Over 2.4 ms |
|---|---|---|
| As before | 26%; 47% | 10%; 27% |
| One worker | 14 to 17%; 31% | 3%; 13% |

With lanes at 750,000 puts, a second worker was rare even without the rule. Sync p99 was no better with one worker, and in some seconds worse.

A flood of puts does fill the one worker, which then takes 0.66 to 0.76 of its loop. In a race of two clusters, never having a second cost about a tenth: 1.56, 2.17 and 1.90 million puts a second, against 2.32, 2.24 and 2.20.
Within one cluster the two designs carried the same.

**So on three loops or more, a worker takes one of the clients' first two only once replication has needed 0.65 of a loop for about 400 ms.**

## What lost

| Idea | Result |
|---|---|
| Checkpoints rest six times as long as each step | 3 to 4% of bytes waited over 1.2 ms, against 2%. A checkpoint took 78 ms in place of 27 |
| Checkpoints at idle priority | They got 0.03 of a core where they need 0.08. That turn's figures were spoiled by the one before it |
| Applying 96 entries in a step | 7.95 cores against 7.84 |
| The log's thread does not preempt when it wakes | It waited for its core three times as long. 7.46 cores against 7.84, and no better a tail. Worth another look |
| Turns of 250 µs | 1% of bytes waited over 1.2 ms, against 3 to 4%, and in another run 4% against 5%. It would lengthen a quiet client's wait, and the clients' figures did not settle it |
| A loop applies nothing for 2 ms while its clients wait | 4% against 5%, but a flood carried a quarter less. [A version](attempts/3881-apply-only-while-no-client-waits.patch) that gives way only until entries are half overdue got no calm run |
