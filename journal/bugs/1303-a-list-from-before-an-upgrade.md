# A list of masters from before an upgrade hid a shard

2027-01-09

**Found by** a reading of [the journal](../700-any-list-of-masters.md#what-is-left).

**How it showed.** A node that had led a shard only under `5e345bc4` left that shard out of `SCAN` after the upgrade.

**Cause.** That build kept no record of leads, and a missing record was taken for a new cluster's.

**Fix.** Below cluster version 3, a node with no record covers every shard that it holds, or every shard if the placement has ever changed.

**Test.** `a_list_of_masters_outlasts_an_upgrade_from_a_build_that_kept_no_record`.

**Cost.** Scans of such a cluster repeat more keys. A node that `8d601802` has already upgraded has a record, which stays too short.
