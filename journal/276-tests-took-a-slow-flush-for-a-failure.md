# Tests took a slow flush for a failure

2027-01-06

Found by CI, at `bea7b81f`. The siblings were found by running the end-to-end tests with stalled flushes.

## How it showed

Two of Redis's own tests failed: "SETBIT fuzzing" and "SETNX against expired volatile key". Our test printed no reasons.
[Two others](274-a-test-of-the-benchmark-demanded-a-speed.md) had failed on one `TRYAGAIN` each.

## The cause

The tests were wrong. If a commit takes over 450 ms, the node refuses the next write, as it must, and these clients do not send it again.

- We preloaded a library that held every flush of every process for 0.7 to 1.3 s in each 2.5 s. The same two failed, among others, with `the window of unreplicated writes is full`.
- The machine does have such flushes. In twelve minutes of tests, the system call itself took over 450 ms in about twenty different seconds, once in five clusters together. Some of those were waits for a core, or pauses by a test. A separate
  program that flushed 4 KiB once waited 462 ms, while the disk wrote only 7 MB a second. The host was taking about a third of the processors. We could not see the host's disk.
- No test flushes or freezes a whole file system.
- With its data in memory, and the usual window, the test passed three times of three on overloaded cores. We found no sign that the node delays its own commits.

CI's own run kept no reasons, so that it met such a flush is an inference.

## The fix

The test now prints the reason for each surprise.

`unhurried` gives a cluster's window an age of ten minutes, and leaves its other bounds. Every single node now has that, since only a slow flush can age its window.
So have seven tests of three nodes that inject no fault, and write through clients that do not resend. Other clusters keep the usual window. No demand of those tests changed.

Other tests demanded a speed, and were replaced.

| Test | It demanded | It now demands |
|---|---|---|
| `a_flood_is_counted_apart_from_the_client_that_is_timed` | That 94% of the flood be answered within its 2 s | The same, unless the timed client saw a stall of over 100 ms. The stall is then taken off the 2 s |
| `a_sweep_draws_a_line_for_each_target` | A dot, which a p99 of over 1 s does not get | All four marks, each a dot or a cross |
| The four libraries' `comes_through_a_handover_and_a_crash` | No refusal, and so a handover within 200 ms | A refusal only after the node has blocked the put for 200 ms, and the put taken well within a lease |
| The two `every_library_leaves_a_partitioned_node` | That fred, which never gets over a `CLUSTERDOWN`, get none. Five of six runs failed under stalls | The same during the partition. While the leads go home, a `CLUSTERDOWN` that was blocked for 200 ms gets fred a new client |

Those tests no longer notice a commit or a handover that is merely slow.

## Also seen

- A test of `edkv dev` once found its first port in use. The search for free ports listened on each, and a child that another test was forking could keep such a socket open.
  The search now binds without listening, as the lab's does. That this was the cause is a guess: another program may have taken the port.
- `shards_go_to_a_new_home_while_a_flood_fills_every_link` had an epoch cut in one run of three, with the densest stalls and overloaded cores. Its lease is 200 ms. That was not traced, and the test is unchanged.
- With a stall in every 2.5 s, a leader that has resigned does not regain the lead, and three tests of that time out. They pass with one in every 7 s, and are unchanged.
- On overloaded cores, ioredis once gave up its first look at the cluster after its own timeout. That test's start is unchanged.

## The cost

None. Only tests changed.
