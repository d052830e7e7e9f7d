# `edkv status` called healthy nodes down

**Found by** independent testing of [the fix for counts of forbidden keys](1974-info-counted-forbidden-keys.md).

**How it showed.** After `ACL SETUSER default resetkeys ~trip:*`, `edkv status` said that no node answered, and exited with 6.

**The cause.** The nodes refused the whole of `ED.STATUS`, to hide one figure.

**The fix.** The reply hides only the counts of keys, and says so. `edkv status` and `edkv top` print `hidden`.

**The test.** `status_finds_a_cluster_healthy_although_default_may_not_count_its_keys`.

**The cost.** A program that does not know `hides_keys` shows such a user 0 keys.
