# Nodes with expired certificates were healthy

**Found by** independent testing of the operator's tools.

**How it showed.** With every peer certificate expired, `edkv status` said "healthy" and exited with 0. The documented rolling restart went on, and the restarted node could not return.

**The cause.** A node listed the expiry among its problems, and left it out of its readiness.

**The fix.** A node with an expired certificate is not ready, so `/ready` fails and `edkv status` exits with 7.

**The test.** `a_node_whose_certificate_has_expired_is_not_ready`.

**The cost.** A node whose clock is past its certificate's end is not ready either.
