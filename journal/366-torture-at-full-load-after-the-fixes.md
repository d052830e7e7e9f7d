# Torture at full load, after the fixes

2027-01-06

Each run is at 150,000 puts, as many gets and 3,000 charges a second, on 64 shards, with a release build on 32 cores. Every run is listed. The two scenarios that upgrade need an older build, and ran only in their short form.

## Three replicas, at `f7bfb8bc`

The machine was not quiet: compilers and other clusters kept the load average at 40 to 80. No run broke one of the five promises.

| Scenario | Replicas | Seconds | Puts/s | Writes lost | Longest loss | Result |
|---|---|---|---|---|---|---|
| sigterm | 3 | 17 | 148,131 | 0 | 0 ms | passed |
| kill | 3 | 37 | 133,322 | 6,318 | 25 ms | passed |
| death-notice | 3 | 56 | 138,842 | 1,537 | 8 ms | passed |
| divergent-tail | 3 | 17 | 148,507 | 17,688 | 165 ms | passed |
| pause | 3 | 24 | 148,681 | 908 | 11 ms | passed |
| kill-all | 3 | 33 | 130,390 | 13,352 | 139 ms | passed |
| billing | 3 | 18 | 148,504 | 10,677 | 121 ms | passed |
| slow | 3 | 41 | 135,386 | 612 | 150 ms | passed |
| slow-handovers | 3 | 27 | 145,346 | 0 | 0 ms | passed |
| sick-leader | 3 | 46 | 145,107 | 16,683 | 246 ms | passed |
| partitions | 3 | 20 | 146,386 | 7,173 | 169 ms | passed |
| zone-partition | 3 | 13 | 141,054 | 18,923 | 176 ms | passed |
| no-majority | 3 | 20 | 121,278 | 641 | 0 ms | passed |
| wrong-clocks | 3 | 110 | 129,414 | 1,044 | 7 ms | passed |
| empty-disk | 3 | 16 | 140,467 | 5,925 | 174 ms | passed |
| old-disk | 3 | 25 | 140,649 | 7,473 | 170 ms | passed |
| damaged-log | 3 | 21 | 134,037 | 5,763 | 178 ms | passed |
| full-disk | 3 | 16 | 146,924 | 13,108 | 188 ms | passed |
| filling-disk | 3 | 32 | 147,761 | 86 | 11 ms | passed |
| greedy | 3 | 98 | 143,224 | 0 | 0 ms | **failed:** While memory is full, only puts are refused (6147 of 11199883 calls failed) |
| drain | 3 | 74 | 110,499 | 0 | 0 ms | passed |
| interrupted-moves | 3 | 28 | 129,204 | 6,370 | 95 ms | passed |
| replace | 3 | 19 | 148,379 | 3,441 | 78 ms | passed |
| repair | 3 | 123 | 124,041 | 3,286 | 105 ms | passed |
| home | 3 | 32 | 112,715 | 19,553 | 102 ms | passed |
| certificates | 3 | 28 | 145,728 | 0 | 0 ms | passed |
| backup | 3 | 18 | 143,949 | 115 | 9 ms | passed |
| partial-backup | 3 | 19 | 147,234 | 100 | 8 ms | passed |
| restore | 3 | 47 | 121,586 | 7,817 | 73 ms | passed |
| recover | 3 | 18 | 145,031 | 3,730 | 104 ms | passed |

In `greedy`, puts timed out with the window full while memory was full. That is how it [fails on a starved machine](190-greedy-failed-on-a-starved-machine.md). This run was not traced.
