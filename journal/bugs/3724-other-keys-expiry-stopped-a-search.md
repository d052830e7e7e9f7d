# Other keys' expiry stopped a search

2027-01-10

**Found by** independent testing of limits, on real nodes. 1.5 million keys of one shard expired together, and then 300 members of a sorted set. A `GEOSEARCH` of that set waited for 10 s, and puts behind it got `CLUSTERDOWN`.

**Cause.** A command that meets over 256 expired members waits for the leader's background expiry. It only asked for another batch, and a batch takes the earliest deadlines, whichever key they are of. Hashes whose fields expire had the same fault.

| Option | Verdict |
|---|---|
| The command removes 256 members itself, and then waits | A wait undoes its transaction. An entry for half a command would be a new case in every caller. |
| Collections always go before plain keys | A count of one set would still wait for all other sets. |
| **The store notes the key that a command has waited for, and the next batch begins with it** | Chosen |

**The fix.** The store keeps up to 16 such keys, oldest first. A batch takes each off the list, and a command that must still wait puts it back, so several sets take turns. The batch's size, its pace and its entry are as before.

On real nodes, the search and the put behind it now take 0.01 s.

**The tests** are `a_count_waits_only_for_the_expired_members_of_its_own_set`, which was an expected failure, `searches_and_counts_of_many_sets_and_hashes_all_go_before_other_keys`, and `a_set_that_was_awaited_and_then_replaced_loses_nothing`.

**What stays.** A standby expires nothing itself, so its reads still wait until its source removes the members.

**The cost.** Other keys' memory is freed later, by one batch for each 256 members that commands wait for.
