# A switchover rejected our clients' puts

2027-01-10

**Found by** independent testing of the clients.

**How it showed.** Three planned switchovers gave the Python client's puts 35 `Rejected`, 5 `Unknown` and 9 `Lost`.

**Cause.** A shard can end before its node closes the connections. Both clients took its `READONLY` for final.

**Fix.** Both treat that one error as a refusal, and send the request again, until they find the new primary. Any other `READONLY` stays final.

**Cost.** A request that is on its way as its connection closes is still unanswered. A plain put then gets `Unknown`. A durable one that was never applied gets `Lost`, because the new primary cannot tell whether the old one had a failover since the client's last receipt.

**Tests.** `a_put_that_a_switchover_has_refused_is_sent_again`, in both clients.
