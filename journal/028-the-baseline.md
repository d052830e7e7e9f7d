# The baseline

2027-01-04

**Commit `e036d1c`** is the first that did Kestrel's whole job. Nothing in the node had been tuned: it sent and flushed
whenever it had anything to send or flush. Every later version is measured against it.

The machine was a 32-core virtual one that ran nothing else: three nodes of five client threads each, the relay that
puts 4 to 8 ms between zones, and the load. Each figure is the range of three runs of 10 s.

    edkv bench --start --duration 10s --warm-up 2s --target edkv,floor
    edkv bench --start --duration 10s --warm-up 2s --target edkv,floor,redis --driver plain

| | Put p50, ms | Put p99 | Put p99.9 | Sync p99 | Cores | Resident, MiB |
|---|---|---|---|---|---|---|
| edkv, through our client | 0.35-0.40 | **2.11-2.53** | 3.9-4.3 | **9.9-10.8** | 9.7-10.0 | 526-545 |
| The floor, the same | 0.24-0.27 | 0.48-0.59 | 0.62-0.87 | | 3.0-3.1 | |
| edkv, plain connections | 0.56-0.89 | 6.3-43.8 | 48-73 | 12.3-15.1 | 12.5-12.8 | 478-489 |
| The floor, the same | 0.44-0.47 | 3.5-12.9 | 13-46 | | 5.5-5.6 | |

No answer was wrong and none was missed. Redis Cluster with three masters could not carry the load, and missed more
than 2.4 million of 3 million requests in each run; later comparisons give it nine.

So sync met its budget from the start, and put did not. Two numbers said where to look: the three nodes made about 7,000
flushes and sent 110,000 packets to each other every second, and they used three times the floor's CPU.

## Later: one benchmark for both

The lab soon wrote cluster files and asked questions that this commit does not know, so for a while we ran it under its own benchmark and client. That compared three things at
once. But its `edkv dev` still starts it, and today's `edkv bench --addr` drives it like any other cluster. [`benchmarks/run`](../testing/bench/scripts/run) now does that, and meters its nodes from `/proc`.
