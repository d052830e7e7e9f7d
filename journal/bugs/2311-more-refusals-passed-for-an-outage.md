# More refusals passed for an outage

**Found by** a review of [the earlier fix](2284-a-refusal-passed-for-silence.md).

**How it showed.** For a user without `ED.STATUS`, `edkv backup` said that no leader serves, and `edkv home` waited for good. Without `ED.SHARDS`, commands advised starting a cluster. Without `ED.PLACEMENT`, a backup copied every shard before it failed.

**The cause.** These commands too took every error for a node that is down.

**The fix.** They give the `NOPERM`. They exit with 2 if nothing has changed, and with 5 if the operation is in force but cannot be confirmed.

**The test.** `a_forbidden_look_at_the_cluster_does_not_pass_for_an_outage`.

**The cost.** None.
