# A link check never expired

2027-01-09

Found by a reading of [the check before the lead](../911-a-check-before-the-lead.md).

**How it showed.** A node whose links had begun to drop large messages was handed the lead. The next large write stopped the shard, and was lost.

**Cause.** A process checked each link once.

**Fix.** A leader asks its successor for a new check, unless one has passed in the last ten leases. The leader serves until the answer comes. The request is an empty link test, which an older build answers at once.

**Tests.** `a_follower_is_not_handed_the_lead_once_its_links_begin_to_drop_large_messages`, and the script `a_handover_waits_for_a_new_check_of_the_successors_links`.

**Cost.** A handover begins two round trips later, and each link carries 32 KiB. The pause is no longer.

**What is left.** Such a node can still win an election, or take over from a stopping leader. A link can also fail just after any check, or just after a put's reply, so only a put that waits for replication is safe from that.
