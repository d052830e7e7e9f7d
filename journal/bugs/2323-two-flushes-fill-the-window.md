# Two flushes fill the window

2027-01-09

**Found by** independent testing of slow disks. It is open.

**How it showed.** With flushes of 120 ms on every disk, one serial writer was held for most of the time. Nothing was lost.

**The cause.** A write is confirmed only after a second flush, so that a disk that undoes its last flush cannot hide a loss. An entry also waits for the write ahead of it.
So it commits after up to four flushes, and a shard takes no write while its oldest is `window.age` old.

| Build | Flush | `window.age` | Waits of over 0.1 s in 15 s, with one change of home |
|---|---|---|---|
| `8d601802` | 120 ms | 250 ms | 1.0 s |
| `8d601802` | 240 ms | 250 ms | 10.1 s |
| `1465a900` | 60 ms | 250 ms | 0.4 s |
| `1465a900` | 120 ms | 250 ms | 10.4 s |
| `1465a900` | 120 ms | 600 ms | 2.5 s, in two waits |

Each row is one run on a busy machine.

**Why it stays.** Without the second flush a loss could pass unreported. A longer default window would let one failure erase more puts than the documents promise. We tried neither.

**The test.** `puts_go_on_while_each_flush_of_every_disk_takes_under_the_windows_age` is expected to fail.
