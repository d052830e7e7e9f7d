# A thread took the signal with it

2027-01-10

**Found by** independent testing of [the last fix](2313-a-signal-just-before-a-restart.md).

**How it showed.** A node got `SIGTERM` within a millisecond of starting again by itself, and served on.

**The cause.** Any thread may restart the node, and the kernel may give the signal to another. If that one has taken the signal and has yet to run its handler, the restart ends it, and nothing is pending for the new program. We did not trace that, but closing it ended the losses.

**The fix.** Every thread blocks `SIGTERM` and `SIGINT`, and the node watches a `signalfd` that it never reads. The thread that restarts unblocks them. A signal then either reaches the handler in that thread, or stays pending and ends the new program.
The handlers remain, so a thread that has not blocked the signals still causes a clean stop.

**The figures.** A lone node's VMClock file reported a restore, a `GET` made the node notice, and `SIGTERM` followed within a millisecond. Both builds ran side by side for 90 s, on four busy cores.

| Build | Signals | Lost |
|---|---|---|
| Before | 1,421 | 16 |
| After | 1,927 | 0 |

**The tests** leave nothing to chance: `a_signal_stays_pending_until_the_last_check`, and `no_thread_can_take_a_signal_to_stop_away_from_the_one_that_restarts`.

**The cost.** One descriptor. The watchdog inherits the mask, so it now outlasts `SIGINT` as it did `SIGTERM`, and still ends with its node.
