# A core for a heavy log, and no limit for a queue that drains

2027-01-10

## The problem

At a million puts and as many gets on six cores a node, with files in memory, [2980](2980-the-failure-work-measured.md) found 36,000 to 535,000 missed requests, where 0.1.0 had up to 21,000. Both left five cores idle.

## The trace

The machine is an idle AMD EPYC of 32 cores. The load is `edkv bench --start --node-cores 6 --keys 4000000 --puts 1000000 --syncs 10000 --generators 10 --data /dev/shm --warm-up 2s`, for 5 or 7 s.
Each thread's time on a core, and its time waiting for one, came from `/proc/PID/task/TID/schedstat`. Figures are percent of a core on one node, as *running / waiting*. No answer was wrong in any run.

| | Four clients' loops | Two workers' loops | Log | Checkpoints | Put p99, ms |
|---|---|---|---|---|---|
| 0.1.0 | 56 / 7 each | 52 / 10, 51 / 9 | **56 / 17** | 24 / 15 | 1,155 |
| Before | 49 / 2 each | 40 / **27**, 61 / **21** | **58 / 23** | 21 / 21 | Timeouts |
| Before, after a warm-up of 12 s | 84 / 0 | 46 / 13, 95 / 0 | 18 / 13 | 7 / 10 | 2.2 |
| 0.1.0, after the same | 78 / 4 | 69 / 6, 79 / 5 | 19 / 14 | 8 / 12 | 2.7 |
| Before, on the disk, after 2 s | 85 / 0 | 70 / 10, 77 / 22 | 24 / 29 | 7 / 17 | 2.3 |

**The wall was the log's thread, for as long as the log grows.** Until it has twice the checkpoints' size, which takes about ten seconds, each page of a file in memory is new. The log then costs three times what it does once segments are recycled.
The machine is virtual and gives free pages back to its host, so the likely cost is the host's fault on each. Every run in 2980 ended within that time.

**The reserved seats made it worse.** Four loops that were half idle had reserved four cores. The log, the checkpoints and both workers needed 1.85 of the other two.

**Flow control then kept it so.** A stall left a queue that was over 8 ms for 100 ms, which set a limit. That moved the queue to the clients, who then looked like a flood. Under a limit the log was busy for only four fifths of the time, which was about the offered rate, so the backlog never ended.

The suspects that were cleared: increments (checkpoints cost the same in both builds), bundles (no further connection was opened), and too few workers (two were in use, each a third busy).

## The options

One build had a switch for each. Times are in ms, and each figure is one run.

| Change | Missed | Writers held | Put p99 | Sync p99 |
|---|---|---|---|---|
| None | 767,580; 302,484; 54,506; 319,147 | 21,000 to 32,000 | 1,581, or timeouts | 465, or timeouts |
| No reserved seats | 0 | 17,098 | 782 | 222 |
| No pacing to followers | 0 | 11,698 | 1,188 | 253 |
| No limit on live entries | 855,473 | 4,447, and 39,486 at full windows | Timeouts | Timeouts |
| Seats are reserved only while the other cores are under 70% busy | 0 | 11,049 | 856 | 203 |
| That, and clients keep off the cores that are needed | 0 | 1,598 | 112 | 137 |
| The same, with no limit | 0 | 0 | 12 | 86 |
| A queue that drains sets no limit | 997,590; 33,780 | 21,008; 22,490 | Timeouts; 1,335 | Timeouts; 475 |
| A core for a heavy log | 0; 0; 0 | 14; 102; 5,198 | 16; 11; **610** | 57; 68; 142 |
| **Both of those** | **0; 0; 0** | **0; 0; 0** | **18; 8.3; 20** | **56; 47; 45** |

## The choice

**A log that takes over 45% of a core gets one to itself,** on a node of four cores or more, and clients get one loop fewer. Their batches grow, which the log's cannot do to any effect.
The rule by the other cores' load lost. It would also apply to a node whose log is light, and on three cores it raised put p99 from 110 to 162.

**A queue sets a limit only if it has not lost a quarter in 100 ms.** That gains nothing while the log is starved. With a core for the log, it is the difference between no held writer and one run in three at the cliff.

Filling new segments on the maintenance thread would take the faults off the log. It was not built: on a disk it doubles the writes, and only benchmarks keep their files in memory.

## What is left

- Those first ten seconds are still out of budget, since the node has no core to spare in them. **Measure files in memory only after a warm-up of 12 s.**
- On three cores the log cannot have its own. At 700,000 puts, put p99 is 110 ms while the log grows, and 21 afterwards.
- No rule of flow control was deleted. The two that were switched off are both needed, by the table above and by [2860](2860-each-rule-of-flow-control-switched-off.md).
