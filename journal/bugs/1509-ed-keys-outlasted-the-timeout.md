# ED.KEYS outlasted the recipe's timeout

2027-01-09

**Found by** independent testing of the recipes, before any release had the fault.

**How it showed.** With 400,000 keys and 4 ms between zones, `ED.KEYS` took 13.6 s. The redis-py recipe's `keys` gave up after 6 s, and so never answered.

**Cause.** The command read one shard at a time, and took a round trip for each hundred keys.

**Fix.** It reads eight shards side by side, and another node gives as many keys as one step of a scan may.

**Test.** `the_keys_of_other_nodes_are_listed_in_few_round_trips`.

**Cost.** Such a step holds the other node's shard for up to a millisecond. The time still grows with the number of keys.
