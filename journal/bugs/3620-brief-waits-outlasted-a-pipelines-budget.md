# Brief waits outlasted a pipeline's budget

2027-01-10

**Found by** independent testing of the clients.

**How it showed.** With no fault, a pipeline of an `INCR` and 600 gets of busy durable keys took 4.2 s. go-redis gives up at 3 s and sends all of it again, so the fare counted twice. A script imitated the library.

**Cause.** A late request got 100 ms for its wait, so that a healthy shard could serve it. Each request of a pipeline got that anew. And each piece that the node read from the socket began a new budget.

**Fix.** If the library times whole pipelines, the budget has a cutoff, a sixteenth after its end, which no wait passes. That alone passed its test, but the script still counted twice in one run of three. So a piece that continues such a pipeline now keeps its clock. Other libraries wait anew after each reply, so their pipelines go on.

A second tester then found that a transaction which took 1.6 s to send could never commit, since each try spent its budget on its own upload. So a piece keeps the clock only if the socket has not been empty since the last. The test is `the_time_that_a_client_takes_to_send_a_transaction_is_not_of_its_budget`.

**Still open.** A third tester showed that this lets the double count back in if a pipeline takes a second to arrive, and its writes come first. The fix to try restarts the clock only while no write has been applied.

**Cost.** Such a pipeline of go-redis now ends in `ERR CLUSTERDOWN` after 2.55 s, even if the program has set a longer timeout, and its writes are sent back after 3 s. `ED.HOLD` lengthens the budget.

**Tests.** `the_brief_waits_of_a_pipeline_do_not_add_up_to_its_timeout` and `the_pieces_of_a_pipeline_share_its_budget`.
