# A check before every new leader

2027-01-10

After a death notice, and in a stop, any earlier check of a follower's links would do. A follower whose links had since begun to drop large messages could lead, and lose the next large write.

| Option | Cost | What is left |
|---|---|---|
| Each node checks every link every few seconds | 32 KiB for each peer and period, on idle and narrow links too | Faults that are younger than the period |
| **A check at the death notice, and before a stopping leader's handover** | One round trip in a failover after a crash, shared by all shards | A faulty follower that alone has the last writes |

The round trip was not measured. A stopping leader asks all its followers at once, takes any that has passed after half a lease, and waits for none beyond a lease.
The request used to wait behind entries, while the leader took more writes. It is now a control message.
