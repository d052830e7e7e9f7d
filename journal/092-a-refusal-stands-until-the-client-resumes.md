# A refusal stands until the client resumes

2027-01-05

It amends [What a client may send again](002-what-a-client-may-send-again.md).

## The problem

Torture's `greedy` often failed on a busy machine, with a few ordinary puts "refused" well before their timeout, most often on a hot key. We logged a shard's state at its refusals, four times a second at most.
Flow control caused none of some 4,000, and the memory budget a few dozen. Nearly all met a window that was full by *age*, since the followers were short of processor.

Such a refusal should cost only time. But a node refused later writes only to the end of the batch. If the window opened before the next batch, a later write to the same key overtook the refused
one, and the client had to fail that. We had called that error rare. With a hot key and a window that keeps closing, it is not.

## The options

1. **One write to a key at a time.** It holds a hot key to one write in each round trip. Not built.
2. **Go on refusing for a fixed time.** No time is long enough on a starved machine, and clients that send nothing again would pay too. Not built.
3. **The client says when it has seen the refusals.** After a connection's first `ED.RESUME shard`, each `TRYAGAIN` stands for that shard's later writes until the next. The Rust client sends one before a
   connection's first write, and before the first write after a `TRYAGAIN`. It costs no round trip. An older node answers with an error, which the client ignores.

We took 3. A redirection does not stand, since it would go out of date.

## Measured

Eight runs of `edkv torture greedy --short` at once, in the dev build, at a load average of 70 to 130 on 32 cores. Two had 16 cores, four shared two pairs of cores, and two had one core each for the whole cluster and its load.
Each row is one such set.

| | Passed | Failed before the timeout | Ran out of time, after 5 s | Past 256 MiB |
|---|---|---|---|---|
| Before | 4 | 3 | 0 | 1, at 282 |
| With `ED.RESUME` | 7 | 0 | 1, on one core | 0 |
| With that, and large blocks given back as they are freed | 5 | 0 | 2, on one core | 1, at 303 |

A run is classed by its first failed call. With five replicas and their load on one shared core, 0 of 4 runs passed before, 2 of 4 with `ED.RESUME`, and 0 of 4 in the last design.

## What failed

In the run that peaked at 282 MiB, the heap was only 136. The rest had been freed, and the thread that gives memory back took no reading for 0.47 s. So we had each thread give a block of 1 MiB or more back as it
freed the block, while memory was short. Peaks on one core fell from about 218 to 208 MiB, but thousands more calls ran out of time, probably for the page faults. That is the commit "memory: try giving
large blocks back as they are freed", which the next one removes.

## Wrong guesses

That flow control took ordinary writers for heavy ones, or that the budget held them. In the short form neither did to any extent.
