# Six limits and two trades

2027-01-08

Eight known issues could still lose a put or give a wrong answer. [Earlier readers](980-a-second-reading-after-the-features.md#limits) had found no fix. A fresh reader tried again, and found none either. Nothing here was built or measured.

A fault counts as a *limit* if every design that keeps the other promises has it, although a design may move its bound. It counts as a *trade* if some design removes it at a price.
The limits are now in [the promises](../docs/guide/promises.md#limits-of-the-fault-model), with their arguments.

| Fault | New ideas, and why they fail | Verdict |
|---|---|---|
| Two refoundings with wrong clocks | A record on the operator's machine orders only recoveries that one machine ran. Stopping both helps only once they meet, and lets any given-up machine stop the cluster in use. | A limit, as long as the cluster in use must go on |
| An undone last flush | Comparing the replicas' ends shows nothing: a power cut can tear a majority's writes alike. A second flush catches a disk that undoes one, and misses a disk that undoes two. | A limit. Twice a sync's time on the disk would move the bound by one flush. |
| A transaction over a minute after its watch | A redirection as a challenge: the library follows it without its `WATCH` too. | A limit. The minute is a choice. |
| `FLUSHALL` over an old list | Holding the reply until the other leader is flushed deadlocks a program that flushes one master after another. Flushing the missed shard later deletes what a flush of one node must keep. | A limit |
| Under four messages a lease | None. The test's links are silent for longer than a lease. | A limit. The lease is a choice. |
| A burst larger than the link test | Sending the tail before resigning takes over 6 s for 2 MiB, where promise 2 allows 3 s. A test that fills those 3 s sends gigabytes on a fast link, and is fooled by a longer burst. | A limit. The 2 MiB are a choice. |
| Scans repeat keys after a failover | None beyond [the second port](907-four-faults-that-stay.md#scans-repeat-keys). | A trade. Redis allows the repeats, so no answer is wrong. |
| A node whose links drop large messages gets the lead | A check before each handover misses a fault that begins just after it. Only a reply that waits for durability keeps every acknowledged large write. | A trade. A link has failed, so promise 2 allows the loss. |
