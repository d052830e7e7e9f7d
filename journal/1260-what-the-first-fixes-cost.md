# What the first fixes cost

2027-01-09

`8d601802` and `5756b152` took turns on an idle machine of 32 cores (AMD EPYC), three times each, at Kestrel's load. No run had a miss or a wrong answer.

    edkv bench --start --warm-up 2s --duration 6s
    edkv bench --start --warm-up 2s --duration 6s --driver plain --connections 768

| Client | Build | Put p99 (ms) | Sync p99 (ms) | Cores |
|---|---|---|---|---|
| Ours | `8d601802` | 0.68, 0.62, 0.64 | 12.2, 12.2, 12.2 | 3.8, 3.6, 3.6 |
| Ours | `5756b152` | 0.62, 0.62, 0.64 | 12.3, 11.9, 12.2 | 3.6, 3.5, 3.8 |
| Plain | `8d601802` | 0.52, 0.57, 0.52 | 12.5, 13.3, 13.3 | 7.8, 7.7, 8.0 |
| Plain | `5756b152` | 0.50, 0.68, 0.58 | 12.5, 12.9, 13.2 | 7.7, 7.6, 8.0 |

The ranges overlap, so these runs show no cost. They have no split, fault or `WATCH`. Each bug's page has its cost on those paths.

One cost was seen elsewhere, in single runs on a busy machine. With their old recipes, ioredis's and node-redis's syncs cover every shard, and had a p99 of 88 and 34 ms. With `ED.MARK key SHARD` they had 13 and 8.
