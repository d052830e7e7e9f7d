# Lanes that size themselves

2027-01-04

A node had a fixed number of lanes, which followed `--threads`. The benchmark passed a small `--threads`, so we had never
measured the default of six. No fixed number was right. These are single runs of 6 s at Kestrel's load, through our client, on two machines:

| | Lanes | Put p99, ms | p99.9 | Cores |
|---|---|---|---|---|
| 3 replicas | 6 | 0.42 | 0.68 | 7.1 |
| | 3 | 0.40, 0.41 | 0.77, 0.65 | 6.1, 6.4 |
| | 1 | 0.38 | 0.51 | 5.2 |
| 5 replicas | 6 | 1.50 | 2.3 | 10.8 |
| | 2 | 0.46 | 1.0 | 9.5 |
| | 1 | 0.46 | 0.63 | 8.9 |

And at 1,000,000 puts a second a node's lanes take about two cores.

## Options

- **By the traffic**, such as a lane for every so many entries a second. Both ends would come to the same number, but the
  constant would be one machine's. Not built.
- **By the processor time that the lanes use.** It suits any machine, TLS and large values. Built in `9a990a0`:
  `spread.rs` adds lanes within 50 ms, and takes one away every 2 s.

Nodes may then disagree, so only a leader chooses. A follower goes to whichever lane reads its letters. That also pairs the
lanes of nodes that hold different shards, which the old dealing did not. It replaces [resting](035-resting-on-one-lane.md),
since an idle node needs one lane.

## What it brought with it

**More lanes made more work.** At 1,000,000 puts a second they settled at five a node and 7.0 to 7.5 cores, where three had taken
about 5.5 on another machine. Each had a quick beat of its own. So the beat now slows by 0.5 ms for each further lane, and they settle at
four and 6.5 to 7. With one lane it could instead be quicker: the p99 of a sync alone was 9.3 and 9.5 ms at 0.5 ms, and 9.0 at
0.25, with the slow beat halved in all three. Halving that gained only 0.1 to 0.3 ms, and would double a large cluster's packets, so it stayed.

**Memory rose from 460 MiB to 690.** mimalloc gives a page back to the thread that first filled it, and a lane that had gone
out of use never allocated from its pages again. With that turned off it was 510 to 540. We expected the queues that a backlog
had stretched to be the rest. They now shrink (`664d24c`), but that made no difference that we could see, and the last 80 MiB are unexplained.

**A shard could bounce** between two lanes that each saw a reason to pass it on. It now stays for a heartbeat.
