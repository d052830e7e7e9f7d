# Putting milliseconds between processes on one machine

2027-01-04

## The problem

Everything that edkv claims is about zones 4-8 ms apart, and we develop on loopback. The delay has to come from outside
the serving code, or we would be measuring a build that nobody runs. It has to be exact, too: the target for a sync is
within 3 ms of the round trip, and a round trip passes through the delay twice. The same mechanism must cut single
links, in one direction, so it has to know who is calling.

## The options

- **`tc netem` and `iptables`.** Exact, and a cut drops real packets. But they need root and kernel modules, and they
  change the whole machine, so neither a new user's `edkv dev` nor tests that run side by side could use them. Not built.
- **A relay that sleeps in its poll.** A poll's timeout is rounded up to a millisecond, as tokio's timers are.
- **A relay that is woken by a `timerfd`.**
- **The same at `nice -15`**, on the guess that the relay's tail came from waiting for a core.

The last three differ by a line or two, and were run in turn, twice, with
`cargo run -p edkv-lab --example relay_bench`. The table gives the microseconds by which one direction exceeded the
3 ms asked for, as p50 / p99. They include the loopback hop that is there without a relay too: 25-61 at p50.

| Relay | 1 connection | 32 connections, 1,000 messages/s each | Those, beside 430-570 MB/s of bulk |
|---|---|---|---|
| poll timeout | 581 / 3,989 and 486 / 8,787 | 284 / 1,556 and 320 / 10,820 | 239 / 3,675 and 278 / 14,643 |
| `timerfd` | 124 / 3,348 and 141 / 3,145 | 143 / 3,138 and 128 / 1,451 | 144 / 630 and 152 / 935 |
| `timerfd`, `nice -15` | 114 / 225 and 156 / 2,576 | 169 / 2,685 and 165 / 784 | 186 / 3,977 and 241 / 16,058 |

The machine was a 32-core virtual one, busy with other work, and its host was taking time from it. The p99s are mostly
that: in the same runs, a thread that did nothing but sleep for 1 ms woke 151 to 4,501 microseconds late at p99. So
only the medians decide anything here. In three earlier runs the `timerfd` relay had medians of 83-99, 163-195 and
210-328, and p99s of up to 17 ms.

## The choice

The `timerfd`. It adds about 0.1 ms each way, and never delivers early. Priority bought nothing, so that guess was
wrong. Flat out, four threads carried 2.1-3.6 GB/s, and small messages beside that were 0.5-1 ms late. A benchmark's
sync latency includes this error twice, so it errs against edkv.

A cut holds bytes and does not drop them, because the two ends are real TCP streams, to which a gap would be corruption
and not loss. Real TCP also delivers everything once a link returns. If the sender closes during the cut, what was held
is dropped: otherwise a leader that was cut off and killed would replicate from the grave when the cut healed.

## What went wrong

The first version read the clock and then the socket. Bytes that came in between were delivered early. The tests
passed; the benchmark found it, when a lateness came out negative.

A thousand nodes make about 10,000 connections, each of which costs the relay two descriptors, and our limit was 20,000 a
process. So a large cluster's listeners are dealt over several relay processes. The first try with 1,002 nodes, at low
priority on a machine that was already saturated, ran out of descriptors all the same and was not ready after a minute.
Two things could have done that: the relay took every redial to a node that had not started yet, and up to 1,024 accepted
connections could queue for each starved worker. Now the nodes start before the relay listens, and that queue holds 32.

After that, 1,002 nodes with 1,024 shards, confined to 8 cores, were ready in 12 s, and the lab's own process held 10,545
descriptors. Cutting off a zone took 7 ms. That run had a lease of 2 s and a heartbeat of 250 ms, to fit those cores. With
the default timing we have run only 300 nodes, on the saturated machine: they were ready within 12 s once, and once
not within 22 s. [A thousand came later](051-a-thousand-nodes-on-one-machine.md#the-relay-was-starved), and there priority did matter.

## What it does not imitate

The relay accepts a call even when the link is cut or the node is down, so a dialler never sees a connect fail or hang.
It sees silence, or a close. There is no jitter and no packet loss.
