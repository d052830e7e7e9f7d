# A rota for client threads

2027-01-04

> **Superseded in part** by [Where the tail came from](048-where-the-tail-came-from.md): what the rota measures.

[The first rule](027-keeping-client-threads-awake.md) let each client thread decide for itself: at 90% busy, pass a third of
the connections to one under 70%. With 768 plain connections, three threads and no polling, it once gave a put p99 of
194 ms while using only 6.5 cores of its nine. Busy means time spent on turns, which leaves out the event loop, so a thread
with no time to spare shows 83 to 94%. It could stay saturated and never pass the mark. And nothing ever evened out two
threads that were both under it.

So one `Rota` now sees every thread's load. How many are on duty follows the
total, and the busier shed connections to the idlest, by each connection's measured share. It is plain arithmetic, so a
model of it runs in the unit tests. That model found a hole at once: a saturated thread beside one at 69% looked even
enough. Now the fuller a thread is, the less difference it tolerates.

## How many threads

More threads give slack, but one that polls takes a whole core, and these machines get much worse for everybody once about
21 of their 32 are busy. The figures are single runs of 12 to 15 s, on several machines, some with a busy host.

| Rule | Kestrel's load, our client: cores | Plain: put p99, ms, and cores | 1,000,000 puts/s: put p99, ms |
|---|---|---|---|
| Join at 80%, stay 5 s (`e341f9a`, `04411da`) | 8.5-8.6 | 1.2-58; 12.2-13.7 | 0.45-0.94 |
| The same, held to three threads | | 0.57; 11.2 | |
| Join at 85%, stay 1 s, or 10 s if recalled (`6ba0296`) | 8.7-9.2 | 2.0; 12.9 | |
| And not while a pass takes under 400 µs (`839217a`) | 6.3-7.3 | 2.8-3.8; 12.4-13.2 | 5.7-9.4 |
| Under 250 µs | 6.7-7.5 | 0.9-2.3; 11.3-11.5 | 2.9 |
| Under 170 µs | | | 0.67 |

The second column showed that being busy is not the same as being needed. Our client keeps one thread 70% busy with a few
connections and small batches, and if the thread had less time it would only get larger ones. What a request waits for is
one *pass* over the thread's connections. So a thread's load counts only as far as that pass is long.

The last column showed the opposite: at ten times the load three threads had short passes and still a long tail. The two
cases have about the same pass, so no one threshold serves both. `985d5b2` kept 250 µs, and let the first thread carry
75% but each further one only 60%.

That was a guess, committed unmeasured, and it was wrong. At 1,000,000 puts a second p99 stayed at 2.5 to 3.2 ms, and plain
connections got a fourth thread. In alternating runs they had a p99 of 5.0, 35 and 59 ms on 13.8 to 14.4 cores with it, and
1.2, 1.8 and 44 on 11.4 to 13.0 without. `eef09fe` took it back. All these numbers come from one kind of machine, shared with its load.

## What it did not mend

We cannot show that the rota is better than the first rule for plain connections. That had a p99 of 0.52 to 0.97 ms under an
earlier load generator, and under the present one 0.77 with a worst second of 60, in one run. The best plain run of all was
held to three threads. On a machine shared with the load, a ceiling may serve better than any rule.

Most runs with plain connections still have one second with a p99 of 30 to 140 ms. In the runs where we logged the rota,
it usually did nothing in that second, no turn was slow, and requests were being *sent* late. The load's ten threads are
80% busy, and some were saturated for seconds. So we suspect the load, slowed by our polling on the other half of its
core. But the floor has no such second, and we have not proved it. Pausing the processor between polls made no difference.
[A later page](048-where-the-tail-came-from.md) traces that second, and changes what the rota measures.
