# Each rule of flow control, switched off

2027-01-10

## The problem

Flow control had grown by a rule for each failure, and all work on speed must reckon with all of them. A replica also reached into six fields of its thread's limits.
`761b257a` puts the rules behind one `Flow`, and moves the worker's agenda into the core. This page asks which rules still gain anything.

## The method

A throwaway variable switched off one rule at a time. Each build then ran the core's tests of flow control, and the overload simulator's tests, cheapest first, up to the first failure.
A rule that a core test needed skipped the slower scenarios. Any change redraws a scenario's course, so a narrow miss proves nothing: after one of those, the search went on.

| Without | What fails |
|---|---|
| The limit on live entries | Three core tests, and `narrow-leader` |
| The limit on catching up | One core test, and `overload-ends` |
| Its fall after a silence | One core test |
| The bound by what a shard has lately committed | `flood` |
| Light writers | Three core tests, and `flood` |
| Small writes behind a large one | One core test |
| The overdue small write | Only with sixteen seeds: `catch-up-overloaded` pauses a shard for over 0.5 s |
| Pacing to a follower | Two core tests, and `full-links-home` |
| Its unpaced lease | `catch-up-overloaded` |
| Its unpaced cycles | `slower-voter` refuses 62,459 puts, in place of none |
| The ceiling for a peer that is spared | `catch-up-overloaded` |
| Yielding after a return | `lopsided-return` holds 25,423 puts, in place of none |
| A home's larger step | `lopsided-return` does not finish |
| Fewer rounds for an overdue follower | `stall` pauses all 63 shards for over a second |
| Entries in place of a heartbeat | `trickle` |
| Rationed probes | A stop in a flood cuts two shards |
| The budget for large writes | `narrow-leader` pauses for 8.1 s, where 3 are allowed |
| The least share beside large writes | `greedy` carries 16% of the load, where 90% are needed |
| The pacer | `slow-five-bursts` has elections |
| The rota | Five core tests |
| **A larger step for an awaited follower** | **Nothing.** Over sixteen seeds of `briefly-busy-cores`, all replicas were ready for 52 to 73% of the time. With it they were for 58 to 72%, and the test needs 25% |
| The interval between awaited rounds, which grows with the load | Nothing. `busy-cores` even carries 3% more, and its sync p99 falls from 19.6 to 17.5 ms |
| Sharing a stall between shards | Nothing here. The budget's unit tests and a test of real processes, which were not run, are about it |
| A lagging home's larger bound | Nothing here. It was added for torture's `slow-handovers`, which was not run |
| A snapshot's share of the live bytes | Nothing, with the tests' usual seeds |
| No growth in a lull | Nothing, with the tests' usual seeds |

## The choice

**No rule is deleted yet.** The commit "Delete the larger step for an awaited follower" passed all the simulator's overloads. But catching up then became a queue, so the step is back until that search is repeated.
We had expected several of the large rules to overlap, but each has a test that fails without it.

The last five rows are kept. Each was added for a failure that these runs do not cover, or was not tried with more seeds. They are the next candidates.

The simulator has no beat, so it cannot judge the beat or the putting off of flushes. [955](955-what-a-flush-costs.md) measured those on real processes.

`Session::poll` was not built. The connection still infers what the session needs from its predicates.
