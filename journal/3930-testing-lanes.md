# Testing lanes

2027-01-10

## The problem

[Lanes](3880-lanes.md) begin at about 240,000 commands a second, so no test on real nodes had them. The client's own tests of them had no refusals, and none mixed them with [the link for durable keys](bugs/3723-plain-puts-waited-behind-durable-keys.md).

## The options

| Option | Verdict |
|---|---|
| A flood in a test | Two busy cores cannot be relied on to reach that rate. |
| A setting | Users would have no use for it. |
| **A hook, `EDKV_FORCE_LANES`,** as for the pretended version | Chosen. The node keeps two loops, and divides its shards at any rate. The client needs no hook: a `batch_time` of 20 ms makes 200 calls a second pay for a lane. |
| **Drawn runs of the router against a model of a node** | Chosen, in `router/order_tests.rs`. They fail if a queue changes links with calls in flight, or if only immediate links revoke tickets. |

## What a flood showed

Independent testing ran three clients against real nodes, with lanes on by load alone. It made over 100 million puts, gets and scripts, and checked the order of each key's calls, and that no synced value went back.
The faults were resets, held and late packets on single links, changes of `durable_keys`, splits, handovers, restarts, kills, pauses and partitions. No answer was wrong.

A lighter load found two faults of the link for durable keys: [3930](bugs/3930-durable-keys-waited-for-a-leader-that-was-cut-off.md) and [3931](bugs/3931-durable-keys-failed-on-a-full-node.md).
