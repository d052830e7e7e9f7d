# Clients stayed with a revoked node

2027-01-09

Found by a review of the known limits. [1680](../1680-access-rules.md) has the options.

**How it showed.** A running program went on using a node whose certificate had been revoked.

**Cause.** The Rust client read the authorities once. Neither client looked at them again for an open connection.

**Fix.** The Rust connector reads the file every second, and ends a connection whose certificate is revoked. The Python client dials again before a request if the file has changed.
The connector first took the file's new authorities too. `the_peers_authority_is_changed_without_a_restart` then failed, because its client shares the file with the peers. So the connector takes only the lists.

**Tests.** `a_running_client_leaves_a_node_whose_certificate_is_revoked`, and `with_secrets.py`.

**Cost.** A timer for each TLS connection of the Rust client, and a lock for each read.
