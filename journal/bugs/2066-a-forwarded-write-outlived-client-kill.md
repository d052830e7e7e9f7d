# A forwarded write outlived `CLIENT KILL`

2027-01-09

Found by independent testing of forwarding. No release had this bug.

- **How it showed.** The network held a forwarded write. `CLIENT KILL` returned, the network healed, and the write landed.
- **Cause.** A write that has left the node may land until its deadline, which is up to 2 s away.
- **Fix.** `CLIENT KILL` replies once the deadlines of its connections' forwarded writes have passed. A killed connection forwards no more writes.
- **Cost.** The reply can take 2.1 s.
- **What is left.** Inside `MULTI`, `CLIENT KILL` cannot wait. Nor does a client that closes its own connection.
  A deadline of 200 ms would narrow that gap, but could forward no large write, and nothing over a slow link. It was not tried.
- **Test.** `no_forwarded_write_lands_after_client_kill`
