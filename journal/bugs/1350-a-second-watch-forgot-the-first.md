# A `WATCH` of another slot forgot a watch that a rival had broken

**Found by** independent testing of [the fix for dead watches](1172-a-dead-watch-tied-its-connection.md). No release had the bug.

**How it showed.** A client watched `a`, a rival wrote `a` durably, and the client's `WATCH b` got `OK`. After a broken connection or a handover, the transaction on `a` overwrote the rival's write.

**Cause.** Any broken watch made way for another slot's, and counted as ended. So no leader marked its slot. By reading, a transaction without keys also ran after its watch had made way.

**Fix.** Only a watch that has lost its leader makes way, since the next leader has marked that slot. A transaction without keys is then aborted too.

**Tests.** `a_watch_that_a_rival_has_broken_makes_no_way_for_another_slots` and `a_watch_that_a_handover_has_broken_aborts_a_transaction_without_keys`.

**Cost.** None. The second `WATCH` gets `CROSSSLOT`, as it does beside an unbroken watch.
