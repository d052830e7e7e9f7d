# Socket.IO published through random nodes

2027-01-10

**Who found it.** A repeated run of the compat tier.

**How it showed.** Once, `socket_io_s_sharded_adapter_broadcasts_through_a_failover` heard a random half of its 200 messages in order, and then the rest.

**The cause.** The test took one probe that arrived as a sign that the publisher knew the slot's leader. While ioredis has a dead master for a slot, it sends each command to a random master. A probe can reach the leader by luck, and half of the next messages then get `MOVED`. The manual lists that reordering among the library's faults.

We inferred this from the pattern and from ioredis's code, since 40 more runs passed. With the dead master put back in the publisher's map, 10 of 12 runs failed with the same pattern.

**The fix.** The publisher reads the slots again after the probe. With the same forcing, 0 of 12 runs failed. The messages and the check are unchanged.

**The cost.** None.
