# A signal just before a restart

**Found by** a review of [the fix for lost time during a stop](2204-a-stopping-node-started-again.md).

**How it showed.** A node got `SIGTERM` in the last millisecond before it started again by itself, and served on.

**The cause.** After [the last check for a signal](2302-a-restore-during-a-stop.md), the handler still swallowed one.

**The fix.** From that check on, the handler ends the process. Once the new program runs, the default action does.

**The test.** `a_signal_after_the_last_check_ends_the_process`.

**The cost.** None.

**What is left.** On a busy machine, independent testing still lost 21 of 341 signals that it aimed at that millisecond. Probably the kernel gives the signal to a thread that does not run again before the process is replaced.
Restoring the default action just before the restart lost 7 of 516. Blocking the signals in every thread was not tried.
