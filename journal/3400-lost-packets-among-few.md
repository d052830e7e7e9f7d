# Lost packets among few

2027-01-10

## The problem

On [24 machines](3021-deputies-and-stragglers.md#on-24-servers), a zone stepped aside at a loss of 10%, and not at 2%. On one machine's wire, with three nodes and an MTU of 1,500, it does at 2%.

A link counted as lossy only if it had resent two packets in the last lease. Two thirds of the links had to count, in five readings in a row.
Those servers had 8 to 16 peers, and packets of up to 60,000 bytes. A server of the sixty handled 21,000 packets a second, in both directions and with its clients. So we reckon that a link carried 30 to 100 packets in a lease. The links' own counts were not recorded.
With 100, a link that loses 2% resends two in 60% of the readings. Six of eight links then do so in a third of them, and five such readings in a row come about once in a minute and a half.

`vitals/loss_tests.rs` joins the verdicts of 24 nodes, and loses each packet by chance. With 50 or 100 packets, it shows what the machines did.

## The options

| Option | Verdict |
|---|---|
| Judge each link by its last 400 packets | A burst of 200 ms would stay in five readings, and so move the shards. A well node would [stay away for longer](2760-a-sick-node-steps-aside.md#wrong-guesses). Not built |
| Judge the sum of all links | The links to one lossy zone are half of every other node's. Not built |
| **The sum says that packets are being lost now, and each link's last 400 packets that most links lose them** | Chosen, beside the old rule |

The sum counts only from 1% and four packets, even while writers wait. At 0.2%, one node's last 400 packets can have three losses and its peers' none, by chance alone. That was reckoned, and not run.

## Figures

The leases until a node of the lossy zone stepped aside: the median and the last of 160 nodes, in 20 seeds of 300 leases. A lease is 0.2 s, and *never* means not within that minute.

| Peers, and packets to each in a lease | 2%, before | 2%, now | 10%, before | 10%, now |
|---|---|---|---|---|
| 8, 300 | 5, 8 | 5, 5 | 5, 5 | 5, 5 |
| 8, 100 | Most never | 6, 12 | 5, 5 | 5, 5 |
| 8, 50 | Most never | 8, 18 | 5, 7 | 5, 5 |
| 16, 30 | Most never | 10, 17 | 5, 17 | 5, 6 |
| 8, 20 | Most never | **136, never** | 260, never | 6, 7 |
| 2, 100 | 197, never | **27, 200** | 5, 5 | 5, 5 |

No node returned and left again while the loss lasted. Under the old rule, three did in the last row.
A loss that every link had moved nothing, in 40 seeds of each row, at eight rates from 0.1% to 5%, whether or not writers waited.

So the target of 2 s is met at the median and missed by the last node, where a node sends its peers 2,000 packets a second. At 1,000 it takes many seconds, which stays a known issue.
This was not run on separate machines again.
