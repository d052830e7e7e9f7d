# What a split cannot show

2027-01-09

We tried to fix three known issues of splits. Each attempt is a commit, and `Remove four attempts that failed` takes them out. No second reader has checked the arguments yet.

## A fixed key in a scan or a feed

In `Try: refuse a scan or a feed of a split shard unless it says SHARD`, a plain `ED.SCAN key 0` or `ED.FEED key` gets `SPLIT`. Our own clients, and the name of the present stream, are exempt. Both tests of the known issue then passed.

But programs that had right answers stopped for good:

- The two tests that take the documented steps of `8d601802` failed: `the_scans_of_all_parts_list_each_key_once` and `a_consumer_that_asks_for_the_slots_afterwards_finds_the_stream_of_each_part`.
- So did a program that reads back a split cluster which `8d601802` had stored. It scans each present shard.
- By reading, the visitor of `testing/promises/scans.py` would repeat its scan for ever, since those documents say to start again after `SPLIT`.

**The two runs.** Shard 0 has been split, and `k` is in its lower half.

| One run | The other run |
|---|---|
| A program follows "Programs that visit every shard" of `8d601802`. It scans through `k`, then asks `ED.SLOTS k`, and then scans the other half. | A program lets `k` stand for the former shard, which the same page warns against. It scans through `k`, and ends. |

Until the scan's last reply, every node gets the same bytes. That reply is then one of three:

| Reply | The first program | The second |
|---|---|---|
| The half | Right | Misses keys |
| Both halves | [Counts keys twice](bugs/1773-the-scans-of-all-shards-repeated-keys.md) | Right |
| An error, or a wait | Stops for good | Told |

Only the first row keeps what the release documents. For `ED.FEED k` and `XREAD`, the first program is the guide's first example, which follows one key. A refusal that ends after one try tells nothing to a consumer that retries.
So no fix exists that keeps the released programs working. A release that may break them could use the attempt.

## An old scope that marks after its put

Such a scope syncs from its put's receipt. In `Try: let the receipts of an old client's puts cover the family`, that receipt names the family in its index, as the client's marks do. The known issue's test then passed.

But that client compares a put's index with the index in `LOST`. The Python client of `8d601802` reported a put as lost which a get still returned, in three runs of three. Without the attempt it was right in all three.
The other fields are no better: the client takes a second history for a recovery, and keeps the receipt with the lowest epoch.

**The two runs.** In one, a scope puts `k`, marks `k`, and syncs, while its program reads the other half with a Redis library. In the other, one scope puts `k` and syncs, and a second scope of the same client marks `k` and is dropped.
The other half is down, and the nodes get the same bytes. To fail both would stop the syncs of a sound shard's own puts for as long as another shard is down, although the promises are per shard. To refuse the mark would end `mark_all` for that client.

## A loss where there was none

In `Try: take a new census for every mark of a split shard`, a mark waits for any failover of a relative that is under way, for up to 2 s. A sync then reported no cut for a leader that had died just before the mark.

But a connection's replies keep their order, so puts waited for replication. With zones 8 ms apart, and development builds in turn:

| A put behind a mark, median in ms | Without | With the attempt |
|---|---|---|
| | 0.40, 0.37, 0.37 | 18.6, 19.4, 19.4 |

That breaks the promise that puts return before replication, with no fault at all. And the known issue's test still failed, since its shard is down for longer.

**The two runs.** In one, a shard's machines die before the mark. In the other, they are cut off from the mark's node, their leader takes a put that billing reads, and they die before any has flushed it. They return with the same disks.
Success would confirm a lost put in the second run. To withhold every receipt until they are back would stop the other half, whose puts and marks earn those receipts. So the sync says `LOST`, which [has always meant](../docs/guide/promises.md#4-one-history) that something may have been lost.
