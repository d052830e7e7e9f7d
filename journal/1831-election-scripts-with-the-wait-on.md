# The election scripts run with the wait on

2027-01-09

Seven scripts switched off [the wait after a late pre-vote](1620-an-election-waits-for-a-live-leader.md), through a setting that no node used. The setting is gone, and their expected output is unchanged.

| Scripts | Change |
|---|---|
| The backlog of old probes | None was needed |
| Two in which pre-votes cross | The pre-votes cross 50 ms sooner, and so are on time |
| Four that hold messages for longer | The candidates have just restarted, and so await no leader |

We broke seven rules of elections, one at a time, and each of those scripts failed for its own rule. A new script, `pre_votes_that_cross_late_cost_a_wait_and_no_term`, has the crossing with the wait.

## Failovers on real nodes

These are median times in ms, from the fault to a durable put on another node. Each is of three faults and three shards, with three replicas, on a busy machine.

| Fault | 2 ms each way, `0ebbec7e` | `e2cad299` | 30 ms each way, `0ebbec7e` | `e2cad299` |
|---|---|---|---|---|
| The process dies | 127 | 94 | 460 | 480 |
| The machine dies | 246 | 242 | 653 | 858 |
| The same, with idle shards | 243 | 244 | 625 | 925 |
| The leader is cut off | 221 | 228 | 557 | 837 |
| The leader sends, but does not hear | 404 | 413 | 1,175 | 1,112 |

So a round trip of over about a quarter of a lease passes for a stall, and adds a lease and a round trip to most failovers. The relay's queue made the longer links somewhat slower than stated.
