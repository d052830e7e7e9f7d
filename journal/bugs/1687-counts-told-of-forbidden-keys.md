# Counts told of forbidden keys

2027-01-09

Found by a review of the known limits. [1680](../1680-access-rules.md) has the options.

**How it showed.** `CLUSTER COUNTKEYSINSLOT` told a user whether a forbidden key exists. `DBSIZE` and `CLUSTER SLOT-STATS` counted such keys too.

**Cause.** The commands name no key, so no pattern bound them.

**Fix.** They need the pattern `*`.

**Tests.** `key_patterns_bind_every_way_to_a_key`.

**Cost.** `edkv import --delete` from an edkv needs a user with `~*`.

**What is left.** `INFO` and `ED.STATUS` show totals, as `/metrics` does. Exporters read those as users without any key pattern.
