# An empty node exited on a full disk

2027-01-09

**Found by** independent testing of a recorded load.

**How it showed.** The node exited with `cannot write identity.partial`, and stayed down once there was room.

**Cause.** Loading a directory waited for room, but joining a cluster did not.

**Fix.** Joining tries again each second too.

**Tests.** `an_empty_node_on_a_full_disk_joins_once_there_is_room` fails without the fix.

**Cost.** None.
