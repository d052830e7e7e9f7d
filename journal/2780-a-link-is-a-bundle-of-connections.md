# A link is a bundle of connections

2027-01-10

## The problem

With a zone down, each sync depends on one TCP connection in each direction. Under BBR, `ss` showed its window at four packets for 200 ms about every ten seconds, with megabytes unsent.
Under Reno, 0.5% loss at 8 ms allows one connection 19 MB a second with packets of 9,000 bytes, and 3 MB with 1,500. The load needs 25.

## Method

Three nodes of two cores each, in network namespaces, with real packets delayed by 4 to 8 ms. Zone a dies, and 250,000 puts and 3,000 syncs a second go on for 23 s, with every answer checked. The two that are left are 8 ms apart.
Each cell has three runs on a quiet machine of 32 cores, in turn with 24a31d73. Times are sync p99 in ms. This machine does not allow CUBIC in a namespace, so that was not run.
The runs used a script with a wire like [the lab's](2781-a-wire-for-the-lab.md). `edkv bench --start --puts 250000 --congestion-control bbr --faults 1s:die:a` is the nearest command.

## The options

| Design | BBR | BBR, 0.5% loss | Reno, 0.5% loss, 9,000 bytes | The same, 1,500 bytes |
|---|---|---|---|---|
| One connection (24a31d73) | 180, 174, 166 | | 2.5 to 3.1 million requests fail | Nearly all fail, in one run at 100,000 puts |
| One connection, set to BBR afresh every 5 s | | 46, 37, 38 | | |
| A bundle, first policy (the commit "Spread a busy link over several TCP connections") | 20, 22, 60 | 83, 83, 72 | 37, 36, 36, and none fails | 49, 49, 47, and none fails |

**Choosing the algorithm for each socket.** Setting it again restarts BBR's clock, so the probe never comes, and BBR survives loss. That was tried from outside, on the old build's sockets. It needs no new format, and under loss it beat the first bundle.
But it overrides the operator's choice, defeats the probe by which BBR shares a path, and does nothing where an ordinary user may not choose BBR.

**Giving each shard a connection, and moving it.** This was the first lead, and was not built. A move reorders a shard's messages, so snapshots, releases and the simulator would each need a rule, and one hot shard would still have one window.

**Numbered segments below the frames.** Chosen. The listener gives on each byte once and in order, so nothing above changes, and the simulator has nothing new to produce. The price is that a lost packet still holds up the whole link for a round trip.

## What was wrong at first

- *Keeping to the strand that was last used, and skipping one that repairs a loss.* Under BBR with loss, the good strand is nearly always repairing one, so bytes went to cold strands whose pace was slow. Skipping gains nothing, since the stream waits for the hole anyway. The widest strand now goes first, and BBR's pace bounds what it gets.
- *Beginning a bundle only once the link was busy.* One run had a stall of 220 ms. It was not traced. By reading, a link that wakes into a probe had taken 128 KiB before its second look, and no strand can join until those have passed. The first look now comes after 4 KiB.
- *Dating an acknowledgement by the look that found it.* The model showed that this doubled the wait for the last bytes before a pause.
- *Giving the sockets two windows at most.* On a machine whose host stole a fifth of its cores' time or more, up to 1.3 million requests failed. The old build was not run there, so the cause is unproven. But in the model, a thread that runs every 40 ms could not fill the path. The allowance now follows the thread's longest recent pause.

## What is not measured

The figures above are the first policy's. The final one had no quiet machine: three runs of the policy between them lost 43 to 180 s of processor time to the host, and mean nothing.
It ran for ten minutes without a zone, at 40,000 puts a second, under BBR and under Reno with 0.5% loss. No request failed, and no answer was wrong. Both clusters shared four cores of a crowded machine, so sync p99 was 67 and 82, beside a put p99 of 14 and 15. The worst seconds had 268 and 295, and were not traced.
So the target of 20 ms through ten minutes is not shown.

## The cost while all is well

Under Reno with no loss, and on loopback, a link stays plain, and costs two system calls for each 64 KiB and for each 100 ms of sending. Under BBR every distant link with traffic is a bundle, which copies its bytes once more at each end.
With all zones up, the same program was run with and without bundles, by holding it to version 3:

| Load, under BBR | With | Without |
|---|---|---|
| 250,000 puts a second, first policy: cores | 3.05, 2.87, 2.95 | 3.01, 2.88, 2.86 |
| The same: thousands of packets a second | 77.5, 77.7, 77.2 | 76.6, 76.4, 77.2 |
| The same: sync p99.9 | 22, 15, 15 | 135, 19, 21 |
| 600 puts a second of 64 KB, 1 ms apart, on a busy machine: cores | 1.22, 1.25 | 1.16, 1.15 |

So large values cost 5 to 8% more. The dialler could share their bytes, as its packets do, and the listener could read a segment's body straight into the frames' buffer.
