# Where the tail came from

2027-01-04

Two tails were unexplained. Plain connections had one second of 17 to 140 ms in most runs, and at 1,000,000 puts a second p99
was 2.5 to 3.2 ms though no thread looked full. Unless it says otherwise, each figure here is a single run of 6 to 20 s, and
machines differed. [A later page](113-earlier-figures.md#the-figures-of-0a9bd3e) has repeated runs of the outcome.

## The bad second was mostly the load's

A throwaway build logged every slow put with its generator and its node, while the scheduler's accounts were read every 20 ms.
In each long episode, **one generator was slow towards all three nodes**, and the floor had such an episode too. A generator slept between
turns, which left it 80% busy. It then needed only a slower core, or a light thread that Linux had parked on its own, to fall behind.

| Plain connections | Put p99, ms | Sent late, p99 |
|---|---|---|
| Ten generators that sleep | 0.7 to 3.7 in six runs, and 14, 124 and 127 | 0.3 to 14 |
| Sixteen that sleep | 3.1 | 2.2 |
| Ten that never sleep | 0.25 to 0.66 in five, and 83 in one | 0.12 to 0.15, and 2.2 |
| **Eight that never sleep** | 0.31 to 0.80 | 0.14 to 0.20 |
| Those, with `--pin` | 2,000 or misses, in all three runs of 60 s | 3.6 to 4.0 |

So this gain is the benchmark's and not the server's, and the floor and Redis get the same generators. We were sure that pinning
would remove the last episodes. It made them permanent, under the old server too, and we do not know why: perhaps those cores
lay far from the servers'. A generator still has too little to spare, as five replicas and surges show. It should be rewritten
without a task for each request. [A later page](050-the-core-that-the-disk-interrupts.md) does that, and explains the pinning.

## Threads slept on locks

Timing every wait showed client threads waiting for shards' locks for 11 s in 9, between them, while lanes had held those for
0.4. They were waiting for each other. The lock sleeps after a few tries, a sleeper on an idle virtual core is slow to wake, and the lock is now and
then handed to it. We had [tried spinning before](042-fetching-keys-side-by-side.md#also-tried-and-dropped), but only at a load where everything was full.

| | Sleeping | Spinning |
|---|---|---|
| Plain, put p99 and p99.9, ms | 0.43, 2.0 | 0.35, 0.94 |
| 1,000,000 puts a second, with 2 cores or more stolen | 8.4, 21 | 5.1, 10 |

A thread now spins for as long as `--linger`, which is zero on a small machine, where the holder may need the core.

## The rota measured the wrong thing, twice

[It asked](041-a-rota-for-client-threads.md) how long a pass over a thread's connections takes. That hid a thread that was nearly full of
commands, which no batching makes cheaper. And it counted a billing connection that speaks every 80 ms like a busy one, so
Kestrel's load kept a second thread polling on each node.

| Rule | 750,000 puts/s: put p99, ms | Kestrel's load: cores |
|---|---|---|
| The pass alone | 1.25 | 7.9 |
| And half a thread for commands at most (`67ef43b`) | 0.60 | 7.9 |
| And each turn judged by how soon it followed the last (`e471a78`) | 0.34 to 0.36 | 5.1 to 5.3 |

A wrong guess: we let a full thread report more need than it has (`dc9edc3`), so that few heavy connections would each get one.
Nodes went to six threads that kept sleeping, and were woken on the generators' cores. At 1,000,000 puts a second p99 was 4 to 59 ms,
and `685281e` took it back.
