# What ending the losses cost

2027-01-10

## The question

The fixes of [2500](2500-one-clock-for-each-request.md), [2560](2560-an-import-writes-to-a-standby.md) and [2580](2580-only-a-lack-of-progress.md) touch the path of every put, and the choice of a leader. None was timed by itself. Did they together slow a put, or a failover?

## The method

`24a31d73` and `5cd45374` took turns, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. Each build used its own `edkv bench --start --warm-up 2s`, with the flags below. These runs are short, so they can show a large regression and no small one.
No answer was wrong. Only the two faults had misses: 63 to 74 a run, with either build.

| Load | Figure | 0.1.0 | This build |
|---|---|---|---|
| `--duration 8s` | Put p99, ms | 0.65, 0.69, 0.65 | 0.61, 0.69, 0.66 |
| | Sync p99, ms | 12.9, 13.0, 14.0 | 12.7, 13.5, 13.2 |
| | Cores | 3.8, 4.0, 3.9 | 3.6, 4.1, 4.0 |
| `--driver plain --duration 6s` | Put p99, ms | 0.60, **3.09**, 0.55 | 0.45, **1.53**, 0.48 |
| | Sync p99, ms | 13.9, **21.9**, 15.4 | 13.5, 15.7, 16.0 |
| | Cores | 8.1, 8.3, 8.4 | 7.9, 8.5, 8.3 |
| | Stolen cores | 0.02, **1.06**, 0.03 | 0.01, 0.06, 0.02 |
| `--node-cores 1 --puts 1000 --gets 0 --syncs 100 --flood 3000000 --data /dev/shm --duration 6s` | Thousands of puts a second | 840, 767, 615 | 755, 702, 779 |
| `--event kill --duration 4s` | Longest gap, ms | 44, 48, 54 | 55, 49, 48 |
| `--event freeze --duration 4s` | Longest gap, ms | 244, 244, 237 | 230, 234, 234 |

The host stole at most 0.01 cores in every other run. An earlier set of runs printed no figures, by a mistake in the command that picked them out.

A third set compared `24a31d73` with `13e20978`, which has the second readers' fixes, by the commands of [the performance page](../docs/operations/performance.md). That page has the new build's figures. The host stole under 0.02 cores.

| Load | Figure | 0.1.0 | This build |
|---|---|---|---|
| Our client | Put p99, ms | 0.64, 0.74, 0.63 | 0.62, 0.63, 0.64 |
| | Cores | 3.8, 4.2, 3.8 | 3.9, 4.0, 3.8 |
| 768 plain connections | Put p99, ms | 0.58, **1.20**, 0.52 | 0.58, 0.59, 0.67 |
| | Cores | 8.2, 8.2, 7.8 | 8.1, 8.1, 8.3 |
| A crash | Longest gap, ms | 50, 50, 48 | 50, 45, 46 |
| A machine's death | Longest gap, ms | 233, 244, 234 | 230, 232, 234 |
| A clean restart | Longest gap, ms | 19, 18, 20 | 20, 19, 18 |

So the 2.9 to 10.8 ms that [2402](2402-the-last-checks.md) measured on plain connections did not recur with either build.

## The answer

No difference shows. The flood's runs spread by a quarter, so a cost of a tenth there would not show either.

## The size

The aim was fewer lines for these families, and only marks and splits met it. Each guess went, but its rule, the code for a cluster that is not yet finalized, and the unit tests beside them are longer.
