# A spare connection under BBR

2027-01-10

## The problem

Without a zone, [sync p99 was 37 to 50 ms](2980-the-failure-work-measured.md) under BBR, against a budget of 20.

`ss` showed that a bundle opens its second connection only when the first window has collapsed. By our count that takes three round trips to connect, and five more to widen from ten packets, with a copy of all that was on the way going first.
Once in each direction, that is about 1% of a run of 26 s. `ss` also showed that a collapsed connection stays at four packets for as long as it is idle, since BBR ends its probe only on traffic.

## The change

Under BBR, a bundle with more than four packets on the way opens a spare. The spare gets the traffic first, until its window is twice the load. The same rule wakes a connection that has collapsed. It is off while packets are lost or a queue shows.

The model found one more fault. A hundredth of the room was left for headers, which is too little in a window of a packet or two, and the bytes that spilled over waited for a round trip. At least 40 bytes are now left.

| In the model, which connects at once | Longest delay, ms |
|---|---|
| No spare | 40 |
| A spare | 16 |
| A spare, and room for the headers | At most 10, with a round trip of 8 |

A listener that refuses further connections is now dialled less and less often, down to once in 5 s.

## Figures

`24a31d73` and `aeae9e80` took turns on an otherwise idle machine, with [the first page's method](2780-a-link-is-a-bundle-of-connections.md#method) and packets of 1,500 bytes. The figures begin 2 s after the zone's death. No answer was wrong.

| | 0.1.0 | Now |
|---|---|---|
| BBR, 23 s: the worst zone's sync p99, ms | 154, 176, 166 | 15.6, 15.6, 15.8 |
| The same: p99.9 of all syncs | 215, 218, 219 | 20, 22, 32 |
| Reno with 0.5% loss, 9 s: failed requests | About 2 million | 0, 0, 0 |
| The same: the worst zone's sync p99 | Timeouts | **46, 44, 42** |

The spare was not measured by itself on real packets: other work lies between this build and the one that had 37 to 50.

## Not done

- Ten minutes without a zone were not run, and nor was BBR with loss.
- Bundles still [lose puts more often at 16 kB a second](2940-a-second-reading-of-bundles.md#bundles-made-it-worse). That was not measured again. A lead: copies that are already in a further connection's socket go on crossing the narrow link, and a reset of that connection would drop them.
