# A large hash was refused while it fitted

2027-01-10. Superseded: [3300](3300-what-the-garbage-thread-freed-was-not-reused.md) has the cause, which is not the suspect below.

**What showed.** In one run of CI's slow tier, `what_scattered_large_fields_have_freed_can_hold_larger_values_after_a_copy` failed before its own assertion. An `HSET` of its setup got `OOM`. The setup fills 135 MiB of a share of 144, on one node with a `max_memory` of 256 MiB.

**What was tried.** It did not recur in 12 copies of the test on four cores, nor in about 50 runs of the setup alone, on this build and on 0.1.0. Some of those had flushes of 50 ms, or checkpoints that took 3 s. Runs with slower flushes did not end in time.

**The suspect.** At the end of the setup, the process holds about 60 MiB more than its heap. That takes from the keys' share only if the process is still above the heap's limit after a release, and then it takes most of it at once.
A brief peak could so refuse a write, which would be the known issue that this test is for. The count includes the program's own code. The test build held 185 to 193 MiB, and a release of 0.1.0 held 177 to 186.

**The test is unchanged,** since nothing shows that it is wrong. Next, have its setup print the node's status at a refusal, and weigh leaving the program's code out of what counts as fragmented.
