# A failed region deposed the forced one

2027-01-10

**Found by** independent testing of the operator's tools, with the two bugs below. None was in 0.1.0, which has no standbys.

**How it showed.** West took over in a switchover, and failed before east had heard of that. The operator forced east open, as the manual says, and synced puts there. When west returned, *east* stopped.
Its status advised `edkv follow --discard`, which then deleted the synced puts.

**The cause.** West's request that east follow it was still open. A cluster that had not ended for that request was deposed by it, which is right only if a refounding has made it forget its end.

**The fix.** Such a request stops only a reign from which its sender descends. A later reign answers that the sender is overruled, and the sender stops itself, and keeps its keys. A cluster that is halfway through its forced promotion asks it to wait.

| Other bug | Cause | Fix |
|---|---|---|
| If east failed at that moment, `edkv promote --force` on west succeeded, but kept `durability remote`, so nothing was confirmed | West was a primary already, and the command had no step left | It gives the old primary up, as any forced promotion does |
| If the source's name was turned to the new primary, the old one never stopped, and both confirmed writes | The new primary asked itself, and any cluster without the link says that it has stopped | A cluster does not answer for its own source |

A second tester then found two gaps. After `edkv detach` on the forced region, the other returned as a second primary, so the rule no longer needs the link. And clients that had moved to the failed region never came back, so a forced reign now succeeds the one for which its cluster had ended.

A third cluster at the source's address, with the same admin password, would still be believed.

**The tests** are `the_region_that_is_forced_after_an_unheard_takeover_confirms_and_stays_the_primary` and `a_new_primary_that_dials_itself_does_not_take_the_old_one_for_stopped`.

**The cost.** One more reply between the regions, and one more change and field of the placement. All are in version 4.
