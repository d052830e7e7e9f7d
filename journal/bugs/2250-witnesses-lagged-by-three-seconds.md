# Witnesses lagged by three seconds

2027-01-09

**Found by** a review of [the argument for old disks](../1590-old-copies-and-stopped-clocks.md#what-is-open).

**How it showed.** On six nodes, a shard's three disks were copied, a put was synced, and every node was killed half a second later. The shard's machines booted from the copies. In three runs of five, nobody accused them, and a get missed the put.

**Cause.** A sighting waited for the next gossip, twice a second. The witness then saved it with the other small files, every 2 s.

**Fix.** A gossip neighbour is told of a new flush every 100 ms. A witness saves new sightings after a pause of 200 ms, or of four times as long as its last save took. The same steps then stopped the shard in five runs of five.

**Test.** `a_witness_saves_its_sightings_several_times_in_two_seconds`. Only the runs above cover the quicker reports.

**Cost.** While a peer writes, a node saves one small file ten times as often. Each gossip connection has a timer of 100 ms. No sync waits for either, and we timed neither. No format changes.

**What is left.** The last 0.3 s. Only [a wait in each sync](../2005-witnesses-small-restores-and-pending-recoveries.md#witnesses-lag-by-three-seconds) could close that, so it stays a known issue.

We have now run that attempt against old disks, with the kill straight after the sync. These are the runs, of three, in which the put was lost with no report:

| Killed | With this fix | With the attempt too |
|---|---|---|
| The shard's nodes | 3 | 0 |
| Every node | 3 | 2 |

So the attempt works only while a witness stays up. To close the rest, each sync would also wait for a witness's flush. We did not build that, and this is no proof.
