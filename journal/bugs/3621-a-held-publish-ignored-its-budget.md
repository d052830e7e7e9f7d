# A held publish ignored its budget

2027-01-10

**Found by** independent testing of the clients.

**How it showed.** The link to a subscriber's node was narrow. Stock redis-py sent pipelines of an `INCR` and a publishing script, and 137 calls counted 139. `ED.KEYS`, `ED.DBSIZE` and changes of users were late too, beside a frozen node.

**Cause.** The waits for room in a peer's queue, for errands and for the meta group ignored the budget. A message that met a full queue also held back the replies of applied writes.

**Fix.** A session has one alarm, which ends these waits with the budget. A publishing command then runs and is answered, and its messages stay in the connection's outbox. To refuse it would not do, since a script only shows that it publishes once it has written. A command that waits for an errand is refused. `ACL SETUSER`, `ACL DELUSER` and `CONFIG SET` get `UNKNOWN`, and their task ends as if the client had left, so it undoes no later change.

**Cost.** A held connection can add one batch of messages to its outbox for each budget, until its memory runs out. Another connection's later message can overtake those.

**Tests.** `a_message_that_cannot_leave_holds_replies_only_within_their_budget_and_is_sent_later`, `a_command_on_every_shard_waits_for_a_silent_leader_only_within_its_budget` and `a_change_of_users_is_answered_before_its_library_would_send_it_again`.
