# The 313 promises, checked at `37e5de72`

2027-01-09

Independent testing made this table, from the list of what the requirements and the documents promised at `8d601802`. Its ids are that list's, which extends [the project's own](../testing/promises/PROMISES.md).
Most bugs that a row calls "Shown" were fixed or undone afterwards. These remain, and are [known issues](../docs/known-issues.md): the paused leader of D8, the signal of O1, and narrower forms of R3, D22 and C23.

| Verdict | Promises | Meaning |
|---|---|---|
| held | 202 | A check on real nodes saw no violation, and no open bug was matched to the promise. Most probes ran once, so this is no proof. |
| held in part | 68 | The same, but the check left out the part that the row names. |
| **broken** | 41 | 11 were shown on real nodes. The other 30 are broken by a known issue alone. |
| by a project test only | 0 | |
| cannot be checked here | 2 | |
| not checked | 0 | |

The promises are those that were frozen at `8d601802`, each within the limits that it states. Of the 270 that held, 176 were checked at `37e5de72`, and 94 only at `1465a900`.
No verdict rests on the earlier checks of `aa3a2232` or `8d601802`. All ran on one busy machine. Later commits were not tested, and some of them are meant to fix bugs that are shown here.

| A row says | Its source |
|---|---|
| Probe | A direct probe of `37e5de72`, whose output was read by eye |
| Record | 9 runs of a mixed load on `37e5de72`, with 1,031,189 requests and 154 faults or admin steps, judged by an independent checker. One comparison counts for each promise that it bears on. The checker counts documented limits apart, such as a sync that begins after a lost epoch. |
| Core, Clients, Operations | Independent testing of that part, at `1465a900` |
| Shown | A bug that repeated on real nodes in this round's independent testing of `37e5de72` |
| Known | An entry of `docs/known-issues.md` at `e4d1112d`, named by its test. It was matched to the promise by reading, and the test was not run. One entry may bear on more promises than it is listed for. |

Testing of `1465a900` broke B1, R1, R3, O1, A3, K5, D8, E3, Q1, C20, C4b and C23. Its scripts were run again at `37e5de72`, and only the paused leader of D8 still showed.
The scripts for a pop of the redis-rs recipe, and for BullMQ in a stop of every node, were not run again.

| Id | Verdict | How |
|---|---|---|
| | | **The brief's five promises and three failures at scale** |
| B1 | **broken** | Shown: with a replica down, a jump of one machine's clocks and a short partition delete synced keys that have an expiry. Known: `a_small_step_of_every_clock_expires_nothing_early`. Otherwise held. Record: 92,647 checks. |
| B2 | held | Record: 134,180 checks. |
| B3 | held | Record: 25,280 checks. |
| B4 | held | Record: 1,156,338 checks. |
| B6 | held | Record: 249 checks. |
| B7 | held | Record: 56 checks. |
| B3b | held | Record: 25,280 checks. |
| B10 | **broken** | Known: syncs miss their budget while a large node restarts on a shared disk. It cannot be measured here. |
| B9 | **broken** | Known: put p99 reaches 1.1 ms at Kestrel's load, with nine nodes on one machine. It cannot be measured here. |
| B8 | held | Record: 88,024 checks. |
| B11 | cannot be checked here | It needs up to 1,000 machines. Five replicas, and several nodes in a zone, ran on one. |
| R1 | **broken** | Shown: see B1 and D8. Known: `bullmq_completes_a_job_through_an_outage_without_the_recipe`. |
| R2 | **broken** | Known: `a_restore_that_loses_little_time_is_noticed`. Otherwise held. Record: 6,304 checks. |
| R3 | **broken** | Shown: see B1. Also, an import deletes synced keys after its user's patterns are widened, or on a node that is wiped meanwhile. Known: `a_running_import_undoes_no_write_on_a_node_that_missed_its_beginning`. Otherwise held. Record: 13,225 checks. |
| | | **The exact forms** |
| B1b | held | Record: 45,335 checks. |
| D31 | held | Record: 1,977 checks. |
| D1 | held | Record: 23,768 checks. |
| B1c | held | Record: 3,153 checks. |
| B1d | held | Record: 6,304 checks. |
| O10 | **broken** | Known: `a_connected_witness_is_told_of_every_confirmed_flush`. Otherwise held. Probe: Two old disks of three stopped the shard, and status reported the loss. |
| O29 | held | Probe: With every disk wiped the shard stayed down. A new cluster refused an old receipt. |
| D32 | held | Core: 120 fates, syncs and durable reads under random steps of every wall clock. |
| D2 | held | Record: 93,249 checks. |
| D4 | held | Record: 110,228 checks. |
| B7b | held | Record: 56 checks. |
| D5 | held | Record: 62,055 checks. |
| O1 | **broken** | Shown: a SIGTERM in the last millisecond before a node starts again is forgotten. Otherwise held. Record: 14 checks. |
| B3c | held | Record: 25,280 checks. |
| D7 | held | Record: 228,697 checks. |
| B4b | held | Record: 705,545 checks. |
| D3 | held | Record: 153,017 checks. |
| B5 | held | Record: 47,752 checks. |
| D2b | held | Record: 7,622 checks. |
| D2c | held | Record: 101,124 checks. |
| D17 | held | Record: 3,657 checks. |
| B6b | held | Record: 47,452 checks. |
| B6c | held | Record: 109 checks. |
| D33 | held | Record: 83,838 checks. |
| D34 | held in part | Record: 3,479 checks. Only `ED.GET`. |
| D12 | held | Record: 7,553 checks. |
| D35 | held in part | Record: 595 checks. Only that no put was lost with no fault near it. |
| D10 | held in part | Record: 62,636 checks. Only that no put was lost with no fault near it. There was no flood. |
| D6 | held in part | Record: 35,604 checks. Only that nothing is lost. |
| A14 | held | Core: Links of 450 and 2,200 KiB a second. |
| D18 | held | Record: 199,707 checks. |
| D28 | held | Record: 63,601 checks. |
| D30 | held | Record: 77,766 checks. |
| | | **Availability** |
| A1 | **broken** | Known: `a_majority_serves_although_one_of_it_was_written_off`. Otherwise held. Core: 14 checks in the record. Only a put within 2.5 s of a minority's partition. |
| A18 | held | Probe: With a lease of 3 s, a durable put succeeded 0.01 s after the kill, and the watchdog had exited. |
| A2 | **broken** | Known: `a_leader_whose_links_alone_are_slow_is_replaced_within_twelve_leases`, `a_follower_whose_links_drop_large_messages_wins_no_election`. Otherwise held. Core: A follower with a hung disk or a narrow link. |
| A2b | **broken** | Known: `one_of_three_nodes_returns_and_holds_no_put_although_one_other_took_all_its_shards`. Otherwise held. Core: A hung, narrow, paused or dead follower. |
| A2c | **broken** | Known: `each_of_many_stalled_shards_is_copied_within_fifteen_leases`. Otherwise held. Probe: With links of 30 kB a second and a write of 2 MiB, the leader was replaced in 1.7 s, 3 of 3. |
| A3 | **broken** | Known: `a_slow_follower_catches_up_under_overwrites_while_its_leader_is_short_of_memory`. Otherwise held. Record: 9 checks. |
| A3b | **broken** | Known: `a_node_serves_a_cluster_that_an_earlier_build_has_restored_on_its_machine`. Otherwise held. Record: 4 checks. |
| A3c | held | Probe: Resumed with the synced put after two nodes were killed, and after all were killed and lost their markers. |
| A12 | held in part | Core: One probe, without an old disk. |
| A3d | **broken** | Known: `a_home_that_returns_to_full_links_regains_all_its_shards_within_a_minute`. Otherwise held. Probe: The lead was home again after a partition. |
| D19 | held in part | Record: 214,669 checks. Only that no plain connection got `TRYAGAIN`. |
| D25 | held | Core: One probe. |
| D16 | held in part | Probe: A cut-off leader named a replica of the other side after 0.7 s. No replica was dead. |
| A17 | held | Probe: A frozen node's connection was reset after 1.5 s, and the node listened again. |
| A10 | held | Probe: With two of the meta group's three nodes dead, `config set` exited with 5. The other shards took durable puts through three kills and restarts. |
| A19 | held | Probe: A node whose two peers were replaced was healthy 0.5 s after its start, and then made a majority. |
| A20 | held in part | Probe: With every open peer connection stalled, a durable put succeeded after 2.8 to 3.0 s, 3 of 3. No names were looked up. |
| O7 | held | Operations: One probe. |
| A21 | held | Probe: Twice, 3,000 new connections asked for `CLUSTER SLOTS`. All were answered and stayed. The slowest put took 6 ms. |
| A22 | held | Core: A full pipe. |
| A4 | held | Record: 18 checks. |
| A5 | held | Record: 664,039 checks. |
| D9 | held | Record: 264,763 checks. |
| A15 | held in part | Probe: An idle leader was paused, and a durable put succeeded after 0.27 s. No other promise was probed on an idle shard. |
| A16 | held in part | Core: 512 shards took 0.016 cores. The network was not measured. |
| | | **Durable keys** |
| K1 | held | Record: 45,595 checks. |
| K2 | held | Record: 22,842 checks. |
| K4 | held | Record: 26,815 checks. |
| K3 | held | Record: 9,344 checks. |
| K8 | held | Probe: A read of an erased write, at a cut-off leader, got `MOVED`. |
| K7 | held | Core: One probe. |
| K6 | held | Record: 4,362 checks. |
| K6b | held in part | Core: Only the rule in the cluster file. |
| K9 | held | Core: `?`, `[]` and whole keys. |
| K5 | **broken** | Known: `a_pop_of_redis_py_loses_no_job_in_a_long_stall`. Otherwise held. Record: 16,486 checks. |
| | | **Users and security** |
| S1 | held | Probe: Each password was refused the other's commands, and a client without one got `NOAUTH`. |
| U2 | held | Probe: A forbidden key was refused plainly, in its `ED.` form, in a script and in `MULTI`. |
| U2b | held in part | Probe: `KEYS`, `SCAN`, `ED.KEYS`, `ED.HOT` and `GETKEYSINSLOT` hid a key. Events, tracking, the two logs and the feed were not probed. |
| U2c | held | Operations: One probe. |
| U1 | held | Operations: Also in upgrades, and after a kill of all nodes. |
| U3 | held in part | Probe: A blocked pop got `NOPERM`, and the removal of a password closed its connection. Subscribers and transactions were not probed. |
| U3b | held | Operations: One probe. |
| U1b | held | Probe: Six changes got `UNKNOWN` on an isolated node. None displaced the later change on any node. |
| U4 | held | Record: 139,813 checks. |
| U5 | held in part | Operations: Only the limits of the two users. |
| U6 | **broken** | Shown: a recovery that brings a node in can leave `default` with no password. Known: `a_revocation_outlasts_a_recovery_that_stops_before_the_meta_group_has_a_quorum`. Otherwise held. Operations: A revocation outlasted ten recoveries, once its node was brought in. |
| S7 | held | Probe: Eight unprotected ways to listen were refused, in a private network namespace. Two permitted ways started. |
| S3 | held in part | Probe: A node with another node's certificate did not start, and members refused an id that was never added. No peer message was forged. |
| S12 | held in part | Probe: An unchanged node with such a certificate was refused, and did not start on a member's copy. The placement stayed. No peer message was forged. |
| S10 | held in part | Probe: An empty node wrote nothing while one of two answered, and joined once both did. No answer was false. |
| S11 | held in part | Operations: Only nodes and the command line. |
| S8 | held | Operations: One probe. |
| S13 | held | Operations: One probe. |
| S9 | **broken** | Known: `a_label_with_the_clusters_id_is_no_password`. Otherwise held. Operations: Only a comment. |
| S9b | held | Operations: One probe. |
| S2 | held | Operations: One probe. |
| S4 | held | Probe: 4,500 idle or malformed connections to three ports: memory peaked at 57 MiB, from 33, and the slowest put took 2 ms. |
| A4b | held in part | Probe: About 1.9 million random commands of 238 names, and 1,500 corrupted frames, crashed no node. Admin commands were left out, and answers were not judged. |
| S5 | held | Probe: No password, key or value of a secured cluster was in its logs or metrics. |
| S6 | held | Probe: Every file had the mode 600, and every directory 700. |
| S8b | held in part | Operations: One probe, and not under a flood. |
| O17 | held | Operations: One probe. |
| O17b | held | Operations: One probe. |
| O6 | held | Probe: A node on another cluster's disk was refused. No key crossed in either direction. |
| | | **Reads from replicas** |
| Z1 | held | Record: 112,886 checks. |
| Z2 | held | Record: 39,778 checks. |
| D29 | held | Record: 2,236 checks. |
| Z3 | held | Record: 1,966 checks. |
| Z4 | held | Probe: A follower replied `MOVED` after `READONLY`. |
| Z5 | held in part | Record: 856 checks. Only scans. |
| Z6 | held in part | Probe: The address needed TLS and the data password. The shared limit of clients was not probed. |
| Z7 | held in part | Clients: Only that each value is durable. |
| | | **Data types, expiry, transactions and Redis compatibility** |
| D24 | held | Record: 157,810 checks. |
| D36 | held | Probe: `WAIT`, `WAITAOF`, `DUMP` and an invented command got errors. |
| D37 | held | Record: 202,547 checks. |
| D13 | held | Probe: 400 searches by radius and box, in both orders and at the 180th meridian, equalled Valkey's full answer cut to `COUNT`. No polygons. |
| D29b | held | Record: 495 checks. |
| D12b | held | Record: 41,235 checks. |
| D38 | held | Record: 716 checks. |
| D8 | **broken** | Shown: see B1. Also, a leader that was paused with its clocks shortens a lifetime. Known: `a_leader_that_was_paused_with_its_clocks_shortens_no_life_before_it_hears_a_follower`. Otherwise held. Record: 6,125 checks. |
| D8b | held | Record: 1,265 checks. |
| D21 | **broken** | Known: `a_small_step_of_every_clock_expires_nothing_early`. Otherwise held. Record: 1,102 checks. |
| D3b | held in part | Probe: A string beyond the limit was refused, and unchanged. The other limits were not probed. |
| A9 | held | Core: 200,000 keys with one deadline, and `MSET`s of 4,500 keys. |
| D11 | held | Record: 156,602 checks. |
| D12c | held | Record: 21,401 checks. |
| D22 | **broken** | Shown: a transaction that its `WATCH` aborted commits when ioredis sends it again. Known: `an_unread_abort_outlasts_any_number_of_others`. Otherwise held. Record: 834 checks. |
| D27 | held | Probe: After a recovery and after a restore, a transaction whose watch was lost was aborted. |
| D39 | held | Record: 507 checks. |
| D14 | held | Record: 1,711 checks. |
| D23 | held in part | Record: 207 checks. Only `SCAN`. |
| D26 | **broken** | Known: `a_list_of_masters_outlasts_a_restore`. Otherwise held. Record: 207 checks. |
| D26b | held | Probe: A drained node refused `FLUSHALL` and `FLUSHDB`, and every key stayed. |
| D14b | held | Record: 207 checks. |
| D40 | held in part | Probe: A node that had crashed refused `FLUSHALL`, and every key stayed. It now refuses the second too, as documented. `UNKNOWN` was not probed. |
| D15 | held | Record: 12,374 checks. |
| D20 | held | Record: 806 checks. |
| D41 | held | Record: 789 checks. |
| D42 | **broken** | Known: `no_write_that_is_forwarded_again_lands_after_its_client_has_left`. Otherwise held. Record: 19 checks. |
| D16b | held in part | Core: Only `MOVED` and `CLUSTER SLOTS`. |
| D43 | held | Probe: 80 MiB of unread replies all arrived. |
| D44 | held | Probe: Three sizes had Valkey's bytes, and each server counted the other's. |
| | | **Scripts** |
| E3 | **broken** | Known: `bullmq_completes_a_job_through_an_outage_without_the_recipe`. Otherwise held. Record: 9,926 checks. Only replies. |
| E1 | held | Record: 9,716 checks. |
| E2 | held | Record: 46 checks. |
| E1b | held | Record: 23,118 checks. |
| E4 | held | Probe: Writes in `EVAL_RO` and under `no-writes`, and a key of another slot, were errors. |
| E5 | held in part | Probe: Six scripts could not reach `os`, `io`, `debug` or `string.dump`, or change a global or a library. Leftover settings were not probed. |
| E6 | held | Probe: A loaded script ran, and an unknown one got `NOSCRIPT`. |
| | | **Queues and blocking commands** |
| Q1 | **broken** | Known: `a_pop_of_redis_py_loses_no_job_in_a_long_stall`. Otherwise held. Record: 13,666 checks. |
| Q2 | held | Record: 7,899 checks. |
| Q3 | held | Record: 10,435 checks. |
| Q4 | held | Record: 3,742 checks. |
| Q5 | held | Record: 5,143 checks. |
| Q8 | held in part | Record: 1,308 checks. Only that a waiting client is woken, and not the order. |
| Q8b | held | Record: 279 checks. |
| Q9 | held | Record: 2,618 checks. |
| Q9b | held | Probe: Nothing waited in `MULTI` or a script. With over 8 MiB behind it, a wait with no timeout ended with an error in place of nil, as is now documented. |
| Q6 | held | Record: 5,312 checks. |
| Q7 | held | Record: 3,371 checks. |
| Q10 | held | Probe: Both commands gave 5,000 entries in several calls, each once and in order. `XRANGE` gave all at once. |
| Q11 | held in part | Clients: Only that the redis-py recipe pops on a full node. |
| | | **Pub/Sub, keyspace events and caching** |
| M1 | **broken** | Known: `a_forwarded_script_s_message_follows_its_connection_s_earlier_one`. Otherwise held. Record: 84,959 checks. |
| M2 | held in part | Record: 42,293 checks. Only sharded channels. |
| M2b | held | Record: 42,293 checks. |
| M4 | held | Record: 15,285 checks. |
| M3 | held | Record: 507 checks. |
| M7 | held | Record: 13,891 checks. |
| M5 | held | Record: 13,891 checks. |
| M6 | held | Probe: 60 MiB to a stalled subscriber: it was closed, and the slowest publish took 25 ms. |
| M8 | **broken** | Known: `a_sharded_subscriber_of_ioredis_misses_no_message_in_a_handover`. Otherwise held. Clients: Celery, Socket.IO's four adapters, node-redis's cache and redis-py's Pub/Sub, under faults. |
| | | **The change feed** |
| F1 | held | Record: 34,977 checks. |
| F2 | held | Record: 34,908 checks. |
| F3 | held | Record: 36,069 checks. |
| F4 | held | Record: 13,225 checks. |
| F5 | held | Record: 72 checks. |
| F6 | held | Record: 34,908 checks. |
| F6b | held | Record: 23,967 checks. |
| F7 | held | Probe: `feed_keys` was narrowed and widened. Three kinds of consumer got every change, `ERR` or `STALE`. |
| F2b | held | Record: 40,781 checks. |
| F3b | held | Probe: Beside a consumer that did not read, the slowest put took 14 ms. A blocked `XREAD` got `MOVED` in a handover. |
| | | **Our Rust and Python clients** |
| C1 | held | Clients: Rust and Python under nine kinds of fault, against the final data. |
| C1b | held | Clients: Rust and Python under nine kinds of fault, against the final data. |
| C7 | held in part | Clients: Only 14 unknown puts, and no delaying proxy. |
| C12 | **broken** | Known: `a_put_ends_in_its_own_time_behind_replies_that_keep_coming`. Otherwise held. Clients: No burst in Rust took over 9 s. |
| C2 | held in part | Clients: Only Python. |
| C13 | held in part | Clients: Only lost adopted writes, in Python. |
| C2b | held | Clients: Rust and Python under nine kinds of fault, against the final data. |
| C2c | held | Clients: Rust and Python under nine kinds of fault, against the final data. |
| C14 | held in part | Probe: Python: a sync failed for a write that failed in flight, and for a receipt that was never issued. Rust's unawaited writes were not probed. |
| C15 | held | Clients: The listed fates matched the data. |
| C16 | held | Clients: Cancelled asyncio writes: their order, at most once, and the scope's sync. |
| C1c | held in part | Clients: Bursts on one key, with dropped futures, but with no durable calls. |
| C3 | held in part | Clients: Both readers' copies equalled a new snapshot, with no repeat. Only lists, and no position went from one client to the other. |
| C3b | held in part | Clients: Both readers' copies equalled a new snapshot, with no repeat. Only lists, and no position went from one client to the other. |
| C6 | held | Probe: Python: the id chose a minority's cluster. The client went on after a recovery, and failed after a restore. |
| C11 | held | Probe: Python: eight clients kept the cluster of two of their three seeds. |
| C17 | held | Probe: Python: a client behind a proxy read its key after all three nodes were replaced. |
| C18 | **broken** | Known: a flood of large values into one shard can make puts to other shards time out. Otherwise held. Probe: Through `edkv bench`: the worst shard was down for 5.7 s, and the median shard's longest gap was 19 ms. `backlog_bytes` was not probed. |
| C9 | held in part | Probe: 52,660 pipelined pushes, through three kills, were in order and at most once. A scope's sync of them was checked only at `aa3a2232`, and `Incomplete` not at all. |
| C10 | held | Probe: 2,633 transactions kept two counters equal through three kills. |
| C19 | held | Clients: Cancelled asyncio writes: their order, at most once, and the scope's sync. |
| C4 | held in part | Clients: Only the claim, over 10,000 times. |
| | | **Stock Redis libraries and their recipes** |
| C20 | **broken** | Known: `phpredis_s_transactions_go_on_after_unwatch_and_a_handover`, `a_watch_behind_a_forwarded_write_is_served`. |
| C8 | **broken** | Known: `a_write_of_fred_overtakes_no_refused_write`. Otherwise held. Clients: Apart from the listed faults. Calls that are not awaited were not checked. |
| C4b | **broken** | Known: `a_mark_of_an_unnamed_library_covers_a_prefixed_key`, `a_pop_that_a_recipe_cannot_copy_outlasts_a_stall`. |
| A23 | held in part | Probe: After a kill or a partition, redis-py, ioredis, valkey-glide and phpredis wrote again within 1.2 s, and node-redis within 5.5 s. redis-rs and fred were not timed. |
| C21 | held in part | Clients: Only ioredis and redis-py: no value of a counter was won twice. |
| C22 | held in part | Clients: Apart from the listed faults. Calls that are not awaited were not checked. |
| A11 | held in part | Probe: The recipes of redis-py, ioredis and node-redis wrote again within 6.0 s of a kill, partition, pause or freeze. Those of redis-rs and phpredis were not timed. |
| C23 | **broken** | Shown: the phpredis recipe waits for its whole timeout if a handover meets an open transaction. |
| | | **Splits** |
| V6 | held | Record: 26,437 checks. |
| V1 | held | Record: 2,389 checks. |
| V2 | held | Record: 2,403 checks. |
| V3 | held | Record: 10,344 checks. |
| V4 | held in part | Record: 409 checks. Only scans. |
| V7 | held | Operations: Splits beside backups and kills. |
| V8 | held in part | Operations: Only the import. |
| V7b | held | Operations: Splits beside backups and kills. |
| V4b | held in part | Record: 535 checks. Only scans. |
| V5 | **broken** | Known: `a_scan_through_a_fixed_key_lists_both_halves_or_fails`, `a_client_that_computes_the_slots_goes_on_after_a_split`. Otherwise held. Record: 56,686 checks. |
| | | **Moves, repair and balancing** |
| O2 | **broken** | Known: `a_home_whose_link_is_full_pauses_no_shard_for_long`. Otherwise held. Record: 62,041 checks. |
| O25 | held in part | Operations: Only `config set` beside a paused node. |
| O3 | held | Probe: In 371 samples of two drains and undrains, no shard had under three full copies, and no zone had over two of four voters. |
| O2b | held | Operations: Kills during moves, under load. |
| O30 | held in part | Probe: A drain that would not fit exited with 2, and changed nothing. Taking a move back was not probed. |
| O4 | **broken** | Known: `a_removed_node_exits_although_it_knows_of_no_present_member`. Otherwise held. Operations: One probe. |
| O31 | held | Operations: One probe. |
| O32 | held | Operations: One probe. |
| O4b | held | Operations: One probe. |
| O33 | held | Probe: A replaced machine that returned made no majority with a stale node. With the third, the synced value was served. |
| A6 | held | Operations: One probe, and loads with a `repair_after` of 2 s. |
| A24 | held | Operations: One probe, and loads with a `repair_after` of 2 s. |
| O34 | held in part | Probe: Nothing moved under a light load. Under a heavy one, four busy shards were shared two and two, and no home changed. Bytes were not probed. |
| | | **Backup and restore** |
| O8 | held | Operations: Sampled backups of every load were durable prefixes. |
| O15 | held | Operations: Sampled backups of every load were durable prefixes. |
| O21 | held | Probe: During six backups, the slowest of 1,800 puts with a get took 13 ms, and the slowest sync 21 ms. |
| O16 | held | Operations: Sampled backups of every load were durable prefixes. |
| O8b | held | Operations: One probe. |
| O21b | held | Operations: One probe. |
| O35 | held | Operations: Sampled backups of every load were durable prefixes. |
| O9 | held | Operations: Killed restores, reruns with another backup or none, and `--cancel`. |
| D17b | held | Probe: A restored cluster refused an old receipt, and a sync without one got `LOST`. |
| | | **Recovery** |
| O19 | held | Operations: Recoveries amid splits, drains and backups, with kills, and with mixed builds. |
| O12 | held | Operations: Recoveries amid splits, drains and backups, with kills, and with mixed builds. |
| O36 | held in part | Operations: Only that no key is missing, and not which went back. |
| O26 | held | Probe: With the shard moved to silent nodes, a recovery exited with 1, and asked for `--rule-out`. |
| O19b | held | Operations: Recoveries amid splits, drains and backups, with kills, and with mixed builds. |
| O19c | held | Operations: Three recoveries that were still pending. |
| D17c | held | Probe: A recovered shard refused an old receipt, and a sync without one got `LOST`. |
| O12b | held | Operations: One probe. |
| O26b | held | Operations: One probe. |
| O18 | held | Operations: One probe. |
| O37 | held | Probe: The sound cluster stopped. After the three steps it had its synced put, and confirmed its receipt. |
| | | **Upgrades and stored data** |
| O22 | **broken** | Shown: a backup of `5e345bc4` that was written to quick storage is refused without `--allow-missing-users`. Otherwise held. Operations: One probe, from `5e345bc4`. There was no build of `89a44e3`. |
| O22b | held in part | Operations: One probe. The directory was not compared. |
| O13 | held | Operations: Upgrades and rollbacks, also with TLS, users, splits, reboots, kills and five replicas. |
| O38 | held | Operations: One probe. |
| O39 | held in part | Operations: One probe, with no old node. |
| O40 | held | Operations: One probe. |
| D5b | held | Record: 62,041 checks. |
| O27 | held in part | Operations: Old, swapped, undone and flipped disks of one node gave no stale answer. Each flip in a confirmed put's key was reported. Some flips elsewhere were not, and were not traced. |
| O11 | held in part | Operations: Old, swapped, undone and flipped disks of one node gave no stale answer. Each flip in a confirmed put's key was reported. Some flips elsewhere were not, and were not traced. |
| O20 | held | Probe: A node on an old disk was accused, started again, and was rebuilt. |
| O20b | held | Probe: Two old disks stopped the shard. With the right disks, it served the last synced put. |
| O27b | held in part | Probe: With a file in place of the device, the node reset its connection, and started again as a new incarnation. There is no hypervisor here. |
| O11b | held | Operations: One probe. |
| O41 | held | Probe: A failed write, and another directory at the path, each gave the exit code 1. No volume was mounted. |
| O42 | held in part | Operations: Only that the node writes nothing. |
| | | **Import** |
| O14 | held | Operations: Six types under kills, pauses, homes and splits, and then a kill of all nodes. |
| O43 | held | Operations: One probe. |
| O44 | held | Operations: One probe, also with a forwarded write and a limited user of the source. |
| O14b | held | Probe: Nothing was overwritten without `--replace`, nothing was deleted, and the source counted no change. |
| O45 | held | Operations: One probe. |
| O14c | held | Operations: Six types under kills, pauses, homes and splits, and then a kill of all nodes. |
| O46 | held in part | Operations: Only a flush of the source. |
| O23 | held | Operations: Six types under kills, pauses, homes and splits, and then a kill of all nodes. |
| | | **Memory and disk** |
| A8 | **broken** | Known: `a_full_follower_catches_up_from_a_snapshot_within_its_memory`. Otherwise held. Core: Only a steady fill. |
| A25 | held | Core: One probe. |
| A13 | held in part | Probe: A node whose memory was full fell behind while durable puts succeeded, and caught up with a higher `max_memory`. A full disk and repair were not probed. |
| A7 | held in part | Core: Only that a full disk loses nothing. |
| A26 | **broken** | Known: `what_scattered_large_fields_have_freed_can_hold_larger_values_after_a_copy`. Otherwise held. Probe: After deletes, 144 MiB of disk were freed within 4 s, and the process shrank from 153 to 36 MiB. |
| O28 | held | Probe: With 480 MB written over 16 MB of keys, the log peaked at 72 MiB. |
| A27 | held | Probe: 35 of 60 stalled clients were closed, and the busy one was not. The connection beyond the limit got an error. |
| O24 | held | Probe: At the limit of clients, `edkv status`, `config set` and the admin password were served. |
| A28 | held in part | Probe: With a returning follower, a backup and overwrites, the nodes peaked at 219 of 256 MiB. In A13's probe, a replica that did not fit stayed behind. No disk was slow. |
| | | **The command line and monitoring** |
| C5 | held in part | Clients: Only `put`, `put --durable` and `fate`, with the exit codes 0, 4, 5 and 6. |
| C24 | held in part | Clients: Only `put`, `put --durable` and `fate`, with the exit codes 0, 4, 5 and 6. |
| C25 | held | Probe: In a tie, `put` and `status` exited with 2. With a majority, `get` followed it, and `config set` exited with 2. Nothing changed. |
| O5 | held | Operations: One probe. |
| O6b | held | Probe: `edkv init` changed nothing on a running cluster, and refused nodes whose volumes were gone. |
| O47 | held | Operations: Killed restores, reruns with another backup or none, and `--cancel`. |
| D5c | held in part | Record: 26,437 checks. Only that no put is lost. |
| O7b | held in part | Operations: Only an unknown field. |
| O5b | held | Operations: One probe. |
| O5c | **broken** | Shown: see O48. Otherwise held. Probe: Counts of commands, errors, misses, keys, memory, puts at risk and cuts were right. |
| O5d | held in part | Probe: With a real Prometheus, 7 of the 24 alerts fired in their conditions, and none in a healthy cluster. `EdkvCut` came ten minutes late, since Prometheus had just started. The rest have only the project's rule tests, which passed under `promtool`. |
| O5e | held | Probe: A cut-off node said `fail`, and another `ok`. |
| O24b | held | Probe: A node was listed as `fail` after 11 s of a partition. |
| O48 | **broken** | Shown: `monitor_dropped_lines` stayed 0 while 95% of the lines were dropped. Otherwise held. Probe: 100,000 gets took 0.40 s with a monitor, and 0.35 s without. |
| O49 | held in part | Record: 499 checks. Only `GETKEYSINSLOT`. |
| O50 | held | Operations: Eight exports after splits. |
| O51 | held | Probe: Tampered values gave the exit code 1. Missed requests gave an infinite p99. With `--expect-losses`, older values counted as rolled back. |
| O52 | held | Operations: One probe. |
| O53 | held in part | Operations: Only the README's lost put. |
| O54 | cannot be checked here | No container engine or systemd runs here. The project's `cargo xtask compat containers` runs only plain processes, and was not run for this table. |

## The twenty contradictions, at `e4d1112d`

X1, X2, X4 to X8 and X10 to X20 are gone. Two are left in part.

| Id | What is left |
|---|---|
| X3 | `docs/guide/promises.md` still says that the wait ends with the write-off. Its next sentence says that a known issue breaks this after an early reboot, so the pages now agree on the facts. |
| X9 | `SECURITY.md` now allows the admin password a backup and `FLUSHALL`. That password can also make a user with every right, and so read and change any key, as a probe did. |

## `SECURITY.md`, at `e4d1112d`

No statement of it was found false. Of what it counts as a vulnerability, the rows S1, U2, U3, S3, S4, A4b, S5 and S6 have the checks. These were probed too:

- A removal beside a paused node replied `UNKNOWN`, and named that node. So did `edkv node remove` beside a dead one, with the exit code 5.
- One host had 108 passwords judged in 8.7 s, which is ten a second after the first twenty.
- A backup has values in clear text, and `/metrics` needs no password or TLS.

It is incomplete. Its known limits lack these, although each fits what it counts as a vulnerability:

- The admin password's use of `ACL SETUSER`, as in X9.
- A known issue: a certificate for an id that was never added, with an old watchword, can give a placement to a node that missed a removal.
- A known issue: a label in a file of passwords logs in if it looks random.
- A recovery of the meta group can undo a revocation that had replied `OK`. `docs/operations/users.md` says so.
