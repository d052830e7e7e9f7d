# A library added up the whole cluster

2027-01-09

**Found by** independent testing of [the fixed shares](../1300-a-fixed-share-for-each-node.md), before any release had them.

**How it showed.** Three nodes held 600 keys, and had no fault. Through valkey-glide, `DBSIZE CLUSTER` gave 1,800, and `KEYS * CLUSTER` listed each key three times. A node's refusal of the plain commands had advised those forms.

**Cause.** The library routes by a command's name, and ignores the last word. It asked every master, and added up the replies.

**Fix.** The word is gone. `ED.DBSIZE` and `ED.KEYS` cover every shard, and a library sends a command that it does not know to one node. A user's rule for `keys` or `dbsize` binds the `ED.` form too.

**Test.** `valkey_glide_counts_each_key_of_the_whole_cluster_once`.

**Cost.** Two more commands.
