# What the second fixes cost

2027-01-09

`8d601802` and `e2cad299` took turns, three times each, with [the earlier commands and kind of machine](1260-what-the-first-fixes-cost.md). No run had a miss or a wrong answer.

| Client | Build | Put p99 (ms) | Sync p50 (ms) | Sync p99 (ms) | Cores |
|---|---|---|---|---|---|
| Ours | `8d601802` | 0.60, 0.67, 0.61 | 8.4, 8.7, 8.3 | 12.2, 13.2, 12.2 | 3.5, 4.2, 3.5 |
| Ours | `e2cad299` | 0.67, 0.61, 0.63 | 9.1, 8.9, 9.1 | 13.3, 14.0, 13.3 | 3.9, 3.7, 3.8 |
| Plain | `8d601802` | 3.25, 0.84, 0.53 | 8.5, 8.6, 8.5 | 14.0, 13.6, 12.9 | 7.6, 8.0, 7.4 |
| Plain | `e2cad299` | 0.57, 0.76, 0.80 | 9.3, 8.9, 9.3 | 15.1, 14.5, 14.8 | 8.0, 7.5, 8.2 |

A sync takes about 0.6 ms longer, and 1.1 ms at its p99. The likely cause is the flush of the file `confirmed`, which was not timed by itself. The puts' ranges overlap.
