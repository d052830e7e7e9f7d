# `CLIENT KILL` succeeded before a forwarded write's deadline

2027-01-09

Found by a review of [the wait in `CLIENT KILL`](2066-a-forwarded-write-outlived-client-kill.md). No release had this bug.

- **How it showed.** A second `CLIENT KILL` of a connection, or one inside `MULTI`, replied at once. The connection's forwarded write could still land.
- **Cause.** The deadline was kept with the connection, and left the list with it. And nothing can wait inside `MULTI`.
- **Fix.** The node keeps the latest deadline of its closed connections, and each `CLIENT KILL` waits for that too. Inside `MULTI`, it closes the connections, and replies `UNKNOWN` if it would have waited.
- **Cost.** Any `CLIENT KILL` can take 2.1 s just after a forwarding connection has closed.
- **Test.** `client_kill_does_not_succeed_early_inside_multi_or_the_second_time`
