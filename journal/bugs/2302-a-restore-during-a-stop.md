# A restore during a stop

**Found by** a review of [the fix for lost time during a stop](2204-a-stopping-node-started-again.md).

**How it showed.** A node got `SIGTERM`, and its VMClock device then reported a restore. The node started again, and served on. By reading, so did a lone node that was accused while it loaded its data.

**The cause.** Only one of the three places that restart a node looked for a signal.

**The fix.** The signal's handler sets a flag, and the one function that replaces the process checks it last. That function also kills the watchdog, so a restored machine that exits sends no death notice for its original.

**The test.** `a_node_that_is_restored_while_it_stops_does_not_start_again`. The lone node has no test of its own.

**The cost.** None. A signal in the instant between that check and the new program is still not passed on.
