# A node that started again found its port held by its own watchdog

2027-01-10

**Found by** CI on a crowded machine: `a_restored_node_starts_again_with_what_its_pipes_held` waited 90 s for a node that had gone. The test then passed 70 times in a row, also with 16 copies on two cores.

**Cause.** A node serves clients before it starts its watchdog. Between `vfork` and `exec`, the child has copies of the node's listeners. A restore that was noticed in that moment found no watchdog to stop, and started the node again, which exited with `Address already in use`.
The failed run's log was gone, so the match is inferred. With `strace -f -e inject=setpgid:delay_enter=1500000`, which holds the child in that moment, the same test met that error in its first run.

**Fix.** The child starts under the lock that a stop takes, and none starts after a stop.

**Tests.** Two in `child_slot.rs`, which fail if the child starts outside the lock. The end-to-end test is unchanged, and now passes under that `strace`.

**Cost.** A restart may wait for one `exec`.
