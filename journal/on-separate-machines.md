# On separate machines

One machine cannot lose power under one node, give two nodes different clocks, or carry ten times Kestrel's load. So
these runs used virtual machines (AMD EPYC, 8 cores and 32 GiB each, Linux 6.18), with delay added between zones: a-b
4 ms, a-c 6 ms and b-c 8 ms, and 4 to 8 ms to zones d and e. Timing was the default throughout.

They are a poor likeness of a data centre in two ways. Every packet goes through a tunnel in user space, which uses the
machine's own cores. And processors can differ by a factor of two from one machine to the next. So each speed below
stands beside the floor, measured on the same machines.

## Power loss, and clocks that jump

64 shards, one machine for each zone, and a further one for the load, with no delay added between it and any zone. The
load was Kestrel's: 150,000 puts, as many gets and 3,000 charges a second, for 90 s. Every node leads its share of the
shards, so each fault hits leaders and followers at once.

| At | With 3 replicas | With 5 |
|---|---|---|
| 6 s | a loses power for 4 s | a, and half a second later d |
| 20 s | b falls silent, loses power, and is back after 4 s | b and e |
| 36 s | The clocks of a and c jump forward an hour, and b's back | e with a, and d with b |
| 40 s | Each jumps two hours the other way | The same |
| 44 s | c loses power for 3 s, and starts with a clock that is an hour slow | The same |
| 58 s | The clocks jump back to the right time | The same |
| 64 s | Every machine loses power for 6 s | The same |

A power loss kills the processes without closing their connections, and drops every write that was not flushed. The
witness was deleted too, as a reboot would. Each node's log shows that it came back as a new incarnation.

These are all the runs that were made. `029ceae` is from before replication went on a beat, and `e8ff675` from after.

| Commit | Replicas | Puts sent a second | Syncs that succeeded | Writes lost | `LOST` | Longest loss | Calls with no majority | Verdict |
|---|---|---|---|---|---|---|---|---|
| `029ceae` | 3 | 148,735 | 302,175 | 1,443 | 1,423 | 33 ms | 1,641,855 | all kept |
| `029ceae` | 5 | 148,612 | 307,108 | 87 | 379 | under 1 ms | 1,610,760 | all kept |
| `e8ff675` | 3 | 148,702 | 302,461 | 543 | 1,432 | 4 ms | 1,580,109 | all kept |
| `e8ff675` | 5 | 148,646 | 307,463 | 694 | 2,460 | 5 ms | 1,580,115 | all kept |

- The machines carried the load, at 50 to 77% of their cores, tunnels included.
- No election followed a jump of a clock. The first run had one with no fault near it: a's leaders of two shards stepped
  down and won again, a second before the last jump. Its cause was not found, and the later runs had none.
- After all had lost power, every shard served again within 6 s of the restart, with no operator. Most of that went on
  reading back several million keys.
- A node that had lost power led all its shards again within 7 s of its restart on `029ceae`, and 4 s on `e8ff675`.
- In the last run, 4 of 65 handovers back home failed at first. The old leader won again, and the next attempt worked.
  All four came about half a second after the returning node had started, while it was still catching up on its
  other shards. The likely cause is that its vote waited for a busy disk, but that has not been shown.

To repeat it, on each node and then on the load's machine:

    edkv serve --cluster cluster.toml --node a0 --data /var/lib/edkv --insecure
    edkv torture load run.record --cluster cluster.toml --duration 90s
    edkv torture check run.record --faults faults.txt

Meanwhile cut the power with the hypervisor or `echo b > /proc/sysrq-trigger`, and move the clocks with `date -s`.
[torture.md](../docs/torture.md#a-cluster-on-other-machines) says what goes in `faults.txt`.
