# Syncs beyond capacity

2027-01-10

## The problem

[3450](3450-the-remaining-targets-measured.md) found that syncs time out at about 5% over capacity. Its generators were a second late, and they also send the syncs, so it could not tell the nodes from the benchmark.

## The runs

Smaller nodes leave the generators room. Each row is one run of 12 or 15 s on 16 Intel cores, with a million keys and as many gets as puts.

| Cores a node | Puts offered | Answered within 2 s | Sync p99, ms | Syncs missed | Sent late, p99 |
|---|---|---|---|---|---|
| 1 | 450,000 | 395,000 | 22 | 0 of 75,000 | 0.9 |
| 2 | 800,000 | 794,000 | 31 | 98 of 96,000 | 1.2 |

**An overloaded node still serves billing in time,** since billing has its own connections and light ones go first.
In the second run, generators reached their limit of 100,000 requests in flight. They then counted everything as missed without sending it, syncs too. Syncs now have twice that limit.
With that, 900,000 puts on two cores a node missed no sync. But its generators were 987 ms late at p99, and so sync p99 was 1,008.

## What is left

- A generator with a large backlog is slower, and can fall seconds behind. Its syncs are then late too.
- The excess waits in the clients, up to their `timeout`. Nothing was built to end that backlog within 2 s of an overload's end, and its length was not measured.
- No run was at full size, or lasted a minute. So the known issue stays.
