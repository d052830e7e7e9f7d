# A second reading of bundles and the wire

2027-01-10

A second reader tried to break [bundles](2780-a-link-is-a-bundle-of-connections.md) and [the wire](2781-a-wire-for-the-lab.md). Every run was on a crowded machine.

## A narrow link loses puts

`edkv torture --short --replicas 3 --wire sick-leader` gave 52 answers of `LOST`. Held to version 3 it gave 115 and 70, and 0.1.0 gave 39 and 33. So the loss is older than bundles.

At 16 kB a second, the wire's queue holds two full packets, and drops the rest. `ss` showed the leader's small connections in TCP's backoff, with no acknowledgement for up to 1.8 s.
The followers wait only while bytes arrive, and the connection for entries also pauses for some hundreds of milliseconds. That is taken to be what frees them to elect. The relay drops nothing, and so never showed it.
It is now a known issue, with an expected-to-fail test. A cure might count the packets that arrive out of order as a sign of life.

## Bundles made it worse

A bundle took a narrow path for a stuck connection, opened two more, and sent bytes again. Now, while the first strand has a long queue, it carries everything alone, and a plain link with such a queue stays plain.

The trial narrows the leader's links, puts one value in each of four shards, and syncs them. Times are seconds until the last answer.

| Link and value | No bundles | Bundles before | Bundles now |
|---|---|---|---|
| Reno, 256 kB/s, 256 kB | 4.6, 4.6, 4.6 | 5.7, 6.3, 7.0 | 4.5, 4.6, 4.6 |
| BBR, the same | 4.5, 4.6 | 5.2, 8.5 | 4.6, 4.6, 4.6 |
| Reno, 64 kB/s, 100 kB | 9.2, 9.3 | 16.3, 16.6, 28.4 | 9.2, 9.5, 9.6 |
| BBR, the same | 7.3, 7.6 | All four lost, in one run | 8.3, 8.5, and 9.2 with one lost |
| Reno, 16 kB/s, 20 kB: runs with a loss | 4 of 21 | 2 of 6 | 7 of 15 |
| BBR, the same | 8 of 21 | 6 of 6 | 13 of 15 |

So the speed is mended, but **at 16 kB a second bundles still lose puts more often**, clearly so under BBR. By reading, a link that is already a bundle fills its other strands within milliseconds, and the smoothed round trip takes some hundreds to show the queue.
Under Reno the two were equal (4 of 9) in the one series that switched only bundles off. Leaving the rule off while the first strand was relieved, and beginning bundles whatever the queue, gave like figures.
With a zone dead and 0.5% loss under Reno, at 40,000 puts a second, sync p99 was 39 and 39 ms with the rule, and 50 and 42 without.

## Also found

- The fuzz target failed clippy, and so would have failed CI. It is mended. It ran 200,000 random inputs under a stand-in for libFuzzer.
- Open, by reading: a listener with no descriptors to spare for strands is dialled again every 100 ms, with a whole handshake, while the link is short of room.
- Open, seen once without bundles: a leader that was stopped with 1 MB to send at 16 kB a second gave up after 10 s, and reported its writes.

## Tried in vain

These ran before the change above, on the wire, with every answer checked.

- Torture's `death-notice`, `upgrade`, `certificates` and `sick-zone`, and `kill` with five replicas and 420 open files.
- `empty-disk`, and a benchmark with loss, a throttled node and a crash, while single busy connections were reset (26) or black-holed (10). The benchmark's nodes stayed under 110 MiB.
- The wire's tests print `SKIPPED` and pass without user namespaces, and without `/dev/net/tun`. An algorithm that is not allowed gives the same kind of error.
- The test of `send_all` passes, built by itself.
- By reading only: a revoked certificate on any strand ends the whole bundle.

## Changed tests

None was weakened. The test of `send_all` only wraps its writer, and the containers' tests share the code that reports a skip. The model of a bundle now also draws long queues.
