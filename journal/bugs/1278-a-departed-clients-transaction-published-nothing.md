# A committed transaction published nothing if its client had left

2027-01-09

**Found by** independent testing of the clients.

**How it showed.** A client sent `MULTI`, a write to a durable key, `PUBLISH` and `EXEC`, and closed before the reply. The write was durable, and the message never came.

**Cause.** The message waits in the session until the write is durable. A failed read or write of the socket closed the session at once.

**Fix.** A connection that ends for any reason shuts its socket, but keeps its session while messages wait.

**Test.** `a_durable_transaction_publishes_although_its_client_has_left`.

**Cost.** Such a session keeps its memory and its place among the clients until its waits end.
