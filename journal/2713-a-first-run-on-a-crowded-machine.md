# A first run of CI's stages, on a crowded machine

2027-01-10

The stages ran on `5cd45374`, while other builds and clusters kept the load of 32 cores between 60 and 150. `cargo test` and the short check of the promises passed. Four tests failed.

| Test | Cause |
|---|---|
| `a_restored_node_starts_again_with_what_its_pipes_held` | [An old race with the watchdog](bugs/2711-a-restart-met-a-half-started-watchdog.md), now fixed |
| `a_watchword_does_not_outlive_the_revocation_of_a_key_that_could_read_it` | The test's own handshake had no checksums, which are now required. See [2660](2660-a-second-reading-of-users-and-ci.md) |
| `redis_cli_follows_the_cluster` | It sent a bare `ED.MARK`, which is now refused. It checks that refusal, and then says `WHOLE` |
| Torture's `greedy`, with five replicas | **Not explained** |

## `greedy`

While one client filled the memory, 8,830 of 95,932 calls failed. The one that the report shows is a put, refused with a full window after 5 s, where the scenario allows only `OOM`. Nothing was lost, and there was no election.
[0.1.0 also refused puts in this scenario](2402-the-last-checks.md) on a starved machine. A node that is over its budget blocks writes to a shard while a snapshot of that shard is being read, so a starved checkpoint would do this. That is a guess: the nodes' logs were not kept.

Four runs on three cores, beside 6 or 12 busy loops, were meant to compare the builds. Three of them, both of 0.1.0's among them, did not end within their 100 s. The fourth, of this build, kept that promise, but refused puts in an earlier phase. So they settle nothing. The scenario is unchanged.
