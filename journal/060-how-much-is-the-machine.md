# How much is the machine

2027-01-05

[The figures of `0a9bd3e`](113-earlier-figures.md#the-figures-of-0a9bd3e) are far better than those that we had published for `f801fcc`. **That is no gain of ours.** Between the two we mended bugs and tidied, and did nothing
for speed. The host of the virtual machine was quieter. These are the same commands, three runs each, with put p99 in ms:

| | `f801fcc`, on a busy host | `0a9bd3e`, on a quiet one |
|---|---|---|
| Five replicas | 1.4, 0.54, 1.5 | 0.26, 0.26, 0.30 |
| The same, on plain connections | 8.8, 21, 2.5 | 0.18, 0.19, 0.24 |
| Surges, on plain connections | 8.9, 13, 4.3 | 0.19, 0.18, 0.33 |
| Their floor | 7.6, 0.25, 0.32 | 0.16, 0.15, 0.18 |
| 1,000,000 puts a second | 1.1, 11, 1.2 | 0.18, 0.17, 0.49 |
| 1,500,000 | 67, a miss, 51 | 1.2, 0.36, a miss |

Half an hour before the good runs, the two commits took turns at Kestrel's load, twice each for 8 s, while the host took about a core. The new one had 0.90 and 0.89 ms, and the old one 0.87 and 1.15.

Stolen time does not show all of it. The third round of targets had as little as the first two, yet five replicas on plain connections took 13.9 cores where they had taken 8, and an idle node
3.5% of one where it had taken 1.0. We guess that neighbours share the caches, or the other halves of the cores. We cannot see that from inside.

We could publish the worst that we have seen, or the best. We publish every run of one sitting, each beside its floor, and point here. A service that needs 1 ms should have cores of its own.

## Two things that were the benchmark's

**We had overstated the gain over the baseline.** Under its own benchmark and client it had a put p99 of 2.0 to 2.5 ms, and 32 to 62 on plain connections. [Under today's](028-the-baseline.md#later-one-benchmark-for-both) it has 0.5 to 1.5,
and 0.7 to 1.6. Some of that is the host again, but its plain figures were probably mostly those of generators that fell behind. Like for like, the server's p99 is two to six times better, and not five to two hundred.

**Durable puts at 300,000 a second** had a p99 of 346 ms in the last sweep, and we had not traced it. It came back twice, at 270 and 379 ms, and nearly all of it was requests being sent late. With eight generators and not four
it was 58 and 23. They now get eight (`84afe20`).
