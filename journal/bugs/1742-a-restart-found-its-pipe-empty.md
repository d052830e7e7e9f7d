# A node that started again found its piped password gone

2027-01-09

**Found by** independent testing of the operator's tools.

**How it showed.** With `--password-file <(...)`, a node that was accused of an old disk exited with `it is empty`. With a named pipe it hung.

**Cause.** The new run read the pipe again. A piped cluster file was read in the same way.

**Fix.** The node copies a pipe to a file in memory, which the next run inherits. A variable would have put the password into every dump of the environment.

**Tests.** `a_restored_node_starts_again_with_what_its_pipes_held` fails without the fix.

**Cost.** The node's helper processes inherit the copy's descriptor. They run as the same user.
