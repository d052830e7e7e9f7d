# The work on speed, measured

2027-01-10

This page repeats the tables of [3790](3790-where-the-time-goes-on-one-machine.md) and [3800](3800-a-zone-dies-on-twelve-servers.md) with all of the changes together. Pages 3820 to 3901 say what each gains by itself.

## Twelve servers

The question: do the gains that one machine shows hold on separate ones, above all beside a starved survivor? The method is [the same](3800-a-zone-dies-on-twelve-servers.md#the-method).
Four runs of three deaths each used one set of machines, in the order new, old, old, new. *Old* is `6eb4aff7` with the log lines. *New* is `ef7ba399` in the first run, and `ac821493` in the last. No answer was wrong.

To *starve* a survivor, its node was stopped for 40 ms in 50, from 15 s before the death until 15 s after the return. Each cell has half, 90% and the last, in seconds from the death or from the start.

| Zone a dies, and all survivors are sound | Of | The limit | Old | New |
|---|---|---|---|---|
| Noticing | Shards | 0.15 | 0.16, 0.17, 0.18 | 0.17, 0.17, 0.18 |
| Elected | Shards | 0.21 | 0.22, 0.24, 0.26 | 0.22, 0.23, 0.25 |
| **Serving** | Shards | 0.22 | 0.24, 0.27, **0.31** | 0.23, 0.27, **0.27** |
| Clients' longest gap | Machines | 0.23 | 0.32, 0.33, 0.33 | 0.33, 0.36, 0.36 |
| Loading | Machines | 1.1 | 5.6, 6.0, 6.0 | 3.4, 3.8, 3.8 |
| Catching up | Replicas | 4.8 | 12.4, 13.9, 14.4 | 6.3, 7.8, 9.3 |
| **Leading all its shards** | Machines | 4.8 | 13.3, 14.3, **14.3** | 8.7, 8.9, **8.9** |

A start read 5.3 GB here, and up to 8.2 in later deaths. The median disk gave 4.8 GB/s to direct reads, which the hosts may have cached. Catching up adds 3.7 s at the best link's rate, counted as in 3800.

| The last shard or machine, in each death | Old | New |
|---|---|---|
| Serves again, with no survivor starved | 0.31, 3.1* | 0.27, 0.27 |
| The same beside a starved survivor | 0.95, **over 20, over 20,** 0.76 | 3.4, 4.7*, 4.5, 1.2 |
| Millions of requests missed in the run with three such deaths | 17.2 | 3.0 |
| Has loaded | 6.0, 7.0, 8.8, 9.5, 6.3, 8.5 | 3.8, 4.8, 5.8, 5.6, 4.4, 5.2 |
| Leads all its shards | 14.3, 14.7, 17.8, 19.4, 14.1, 15.7 | 8.9, 8.6, 12.7, 11.1, 10.3, 9.1 |

\* One more survivor had stepped aside, and was waiting for its disk.

| The median machine's eight cores | Computing | In the kernel and the tunnel | Waiting for the disk | Taken by the host | Idle | MB a second |
|---|---|---|---|---|---|---|
| Loading, old | 2.7 | 3.2 | 0.1 | 0.0 | 2.1 | 1,020 read |
| Loading, new | 2.2 | 4.2 | 1.1 | 0.0 | 0.9 | 1,950 read |
| Catching up, old | 2.1 | 1.7 | 0.3 | 0.1 | 3.9 | 194 received |
| Catching up, new | 2.6 | 2.1 | 0.3 | 0.1 | 3.0 | 265 received |

In the deaths with no sick survivor, the median machine's put p99 on the other shards was 9 to 14 ms when calm. Its worst second was 15 ms at the death and 37 at the return with the old build. With the new one, it was 16 and 19 at the death, and **53 and 47** at the return.
So the quicker catching up costs the other shards more in each second, for half as long.

## One machine

`6eb4aff7` and `ac821493` took turns on an idle AMD EPYC of 32 cores, with the files in memory. The host took at most 0.02 cores, and no answer was wrong. Each cell has the three runs in order, in ms.
The commands are [the earlier ones](3790-where-the-time-goes-on-one-machine.md). The fault's has `--pin` and lasts 48 s, and the million's lasts 15 s after a warm-up of 8. The few fixes after `ac821493` were not timed.

| | The limit | Old | New |
|---|---|---|---|
| **A zone dies:** the last shard serves again | 220 | 248, 241, 261 | 247, 243, 256 |
| The other shards' put p99 while it is away | 0.4 | 33, 0.84, 0.88 | 1.2, 0.84, 1.6 |
| The same, from its start on | 0.4 | 3.6, 5.4, 2.8 | 3.6, 2.7, **30** |
| Their worst second's put p99 | 0.4 | 78, 30, 67 | 29, 40, **442** |
| The node leads again, in s | 4.5 | Over 23, 15.3, 12.2 | 11.7, 8.5, 11.5 |
| **The million:** put p50 | 0.15 | 0.88, 0.40, 1.7 | 0.45, 0.72, 0.97 |
| Put p99 | 0.3 | 20, 4.9, 467 | 3.3, 15, 17 |
| Sync p99 | 8.3 | 21, 16, 33 | 15, 19, 21 |
| Cores | 2.6 | 8.86, 8.70, 8.86 | 8.40, 8.73, 8.79 |
| **Kestrel's load, 15 s:** put p99 | 0.4 | 0.63, 0.62, 0.63 | 0.62, 0.62, 0.62 |
| Sync p99 | 8.3 | 11.3, 11.2, 11.3 | 11.3, 11.3, 11.3 |
| Cores | 1.0 | 3.39, 3.29, 3.52 | 3.32, 3.33, 3.44 |
| **The same on plain connections, 10 s:** put p99 | | 0.46, 0.44, 0.42 | 0.45, 0.44, 0.44 |
| Sync p99 | | 11.3, 11.4, 11.4 | 11.2, 11.3, 11.4 |
| Cores | | 7.7, 7.4, 7.6 | 7.1, 7.6, 7.7 |

So the changes and the fixes cost the main job nothing that shows. **At the million, the two builds' ranges overlap,** so this set proves no gain there. Its nine loops computed for 6.3 cores, were in the kernel for 1.8, waited for a core for 0.6, and slept for 0.2. The old build's figures were 6.9, 1.4, 0.6 and 0.2.

Five of the six worst seconds came at the death. **The new build's third run had a bad spell as the node caught up,** with a sync p99 of 774 ms in its worst second. It was not traced, and no run of the old build had one.

## What stands in the way

| Aim | Result | What stands in the way |
|---|---|---|
| The last shard serves within 0.45 s | Met beside sound survivors. **Missed beside a starved one** | That replica is on every commit's path, and must first store all that it lacks. The outages of over 20 s are gone. But where the old build took under a second, the new one took 1.2 and 3.4 s. Those are single runs, and were not traced. The second was before [a fix for just that case](bugs/3861-a-lifted-limit-admitted-a-whole-backlog.md). |
| The other shards stay within twice their calm p99 | Met at the death on separate servers. **Missed at the return, and on one machine at both** | The second of the death on one machine was not traced. Catching up takes a survivor from 85 to 200 MB a second, through the one thread of the tunnel that also carries its clients. |
| A machine leads again within twice the time of reading its data | **Missed:** 8.6 to 12.7 s, against 2.2 to 3.4. Beside sound survivors, it is within twice the limit that includes the link | Loading spends half of the cores in the kernel, mostly [on fresh memory](3840-loading-at-the-speed-of-the-disk.md#what-stands-in-the-way). Catching up begins only then, and runs at the link's rate. |
| The million is within budget on 7 cores | **Missed** | The loops are still full. [Each visit of a shard](3901-what-is-left-of-the-million.md#where-the-time-goes) costs several times what the store does. |

Sixty servers were not tried, since twelve do not meet the first row beside a starved survivor, and sixty had thirteen of those.

## What else got slower

Independent testing found these, on a crowded machine.

- **`edkv home` on all shards,** since they now go in turn. 64 shards took 1.1 s in place of 0.5, and 1,024 took 3.1 in place of 1.0. With a round trip of 40 ms, 256 shards took 5.7 s in place of 0.8.
- **A takeover of 600 shards beside a survivor whose links are narrow.** In nine pairs, the median longest gap was 6.7 s against 3.9. With no writers, or a third of them, the new build was level or better.
  The cause was not found. It is not the floor of 256 KiB. Without [the end of pacing to the dead](bugs/3722-writers-waited-for-a-dead-follower.md) the gaps were shorter, but two or three times as many requests were missed. These runs, too, came before the fix in bugs/3861.

One lead has no find: a shard may fall asleep while it holds the permit to go home. Other shards then waited for up to 0.85 leases.

## Tests that failed on the merged work

The stages of CI first ran side by side, with the testers' clusters, at loads of 150 to 300 on 32 cores.

| Test | Cause |
|---|---|
| `shards_that_cannot_commit_send_their_lagging_voter_whole_batches` | Two changes met: [bugs/3861](bugs/3861-a-lifted-limit-admitted-a-whole-backlog.md) |
| The simulator's fixed seeds | An old bug: [bugs/3980](bugs/3980-a-follower-that-reported-passed-for-silent.md) |
| `a_forced_promotion_loses_a_suffix…` | An old race: [bugs/3970](bugs/3970-a-command-lost-its-cluster-when-that-was-deposed.md) |
| Torture's `sick-node`, with three and five replicas, and `split` with five | A lack of CPU. The node did not step aside in time, and calls were refused during the splits. With all three scenarios on two shared cores, `6eb4aff7` and the new build both fail each in the same way. Side by side with more room, both passed each twice. Nothing synced was lost. |
