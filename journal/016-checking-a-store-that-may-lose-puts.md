# Checking a store that may lose puts

2027-01-04

`edkv torture` needs a checker for histories of ten million operations in which losing an acknowledged put is legal.
Linearizability checkers reject every such history, so none could be used as it stands.

## The options

1. **Replay the receipts.** Sort the writes by (epoch, index), cut where the store says that it cut, and compare every
   read. This is simple and complete, but it proves only that the store agrees with itself. Not built.
2. **Search for a linearization**, with "lose a suffix" as one more operation that may happen at any time. This is
   complete and trusts nothing. But a loss ties all of a shard's keys together, so the search cannot be split by key,
   and a failover leaves thousands of calls open at once. Not built, and not measured.
3. **Infer from the reads** which writes were lost and how long each must have lived, and look for a few operations that
   contradict a promise. This is sound and O(n log n), and gives short counterexamples. It is not complete.

We chose the third, and shaped the load to make up for what it misses: half of all puts go to fresh keys, and most gets
look at what was written moments ago.

## Should it look at receipts at all?

From reads alone, two lost puts with a survivor between them could be two failures, so a hole in the log can pass. An
epoch in a receipt settles that, but it is the store's word. We measured both on a toy store with one flaw at a time, in
100 random histories of 1,500 operations (`check/tests/model.rs` prints this):

| Flaw | Caught from reads alone | Caught with receipts too |
|---|---|---|
| Loses committed puts | 94 | 96 |
| Leaves a hole in what it loses | 59 | 96 |
| Serves stale reads | 100 | 100 |
| Hides a cut from sync and fate | 82 | 83 |
| Ignores the window | 24 | 40 |

So each rule is applied without receipts and then widened by them. They can add a violation and never remove one. With no
flaw, 1,000 histories raised no alarm either way.

## What surprised us

- One of the hand-made histories that was meant to be legal was rejected: two overlapping puts, both acknowledged, and then
  reads of A, B and A. The checker was right. The first read fixes their order, the second shows A lost, and the third
  brings it back. The test now expects that.
- A client that follows the leader leaves a silent node within 50 ms, and so is a poor witness of stale service. Each node
  therefore has a client that never leaves it.
- On loopback, what a killed process has written to a socket still arrives, which is kinder than a machine that dies. So
  `kill` does both: a plain `kill -9`, and one after 20 ms of silence. In the first full run, the page showed losses at the
  second kind only.
