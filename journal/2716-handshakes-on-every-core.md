# Handshakes on every core

2027-01-10

## The problem

After a failure, thousands of clients dial one node at once. [One thread did their TLS handshakes](851-a-storm-of-handshakes.md), and a profile showed it busy for the whole wait while the other cores were idle.
The target is 9,000 clients within 1 s on eight cores, with no harm to the puts of those that are connected.

## The options

| Option | Verdict |
|---|---|
| Handshakes on the loops that serve clients | Not built. An RSA signature takes 1 ms, which is a put's whole budget |
| Helpers with the policy `SCHED_IDLE` | Not built. On a full machine they would hardly run, and they share locks with the accepting thread |
| **Helpers with a niceness of 10, which start at the first crowd** | Chosen. The accepting thread keeps 16 handshakes for itself, so a starved pool leaves a node no slower than before |
| Session tickets | Not built. They need a key that the nodes share, and a rule that voids them when an authority changes. Only clients that keep sessions would gain |

## Figures

One node of three had eight cores of an AMD EPYC. 18 Python processes on other cores dialled it 9,000 times in all, and sent `PING`. A quiet client made puts over TLS during the first 0.7 s. The release builds ran in turn.

| Three runs | 0.1.0 | With helpers |
|---|---|---|
| P-256: the last is served after, s | 2.85, 2.46, 2.57 | 1.46, 1.49, 1.44 |
| RSA 2,048: the same | 8.65, 10.25, 8.60 | 2.14, 2.62, 2.29 |
| P-256: the quiet put's p99, ms | 3.4, 1.3, 1.3 | 0.45, 4.6, 0.59 |
| RSA: the same | 1.0, 3.4, 0.77 | 0.76, 4.2, 3.4 |
| The handshakes' CPU with P-256, s | 2.7, 2.4, 2.4 | 3.6, 3.8, 3.7 |
| Time that the host took from the machine in the whole run, s | 1.3, 2.0, 0.3 | 0.1, 6.4, 0.5 |

**The target is missed.** With RSA the signatures alone take 1.3 s of eight cores. With P-256 the node used only three of its cores on average, so the Python clients may be the limit. That was not traced.
The helpers take half as much CPU again as one thread did. The quiet put's p99 varies too much to show a difference.

## What is left

A crowd that then asks for `CLUSTER SLOTS` of 2,048 shards still takes the node's one permit for each reply of 196 kB.
