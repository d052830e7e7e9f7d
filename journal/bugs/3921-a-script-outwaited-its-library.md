# A script outwaited its library

2027-01-10. **A part stays open.**

**Found by** independent testing of [the fix for scripts that take a number](3754-a-script-lost-the-number-that-it-took.md). The followers were frozen for 7.5 s under a durable script that added a fare. Its client gave no name, had the timeout of 6 s that the manual asks for, and sent the script again. The fare counted twice in three of three runs. `6eb4aff7` said `UNKNOWN` after 2 s. A script imitated the library.

**Cause.** Every script had come to wait as a pop does, which is over 10 s where the library has no budget. A node cannot tell a number that a script has taken from one that it has counted.

**Fix.** Such a write waits only for as long as a command may be held, which is 5 s. That covers a script, a transaction that reads, `BITFIELD` and `SETBIT`, unless they pop or return a string.

**Cost.** In a stall of over 5 s, a number that a script has taken is replaced by `UNKNOWN`.

**What stays open.** A write that pops or returns a string still waits over 10 s, as in `6eb4aff7`, where the same steps count twice if the script returns its sum as a string. A limit of 5 s would lose jobs of clients that have no timeout, and a node cannot tell those from the others. It was not tried.

**Tests.** `a_write_that_may_only_count_is_answered_before_a_library_without_a_name_times_out`, and the expected failure `a_script_that_returns_a_string_is_answered_before_a_library_without_a_name_times_out`.
