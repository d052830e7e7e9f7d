# Tests that assumed a quick disk

2027-01-10

**Who found it.** Repeated runs of the end-to-end tests. "Slow" below means `EDKV_LAB_FLUSH_MS=150`.

| Test | The cause | The change |
|---|---|---|
| `commands_errors_hits_and_keys_are_counted`, `hits_and_misses_are_counted_as_redis_counts_them`, `the_redis_exporter_shows_clients_commands_hits_and_memory` | They counted the `LOADING` replies of a slow start | They count from there, and demand that every earlier error is `LOADING` |
| `an_original_node_with_an_empty_disk…` | It took a placement for a loaded node | It also waits for the status |
| `a_node_that_returns_from_an_abandoned_recovery_undoes_nothing` | It read the status between a node's saving of its successor and its stop | `await_stops` also waits until no node serves |
| `searches_fail_no_move_that_a_full_window_has_refused` | It needs 200 commits in a minute | Its data is in memory, and it demands that a window was full |
| `…links_that_are_only_fairly_narrow` | The lab limits each connection, and a second worker can open another. This was traced on 0.1.0, and not reproduced | One worker |

**A failed attempt.** The emptied node's test first waited only for the status. A node that has yet to join has a status too, and then closes its connections.

**Left as they are.** The short deadlines of `holds_within` in the tests of memory, since none was seen to fail. `start` still does not promise that the home wins the first election.

## Every run

All were on three cores of a busy machine.

| Code | Tests | Failures |
|---|---|---|
| Before | The test of huge pages, with 16 kB pages set to `always` | 0 of 5 |
| Before | [Leaving a Redis or Valkey cluster](3560-a-redis-cluster-never-heard-of-its-new-master.md), 12 at once | 0 of about 25 |
| Before | The same for Redis, 3 at once | 3 of 60 |
| Before | The same, beside other tests | 0 of 45, and 0 of about 12 |
| Before | The same, with slow gossip | 2 of 4 |
| After | The same, for Redis | 0 of 30 |
| After | The imports and Socket.IO of the compat tier | 0 of 50 |
| Before, slow | 31 suspected tests, stopped in their second round | The first four above, [the loop](3561-a-loading-node-sent-clients-back.md) and [the disk](3562-a-slow-disk-raised-its-own-ceiling.md) 2 of 2 each; the recovery and the searches 1 of 1 each |
| After, slow | 11 tests: those but the disk's and the recovery's, and those of loading nodes | 0 of 22 |
| Slow | The disk's test: before, at the first attempt, and after | 1 of 1, 1 of 1, and 0 of 5 |
| Before | The new test of the loop, and that of the ceiling | 2 of 2, and 1 of 1 |
| After | Both tests of the loop | 0 of 60 |
| After | The tests of disks, routing and restarts | 0 of 60 |
| After | The first four above, and four tests of loading nodes | 1 of 240, which was the failed attempt |
| After | The last three above, both tests with `add_master`, and Socket.IO's | 0 of 180 |
| Before | [Socket.IO](3563-socket-io-published-through-random-nodes.md), with a mistake in the added tracing | All of about 40 |
| Before | The same, with the tracing mended | 0 of 40 |
| Forced | The same, before and after | 10 of 12, and 0 of 12 |
| After | The emptied node's test, as it is now, and the disk's | 0 of 60 |
| After, slow | The emptied node's test and the recovery's | 0 of 4 |
| After | Leaving a Valkey cluster, and the other test with `await_stops` | 0 of 16 |
| After | The simulator's `node`, with 500 and 3,000 seeds | None |
