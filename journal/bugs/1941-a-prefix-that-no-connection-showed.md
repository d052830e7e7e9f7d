# A prefix that no connection showed

2027-01-09

**Found by** a review of [the rule that a doubt needs a reason](1770-a-plain-sync-needed-every-shard.md).

**How it showed.** A client with no name marked `trip:1`, and its library read `app:trip:1` on another node. The sync succeeded although that node had lost a put.

**Cause.** Only one connection's own commands could show a prefix. PHP connects for each request, so its marks always came too early.
And a sync on a connection with no evidence either way took its key for whole, and so narrowed a mark that had covered every shard.

**Fix.** The stored keys are evidence too. Each kind of key is spread over all shards, so the marked key's shard has other keys such as `app:trip:7`.
If a sample of 256 has one of those, and none such as `trip:7`, the mark covers every shard. The second condition spares programs that have both `trip:7` and `lock:trip:7`.
A sync now narrows a mark only if its key is known to be whole.

**Cost.** Such a mark looks at 16 keys under the shard's lock, or 256 if none of those has its stem, until its connection has shown that the key is whole. That was not timed.
A plain program's sync needs every shard if the sample has `lock:trip:7` and no `trip:7`.

**Test.** `a_mark_covers_every_shard_if_keys_like_its_own_are_stored_only_behind_a_prefix`.

**What is left.** The sample misses a kind of key that is under about 1% of its shard, a key that begins with a digit, a prefix with a hash tag, and a prefix beside another program's bare keys.
[The proof](1770-a-plain-sync-needed-every-shard.md) that no rule finds every prefix still holds, since the prefixed key may be the first of its kind.

| Not built | Why |
|---|---|
| Know phpredis by its greeting | It sends none. |
| Share one connection's evidence with the whole node | One program that marks `trip:1` and reads `lock:trip:1` would make every other program's syncs need all shards. A restart would forget it. |
