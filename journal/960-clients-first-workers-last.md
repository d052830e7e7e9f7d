# Clients on the first loops, workers on the last

2027-01-08

It follows [Loops that do everything](770-loops-that-do-everything.md#what-falls-short). All figures are single runs of 2 or 3 s on otherwise idle virtual machines of 32 cores, with the builds taking turns.
Each table is from one machine. The machines differed by up to half, and the put got cheaper between the tables, so compare only within a table.

## Why a put cost twice as much on four cores

We had blamed the shards' cache lines. The control is to run four clusters of one core a node at once, which share nothing but the machine.

| Pipelined puts | Thousands a second | CPU, ns a put |
|---|---|---|
| One cluster of one core a node | 1,015 | 2,930 |
| Four such clusters at once | 1,863 together | 5,650 to 6,920 |
| One cluster of four cores a node | 2,024 | 4,970 |

**So most of the doubling is the machine's.** Its cores are probably threads of half as many real cores, and share a cache, but we did not find out which matters. The four clusters also had four times the keys.

Sharing shards has a cost too. With one loop for clients and two for workers, the same machine carried 1,865 at 3,690 ns, and with four mixed loops 2,322 at 4,420. Both runs had the later lag described below.
But that one loop is then full, and two of each kind carried only 1,760. So a full node still uses every loop for both kinds of work.

## The design

- **Connections fill the loops from the first, and workers from the last.** Where the two meet, replication's time counts as room that clients do not have.
- **Each kind is timed by itself.** Replication's time used to be whatever was not spent on clients. That included the sleeping and waking of the clients' loops, so plain connections added workers. Each worker costs about 0.15 of a core.
- **Sleeping and waking are not work,** since a busier loop does less of both.
- **Spare loops go all at once.** One used to go every 2 s. Three seconds after a burst, four workers took 0.85 of a core for work that one does in 0.4.
- **No loop is kept for the work that it causes.** Kestrel's clients took 0.63 of one loop, and 0.42 of each of two. That sum is over the limit of 0.75, so a second loop stayed for good.
- **A loop that hardly sleeps counts as full,** however little of a core it gets. Before, a loop with under half a core never got company.

| | Cores before | After | Put p99 before, ms | After |
|---|---|---|---|---|
| Kestrel's load | 3.7, 3.5 | 3.5, 3.3 | 0.80, 0.80 | 0.78, 0.74 |
| On 768 plain connections | 8.8 | 7.6 | 0.77 | 0.46 |
| A million puts and a million gets | 11.8 | 12.3 | 3.8 | 9.4 |

Sync p99 rose by about 1 ms in the first two rows, to between 13.1 and 13.7. In the third it rose from 18 to 24, and the generators were 2.1 and 6.8 ms late at p99.
Four cores a node carried 2,957 and 2,219 thousand pipelined puts a second before, and 3,032 and 2,452 after. One hot shard carried 1,218 before and 1,102 after.

Without the rule about a loop's own work, separating the kinds **lost** at Kestrel's load: 4.7 and 4.4 cores, against 4.3 and 4.0, with the same p99.

On a last machine, whose host was busy at times, four cores a node carried 1.24, 2.63 and 1.19 times Redis's pipelined puts, and one hot shard 1.78, 1.79 and 2.63 times. Both targets are 3.
While that host was calm, Kestrel's load took 3.8 cores, plain connections 7.7, and the million 12.3, with a put p99 of 0.82, 0.46 and 5.6. While the host took three to five cores, plain connections and the million fell far behind.

## What lost

The code is in "server: try fixed numbers of loops, a lock that backs off, and a later lag".

- **One loop for everything** took 2.9 cores at Kestrel's load, but its put p99 was 1.09 and 1.22.
- **A waiter that backs off** from a lock it has just waited for, so that the holder keeps the shard's lines. A hot shard went from 819 to 1,109 thousand. Once a pipeline's commands shared one hold of the lock, it went from 1,102 to 907.
- **A limit of 0.85 for a loop,** in place of 0.75, changed nothing on plain connections. It saved the million 0.5 of a core in one calm run, which is too little evidence.
- **One loop for a hot shard's clients** carried 822 thousand at 2,870 ns, where three loops carried 1,102 at 4,010.

We did not build these two:

- **Running each shard's part of a pipeline on that shard's loop.** Other clients could see a pipeline's writes out of order.
- **A client that divides its connections by loop.** Its packets multiply by the number of loops. At 20,000 packets a second and 20 µs each, a second set costs a node 0.4 of a core, which is about what sharing shards costs.

## What is left

- **Flow control leaves a tenth of a full node unused.** With no syncs, entries come in a burst every 10 ms. A worker that needs 5 ms for a burst reports that as a queue, although it then rests.
  Counting only the lag beyond 10 ms gave 3,117 and 2,883 thousand puts a second, against 3,032 and 2,452, and a p99 of 7 and 9 ms, against 14 and 13. We did not test it beside syncs or in the overload simulator. [A later pass](1040-after-the-reply.md) did, and built it.
- **Followers use as many workers as their leader does.** A node that only follows cannot ask for more.
- **Plain connections are mostly the kernel's.** Two loops at 0.82 carried a node's 100,000 requests a second, and one loop could not. So 4.5 cores are out of reach on such a machine.
