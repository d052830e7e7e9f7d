# Torture compared the epochs of two shards

2027-01-10

**What showed.** CI failed in torture's `split`, with five replicas: "waited 90s for b0 to take a put: it serves 3 busy shards". Every promise about data was kept, and the load ran at its full rate throughout. The same tree had passed before.

**The cause is in the test.** Before its last fault, the scenario waits until `b0` has acknowledged a put, so that the partition is sure to trap some. It took the numbers and epochs of the shards that `b0` serves, and looked for a receipt with such an epoch in the load's list for that number.
But the load keeps its first 16 numbers through splits, and each stands for a hash tag. With five zones, `b0` is the home of shards 1, 6 and 11, and the splits move all three tags away. A run that printed both showed this:

| The load's number | `b0`'s epoch in the shard of that number | The shard that has the tag | Its epoch, if `b0` serves it |
|---|---|---|---|
| 1 | 7 | 17 | |
| 6 | 7 | 38 | 7 |
| 11 | 7 | 59 | |
| 0, the city | | 65 | 10 |

So the wait ended only if a shard and its child happened to have had the same number of elections. They share a home and every fault, so they usually have. With three zones, `b0` also has shard 4, whose tag stays, so that variant could not fail.
The failed run's record was not kept, so its epochs are not known. But one extra election in shard 6 or 38 gives exactly its message.

**The fix.** The wait now finds each tag's shard in the node's placement. It is stricter than before: a put that another node took can no longer end it, and the city, which the fault is aimed at, now counts. No limit, timing, load or seed has changed.
`a_tag_that_a_split_has_moved_takes_the_epoch_of_its_new_shard` keeps the case.
