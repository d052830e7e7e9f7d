# fred stopped if a transaction met a handover

2027-01-09

Found by independent testing of stock libraries. `8d601802` has this bug.

- **How it showed.** With default settings, a client that sent one transaction after another got no more answers in 7 of 12 handovers.
- **Cause.** [The earlier fix](1818-fred-stopped-at-its-first-transaction-after-a-handover.md) gave `ASK` only once the successor led. Until then the transaction got `MOVED`, which ends the client.
- **Fix.** [The transaction is forwarded](../2020-forwarding-transactions.md), also to a node that led nothing before. The same client then went on in 6 of 6 handovers. `ASK` is left for a transaction that cannot be forwarded.
- **Test.** `a_transaction_of_fred_follows_the_lead_to_a_node_that_led_nothing` now passes. No test aims at the moment of the handover itself.
- **Cost.** One more round trip between nodes, in place of the client's.
