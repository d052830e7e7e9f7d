# An unnamed library's prefix

2027-01-09

**Found by** a review of [the guard for two libraries](1104-a-key-prefix-made-a-sync-confirm-another-shard.md).

**How it showed.** With a prefix in phpredis, or with `disableClientInfo`, a sync confirmed another shard than the read's. With no prefix, a cut in any shard failed the syncs of ioredis and node-redis.

**Cause.** The guard went only by the library's name.

**Fix.** A key stands for every shard until there is [evidence that it is whole](../1500-what-a-key-stands-for.md#prefixes).

**Tests.** `a_mark_of_an_unnamed_library_covers_a_prefixed_key` and `a_sync_of_ioredis_depends_only_on_its_keys_shard`. The second now reads its key: without the read it had the very steps of a library with a prefix.

**Cost.** A mark through a key that does not exist and has no hash tag covers every shard, unless it says `SHARD`.

That cost broke plain clients, so [a doubt now needs evidence too](1770-a-plain-sync-needed-every-shard.md).
