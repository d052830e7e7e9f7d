# Connections within their limits ended a node that had many peers

2027-01-09

**Found by** independent testing of the operator's tools.

**How it showed.** A node with 42 peers used 965 of 1,024 descriptors. 16 clients and 60 idle HTTP connections then made it exit at its next segment.

**Cause.** Clients keep 16 places, and each port its places for handshakes, even if the peers' share does not fit.

**Fix.** Linux gives out the lowest free number. So a node closes any connection, accepted or dialled, that gets one of the last 24. Only peers get the 16 before those.
That holds whatever took the others. Refusing to start would not cover a cluster that grows later.

**Tests.** `connections_leave_a_node_that_is_nearly_out_of_descriptors_some_for_its_disk` fails without the fix.

**Cost.** One more system call for each connection. Such a node turns operators away too, and logs why.
