# Cheaper or rarer checkpoints

2027-01-05

The checkpoint thread takes 6% of a put's CPU under [the spread load](086-caching-freed-blocks.md#figures), and about 12% with values of 4 KiB. That bounds what either idea can save.

**Cheaper.** A record was copied three times before the kernel had it. `78e81fc` removed one copy. The thread went from 0.32 µs a put to 0.31, which is within the noise: its cost is the first read of
each cold record, and the kernel's copy. The change stays because it also removes a buffer.

**Rarer.** With `LOG_PER_CHECKPOINT` at 4 instead of 2:

| Log for each byte of checkpoint | CPU for a put, µs | Of which checkpoints | Restart with 2,000,000 keys, s |
|---|---|---|---|
| 2 | 5.49 | 0.31 | 1.91, 1.85, 1.88 |
| 4 | 5.35 | 0.18 | 2.03, 2.02, 2.04 |

The run was too short for the longer log to reach its full size, so the restart would in the end be slower still. That is not worth 3%, and the constant stays.

**Past the page cache.** We timed `O_DIRECT` [again](053-three-ideas-that-gained-nothing.md), this time by the writer's CPU, with a small program that overwrites a file and flushes each write:

| CPU for one flush, µs | 6 kB | 30 kB | 150 kB | 750 kB |
|---|---|---|---|---|
| Through the page cache | 29, 36 | 44, 44 | 62, 59 | 146, 105 |
| `O_DIRECT` | 31, 31 | 33, 32 | 26, 33 | 37, 40 |

Under Kestrel's load flushes are of the first two sizes. At the last it would save about 2% of a put, and every restart would have to read the whole directory from the disk. It was not built.
