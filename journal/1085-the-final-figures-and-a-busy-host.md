# The final figures, and a busy host

2027-01-08

We set out to measure `1588b089` for 60 s a run. **Only the race got a calm minute.** So [the performance page](../docs/operations/performance.md) takes its latencies from runs of 6 s.
We used two virtual machines of 32 cores. Times are in ms, and *stolen* is the number of cores that the host took. A probe flushed 4 KB five times a second, and *disk* is its longest flush.
No run reported a wrong answer, and we repeated none.

## Pinned loops, in turns

`f01ea370` is from before [the loops took seats](1050-where-a-slow-put-spends-its-time.md). Each build was driven by its own benchmark, and that page's other changes and splitting came in between, so no gain is the seats' alone.

| 6 s | Build | Put p99 | In the worst second | Sync p99 | Cores | Stolen |
|---|---|---|---|---|---|---|
| Plain connections | Old | 0.51, 0.50, 0.53 | 0.6, 0.5, 0.6 | 13.5, 12.7, 13.2 | 8.2, 7.9, 7.7 | 0.01 |
| | New | 0.61, 0.41, 1.01 | 5.2, 0.5, 2.4 | 13.6, 14.2, 13.2 | 7.9, 7.4, 7.8 | Up to 0.01 |
| Nine nodes | Old | 1.16, 1.11, 1.13 | 1.2, 1.1, 1.2 | 13.7, 13.9, 14.1 | 7.9, 7.6, 7.5 | Up to 0.03 |
| | New | 0.95, 1.04, 1.08 | 1.0, 1.3, 1.4 | 13.4, 13.6, 13.4 | 7.4, 7.2, 7.2 | 0.01 |
| 500,000 | Old | 0.91, 0.80, 1.03 | 3.7, 3.6, 9.2 | 14.6, 15.2, 15.2 | 7.8, 7.0, 7.6 | 0.01 |
| | New | 0.62, 0.51, 0.68 | 2.0, 0.6, 0.9 | 13.6, 13.1, 16.3 | 7.8, 6.9, 8.1 | Up to 0.02 |
| A million | Old | 8.8, 3.0, 10.2 | 11.6, 5.3, 14.0 | 27.0, 20.4, 33.0 | 15.7, 14.6, 15.7 | 0.39, 0.03, 0.49 |
| | New | 1.22, 0.95, 6.94 | 1.4, 1.1, 23.8 | 17.7, 17.2, 29.8 | 15.1, 14.8, 15.2 | 0.12, 0.02, 0.92 |

Put p99 fell in every pair through our client. **Plain connections got worse:** two runs of three had a slow second, with the host and the disk calm. We suspect the seats, and did not trace it.
Before these, 3 s of the million on the old build touched the machine's memory. That run had a put p99 of 5.5.

## The race

Over 60 s, a put cost edkv 3,097, 2,663 and 2,594 ns of CPU, and Redis 10,701, 8,658 and 8,353. Long turns are far steadier than short ones: the ratio of the rates was 3.3 to 3.4, where turns of 2 s gave 2.2 to 4.8.
A minute probably includes Redis's rewrites at their true share.

In one turn of 10 s each, a put cost Valkey 12,340 ns, `5e345bc4` 11,497, and the baseline 8,438. They held 2,187, 2,546 and 2,835 MiB, against edkv's 1,963 to 2,022. So in that turn the untuned baseline was faster than `5e345bc4`, although it refused or redirected 4,840 puts.
The race cannot start the baseline by itself. A wrapper made `init` do nothing, and dropped the flags and the settings that the baseline does not know.

## The runs that the host spoiled

After the race, the second machine's host took up to 19 cores for 17 minutes. The generators starved with the servers, so these runs compare nothing. They do show that edkv misses its budget on such a host, as every other server did.
*Miss* means that over 1% of the requests failed or took over 2 s.

| Load | Length | Put p99 | Sync p99 | Sent late, p99 | Missed, millions | Cores | Stolen | Disk |
|---|---|---|---|---|---|---|---|---|
| Kestrel's | 60 s | 121, miss, 148 | 189, miss, 214 | 90, 2,032, 117 | 0, 1.6, 0 | 3.7, 3.6, 3.7 | 7.0, 15.6, 8.4 | 89, 202, 26 |
| A million | 60 s | All miss | All miss | 2,523, 2,163, 2,359 | 87, 87, 79 | 5.4, 4.9, 5.6 | 17.8, 18.8, 17.1 | 79, 84, 77 |
| Plain connections | 60 s | Miss | 320 | 176 | 13 | 6.5 | 15.0 | 37 |
| 500,000 | 60 s | 721 | 721 | 639 | 0 | 6.7 | 15.1 | 38 |
| 2,048 shards on nine nodes | 60 s | Miss | Miss | 2,343 | 17 | 9.0 | 19.0 | 71 |
| The megacity | 60 s | Miss | Miss | 4,194 | 35 | 6.0 | 12.8 | 32 |
| Kestrel's, on the null server | 20 s | 10.6 | 14.7 | 5.2 | 0 | 3.1 | 3.6 | 9 |
| On the baseline | 20 s | 7.6 | 28.4 | 2.9 | 0 | 6.6 | 10.2 | 8 |
| On Redis 8.8, with nine masters | 20 s | 315 | 29.1 | 6.0 | 0 | 8.0 | 10.6 | 111 |
| On Valkey 9.1, likewise | 20 s | Miss | 52.5 | 20 | 1.2 | 7.0 | 12.4 | 83 |

The megacity's four steps left gaps of 1,174, 2,733, 1,059 and 5,808. The run with 30 million keys, on the disk, reached our limit of 170 s and printed nothing.

**One thing here may be ours.** With 10 cores stolen, the baseline had a put p99 of 7.6. With 7 and 8 stolen, today's build had 121 and 148.
The runs were minutes apart, and the baseline's relay ran in another process, so this proves nothing. But a seated loop cannot leave a core that the host has taken. Time seats against no seats on a busy host.

## Not run

Our time ended before a third clean restart, four cores a node, the other shapes, and the chart's points for other servers. We should have had each run wait for a calm host, and give up early without one.
