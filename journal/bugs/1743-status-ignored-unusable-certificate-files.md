# `edkv status` said healthy although a node could not restart

2027-01-09

**Found by** independent testing of the operator's tools.

**How it showed.** After a renewal that missed the key, status exited with 0. The documented rolling restart then stopped a node that could not start.

**Cause.** The problem was listed, but had no part in the exit code.

**Fix.** The cluster is degraded while any node cannot load its certificate files. The node stays ready, since it still serves.

**Tests.** `a_bad_file_leaves_the_earlier_certificate_in_use_and_is_reported` now checks the exit code.

**Cost.** Status can exit with 7 for a second, between the replacing of a certificate and of its key.
