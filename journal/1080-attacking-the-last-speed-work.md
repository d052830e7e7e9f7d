# 1080 Attacking the last speed work

A reader who had written none of it was given the changes since `6748716c`, apart from splits, and tried to break them.
No lost put, wrong answer or diverged replica was found. There were two bugs, and two tests had become weaker.

## Two bugs

**A light client never cleared its backlog on a slow link.** After a stall, such a client keeps eight calls of a shard in flight until its
backlog is gone, if the link is *near*. Near meant the shortest round trip ever seen. At a round trip of 20 ms, eight calls carry 400 a
second, and a light client may make 2,000. In the test, a backlog of 100 calls grew to 400 in half a second. Calls would then time out on a healthy shard.

| Option | Verdict |
|---|---|
| Stop draining once replies are slow | Every client would send its whole backlog just when the node is overloaded. |
| Widen the window at each tick | The same, a few ticks later. |
| Let two more calls go for each that joins behind a full window | Chosen. The backlog shrinks as fast as it grew, and a quick link sends the same pieces as before. |

Only the third was built, and the megacity was not run again for it. Test: `a_light_client_clears_its_backlog_although_its_near_node_has_become_slow`.

**An old placement with no shards panicked its conversion.** The new `placement` fuzzer found that in two minutes. No build wrote such a placement.
Test: `an_impossible_number_of_shards_is_refused`.

## What held

- **Random commands against Valkey 9.1,** in pipelines and transactions, on three real nodes: about 900,000 (233,000 of them on `1588b089`), on every type, with sizes around each change of layout.
  After every few thousand came a fault, and then every key was compared. The faults were a cut-off leader with a tail to undo, a kill of all nodes, an emptied disk, a restart and a pause.
  Some runs began on `5e345bc4`, and went on before and after finalizing. Others had a feed of only some keys.
  The one difference: Valkey answers `OK` to `LSET` with an index of 2^63 - 1, and edkv says that the index is out of range.
- **The simulator:** 9,000 fresh seeds on ten targets, before splits.
- **Freezes** of 3 s, with a blocked pop, a blocked read, a subscriber, a watch and held puts. Each was reset, none ran after the thaw, and no descriptor leaked. An idle node cut off nobody in 8 s.
- **Seats.** With 1, 4 or 16 busy processes on its core, a loop moved, and its longest pipeline took 4 to 9 ms. Idle loops gave up their seats within 3 s. A narrowed affinity was kept.

**A wrong guess.** Two runs were not ready for a minute, within three seconds of each other, which looked like one cause on the machine. Each seed had
drawn six cut-offs or pauses of the home in a row. The wait before the next handover doubles each time (2, 4, 9 and 19 s were seen), and the shards served from elsewhere.

Read, but not measured: while the allocator trims with pauses, the memory thread does nothing else for up to about a second. The ceiling still holds, since a thread that allocates enforces it.
A lowered `max_memory` reaches that ceiling so much later.

## Changed tests

| Change | Verdict |
|---|---|
| The test of removing ranges went with the old tree | **Weaker:** three levels and 60 ranges, for four levels and hundreds. Restored for the new tree, and it passes. |
| The lab's pause also stops the watchdog | **Weaker:** every pause had also shown that a live watchdog sends no death notice for a frozen node. Torture's `death-notice` has its old fault again, and the test of freezes asserts it. |
| A change has postcard's bytes | As strict, but it drew no kind above 16. It now draws all. |
| Appends log enough | Stricter. The strings of mixed lengths are now in its second half. |
| The encoding of members, and a home that has yet to apply its log, at version 2 | As strict: the same bytes, entries and bounds. |
| Four tests of upgrades expect version 3 | As strict. |
| An aborted transaction sends `WATCH` before `ED.RESUME` | As strict. The fault finds the connection in the same state. |
| Sectors, packets, a client's pace, torture's macro, the simulator's load, three marks of expected failure | As strict, or stricter. |
| The promises' judge, for splits | As strict without splits. With them, a needless `LOST 0` is caught only in a scenario that must lose nothing. |

Lulls had no test. `crates/edkv-session/tests/lulls` has three, and two of them fail if every data command counts as brief. They run on a small node of their own, so the server's ending of a lull at a busy lock is still untested.

## The fuzzers

Five are new: `session`, `placement`, `old_directory`, `messages` and `store_split`. `store_commands` always had its feed on, and so had never made a patch.
The first `store_split` took its decision as raw bytes, and a debugger showed that its corpus never reached a split. It now draws the slot.

Still without a fuzzer: the parsers that are private to the server and the command line. They read the arguments of the commands about a node, the member file, a backup's manifest and spool, and Redis's replies to an import.

Every target ran on the program of `1588b089`, on four shared cores, without a sanitiser. None failed. `store_commands`, `store_effect` and `store_split` are slow, and deserve hours.

| Target | Seconds | Inputs |
|---|---|---|
| `acl_rules` | 60 | 1,563,054 |
| `durable_keys` | 40 | 1,421,045 |
| `entries` | 60 | 3,517,941 |
| `log_checkpoint` | 80 | 179,930 |
| `log_segment` | 150 | 242,582 |
| `messages` | 120 | 3,442,067 |
| `old_directory` | 200 | 236,631 |
| `peer_frame` | 200 | 8,204,262 |
| `peer_message` | 300 | 60,151 |
| `placement` | 400 | 155,464 |
| `push_batch` | 80 | 1,860,808 |
| `recovery_seed` | 80 | 2,753,631 |
| `resp` | 100 | 3,713,709 |
| `script` | 150 | 576,753 |
| `secret_file` | 40 | 1,041,929 |
| `session` | 400 | 340,281 |
| `store_chunk` | 150 | 1,883,461 |
| `store_commands` | 500 | 15,948 |
| `store_effect` | 400 | 25,196 |
| `store_patch` | 150 | 2,004,396 |
| `store_split` | 300 | 9,123 |
