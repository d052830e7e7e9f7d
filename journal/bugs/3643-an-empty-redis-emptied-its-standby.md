# An empty Redis emptied its standby

2027-01-10.

**Found by** independent testing of the operator's tools, as a lead. A Redis without persistence restarted under `edkv import --follow`. The import made another pass, which deleted the only copy of every key.

**Cause.** Only the start of an import refused an empty source. That check would not have been enough either, since the application writes a key at once.

**Fix.** The import ends if a master has the same address and a new run id, and either has no keys or has loaded none. The operator then chooses between `edkv promote --force` and another import. A `FLUSHALL` is a client's write, and is still copied.

**Limits.** Redis counts no keys that it loads from the commands of an append-only file, and Redis 6 counts none at all. A restart of those is caught only while they are empty, which [a later fix](3646-an-empty-append-only-file-passed-the-guard.md) improves. A Redis that loads an old file is followed, as its own replicas would follow it.

**The test** is `a_redis_that_restarts_without_its_keys_ends_the_import_and_leaves_the_copy`.
