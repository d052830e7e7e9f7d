# A disk for each node

2027-01-08

## The question, written before the runs

On 32 cores, all nodes shared one disk and one set of cores. A returning node [stalled the others' flushes](1061-large-restarts-and-a-shared-disk.md): sync p99 was 150 to 280 ms, and the run with 30 million keys
collapsed on the disk. Put p99 was [20 to 280 ms for seconds after a return](1060-the-megacity-at-full-size.md#what-is-left).

**Is that edkv's fault, or the shared machine's? With a disk and cores for each node, what do a crash and return, and a zone's loss, cost at the peak? Does every answer stay right through
real power losses and partitions? And what does one machine of eight cores carry in budget?**

The layouts must match the earlier ones, so that only the machines differ: three servers of eight cores for the megacity and the steady rates, and then nine for the 30 million keys.
Six smaller machines send the load, and one records and checks the promises. The network is tunnelled, so the null server runs on the same machines. The budget there is a put p99 within 1.25 times
the null server's, and a sync p99 under 20 ms.

**We do not ask whether 60 machines carry five million puts a second.** That question must wait until the targets on one machine are near, and they are not.
