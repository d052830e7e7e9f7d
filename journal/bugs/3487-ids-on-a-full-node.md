# Ids on a full node

2027-01-10. **Partly open.**

**Found by** independent testing of the core. None of the three was in 0.1.0, which has no ids, and none loses data.

| How it showed | Cause | State |
|---|---|---|
| `ED.ONCE … EXPIRE` added ids until three full disks had no byte left, and one replica stayed behind even after `FLUSHALL` | A full disk took any small id, since "the data bounds the deletes". Nothing bounds new expiries. | Fixed. A small id now needs a write that shrinks the data, or room in the shard's overdraft. |
| With 2,048 shards, a full node took 126 MiB of ids, and passed `max_memory` | Each shard may overdraw by 64 KiB, and no limit covers the node | Open |
| Pops with ids cannot drain a queue that has filled the disk | The id holds the job, so the pop frees nothing until the id expires | Open |

No fix of the last two was tried. The second needs an overdraft that the node hands out, as it does its other memory. A smaller one for each shard would refuse a small shard's deletes.

**The tests** are in the store's `ids.rs`: `a_full_disk_takes_many_ids_only_with_writes_that_shrink_the_data`, and the two expected failures after it.
