# What the third fixes cost

2027-01-09

`8d601802` and `aa218b45` took turns, three times each, with [the earlier commands and kind of machine](1260-what-the-first-fixes-cost.md). No run had a miss or a wrong answer.

| Client | Build | Put p99 (ms) | Sync p50 (ms) | Sync p99 (ms) | Cores |
|---|---|---|---|---|---|
| Ours | `8d601802` | 0.72, 0.66, 0.64 | 8.8, 8.6, 8.4 | 12.9, 12.5, 12.4 | 4.1, 3.8, 3.6 |
| Ours | `aa218b45` | 0.66, 0.64, 0.64 | 9.4, 9.0, 9.0 | 13.6, 13.3, 14.0 | 4.1, 3.8, 4.0 |
| Plain | `8d601802` | 2.64, 3.81, 0.66 | 8.9, 8.8, 8.6 | 14.6, 16.3, 14.8 | 8.8, 8.1, 7.9 |
| Plain | `aa218b45` | 1.53, 0.61, 1.37 | 10.2, 9.3, 9.3 | 17.8, 15.0, 15.7 | 9.1, 8.1, 8.0 |

A sync takes about 1 ms longer at its p99, [as before these fixes](1656-what-the-second-fixes-cost.md). The puts' ranges overlap.
