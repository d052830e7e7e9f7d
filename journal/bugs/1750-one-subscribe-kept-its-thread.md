# One `SUBSCRIBE` kept its thread for over a lease

2027-01-09

**Found by** independent testing of limits.

**How it showed.** A subscription to 400,000 channels delayed other clients' puts by up to 0.5 s.

**Cause.** The command ran from its first channel to its last. So did `UNSUBSCRIBE`, `RESET` and the closing of the connection.

**Fix.** All four work in steps of 8,192 names, and the thread serves its other connections in between.

**Tests.** `a_subscription_to_very_many_channels_lets_its_thread_serve_others` was expected to fail. It now covers all four, and checks every confirmation.

**Cost.** Each step waits for a round trip to the publishing nodes. A message on a confirmed channel can come before a later step's confirmations.
Inside `MULTI` the command is still one step.
