# Busy shards took all the memory for windows

2027-01-10

Superseded by [3402](3402-turns-at-the-memory-went-unused.md), which replaces this turn and mends the four waits below.

**Found by** the simulator's drawn seeds: `memory`, seed 35269502304422. A shard made no write durable for 19 leases, again and again. Nothing was lost.

**The cause.** Once a node's windows fill their share of memory, each shard may use only an equal part. A write that is larger than that part waits until the windows are within their share again.
Two shards with floods of large values took what they freed at once. The third, whose window was empty, looked only at each heartbeat, and hardly ever at the right moment.
The trial had a follower with a hung disk, and we first suspected that follower's credit and its snapshots. A print of each refusal showed the budget.

| Option | Verdict |
|---|---|
| Let an empty window take one write | Every shard could then take the largest write at once, so memory has no bound |
| Count the waiting write in the node's usage | Sound, but it needs another counter that all threads share |
| **Give the shard a turn in the node's budget for large writes** | That budget can already let one shard write at a time |

**The fix.** A shard that has been refused for two leases keeps other shards' large writes out until it has written, or for one lease. It must then starve for two more before it does so again, since the memory may be held by something that waiting does not free. Small writes never wait for this.

**The tests** are that seed, and one of the budget's turn.

**A second reader** found no loss, wrong answer or breach of memory in this fix, nor in [the last](3004-a-crawling-leader-took-a-second-tail.md). By reading, it found four ways in which large writes can still wait. None is mended:

- The rest of two leases is for each shard. If waiting frees no memory, three starved shards can take turns and keep the others out. It should be for the node.
- A turn that lapses wakes nobody if every shard then sleeps, so the others wait until their own deadlines.
- A small request with a large effect never passes its turn on, so the others wait for the whole lease.
- A shard gets no turn while other writes keep its window from emptying, or keep resetting the time of its starvation.
