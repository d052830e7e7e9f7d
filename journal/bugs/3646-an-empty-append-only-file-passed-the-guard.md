# An empty append-only file passed the guard

2027-01-10.

**Found by** independent testing of [the guard against an empty Redis](3643-an-empty-redis-emptied-its-standby.md). A Redis with `appendonly yes` restarted on an empty volume, and took one write. The import deleted the only copy of 1,000 keys.
Where the guard did work, the import's last line advised running it again, which would have deleted them too.

**Cause.** Redis does not count the keys that it loads from the commands of an append-only file, so the import assumed that it had loaded some.

**Fix.** Where `INFO` does not tell, a restarted master must have half as many keys as in the last round. The import looks before it attaches, since that takes seconds. Its last line now advises `edkv promote --force`.

**Limits.** The application may write that many keys before the import looks, which is a known issue. A restart during which most keys expire ends the import needlessly.

**The test** is `a_redis_that_restarts_without_its_keys_ends_the_import_and_leaves_the_copy`, which now tries both settings. `a_redis_that_restarts_empty_and_fills_at_once_leaves_the_copy` shows the limit, and is expected to fail.
