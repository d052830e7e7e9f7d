# Totals were refused for good

2027-01-09

**Found by** independent testing, before any release had the fault.

**How it showed.** After one failover or restart, `KEYS` and `DBSIZE` never worked again.

**Cause.** A node that had ever stood in for another refused both.

**Fix.** The refusal [lasts for a minute](../1501-totals-after-a-failover.md), and for the life of an older connection.

**Tests.** `totals_work_again_a_minute_after_every_node_has_restarted_but_not_on_an_older_connection`.

**Cost.** An idle library with an old list and new connections can get too small a total after that minute.
