# Two libraries' transactions stay broken after a handover

2027-01-09

Found by independent testing of stock libraries. Both fail with errors, and apply nothing.

- **fred** answers `MOVED` in a transaction by connecting again (`router/transactions.rs`). With no `ReconnectPolicy` that ends the client, as any restart of a node does. With the policy that the guide asks for, it goes on.
- **phpredis** throws at `MOVED` in a transaction, and sends no `DISCARD`. Its next `MULTI` on that connection then fails, and so does each later one. That is inferred from its errors. The guide says to make a new object after any exception, and the recipe does not have the fault.

fred's was later [fixed in part](1818-fred-stopped-at-its-first-transaction-after-a-handover.md). `a_transaction_of_fred_follows_the_lead_to_a_node_that_led_nothing` and `phpredis_s_transactions_go_on_after_a_handover` show the rest. Both libraries would do the same with Redis. [Forwarding](../1530-forwarding-to-the-leader.md#how-it-works) a transaction could commit it without its `WATCH`, and could not outlast a stop.
