# Passwords crossed the network in clear text by default

2027-01-09

Found by a review of the known limits. [1680](../1680-access-rules.md) has the options.

**How it showed.** A node with a password listened beyond loopback without TLS.

**Cause.** The check at the start asked only for a password.

**Fix.** The client and replica addresses need `--tls-cert` there, or `--plaintext-clients`.

**Tests.** `a_node_takes_no_password_in_clear_text_beyond_loopback_unless_it_is_told_to`.

**Cost.** Such a node needs `EDKV_PLAINTEXT_CLIENTS=true` before its upgrade. The old build ignores the variable.
