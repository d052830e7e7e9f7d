# A refusal passed for silence

**Found by** a review of the command line.

**How it showed.** With a login that may not recover, `edkv recover` ended with "no node answers". If the user lacked `ED.PLACEMENT`, it did not show the `NOPERM` at all, and `edkv node drain` said that its operation might take effect.

**The cause.** The commands took every error for a node that is down.

**The fix.** If the nodes refuse and nothing has changed, the command gives their `NOPERM`, and exits with 2.

**The test.** `a_command_that_the_nodes_forbid_does_not_say_that_they_are_silent`.

**The cost.** None.
