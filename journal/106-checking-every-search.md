# Checking every search

2027-01-05

`edkv bench --dispatch` must check each answer to "the nearest ten", while 40,000 moves a second are in flight from several threads. The right answer depends on which
of those moves the server had applied, and on which drivers had expired.

## Options

1. **Check each answer on arrival,** as for gets. Every generator would update one shared spatial index under a lock, and the check would delay the requests behind it. Not built.
2. **Check a sample against a scan,** as the store's own benchmark does. That needs one thread and no move in flight, and misses a rare wrong answer.
3. **Record the times of every move and search, and check afterwards.** The run pays for one push to a vector. The record grows with the length of the run.

We took the third. The checker replays the moves in the order of their acknowledgements, and has its own geometry, so it shares no code with the store.

## Can it fail?

| Server | Result |
|---|---|
| edkv, with the search's lower bound 10% too high | 100 wrong answers in 6 s, such as "left out driver 76815, who was nearer" |
| edkv, with members that expire 500 ms late | 1,548 wrong answers in 6 s, such as "returned driver 4, who had expired" |
| edkv, Redis 7.0 and Valkey 9.1, unchanged | None |

The checker allows an expiry to be 5 ms early or 200 ms late. With 40,000 moves a second spread evenly, hardly any driver would ever expire, so one in fifty is off duty.

After a failover, the checker cannot know which moves were lost, and accepts any older place. `dispatch_failovers.rs` covers that case: it changes a sorted set and a hash in each `MULTI`,
and compares them through partitions, kills and a wiped disk. It failed when the undo of a move was made to remove the member.

The figures are on [the page of earlier figures](113-earlier-figures.md#dispatch).
