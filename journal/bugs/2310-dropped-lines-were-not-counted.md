# Dropped lines of a monitor were not counted

**Found by** independent testing of the promises.

**How it showed.** A `MONITOR` showed 4,800 of 100,000 commands, and `monitor_dropped_lines` was 0.

**The cause.** The sum of the threads' counts left that field out.

**The fix.** The sum has it, and names every field, so that a new one cannot be forgotten.

**The test.** `the_lines_that_monitors_missed_are_summed_over_the_threads`.

**The cost.** None.
